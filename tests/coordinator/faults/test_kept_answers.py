"""A failover, a restore, a new tariff or a failed job may cost a request time, but not its answer."""

from random import Random

import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import LiveJob, OffersJob, ProveJob, ResizeJob, encode, task_id
from rbfoundry.catalog.requests.origins import submission
from rbfoundry.cluster.messages import JobReport
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.ledger.application import Rejected
from rbfoundry.worker.pricing import Pricing
from tests.catalog.bench import LIAR, committee, proved
from tests.coordinator.for_networks import (
    DEAR,
    FAULTS,
    GOOD,
    LOCAL,
    LONG,
    PAIR,
    SPREAD,
    Networked,
    everywhere,
    hold,
    listed,
    price,
    tariff,
)

BUT_REPEATED_PROOFS = ProveJob, LiveJob, Pricing


class Failing(Networked):
    """The jobs that it `fails` crash until they are given up."""

    def __init__(self, fails):
        self.fails = fails
        super().__init__()

    def crashes(self, name, compute):
        if name == "pricing":
            return self.fails(Pricing(None, None, (), []))
        return any(
            self.fails(ProveJob("", find.source, problem, problem_id=""))
            for problem, find, _ in compute.args[0]
        )

    def report(self, name, order):
        if not self.fails(order.job):
            return super().report(name, order)
        if not order.give_up:
            return JobReport(order.handed, True, "crashed", why="it went wrong")
        if isinstance(job := order.job, OffersJob):
            self.do(c.SaveOffers(self.stamp, job.request, (api.OfferResult("", "undecided", order.give_up),)))
        return JobReport(order.handed, True, undecided=True, why=order.give_up)


@pytest.mark.parametrize("has_dearer", [False, True])
@pytest.mark.parametrize("checked", [True, False])
def test_a_plan_that_is_lost_before_its_proof_is_searched_for_again(has_dearer, checked):
    world = Networked(1 if checked else 4)
    if has_dearer:
        hold(world, DEAR)
    world.quick = (Pricing,)
    world.search("r", seconds=2, budget=price(GOOD))
    world.find_plan(GOOD, checked=checked)
    world.run(1 if checked else 5)
    assert checked or not world.sizes()
    world.lose_all()
    world.run(1 if checked else 3)
    assert world.sizes() and not world.request("r").closed
    world.quick = BUT_REPEATED_PROOFS
    world.find_plan(GOOD)
    world.run(2)
    assert world.prices("r") == everywhere(price(GOOD))


def test_the_search_for_a_lost_plan_ends():
    world = Networked()
    world.quick = (Pricing,)
    world.search("r", seconds=2)
    world.find_plan(GOOD, checked=False)
    world.run(5)
    world.lose_all()
    world.run(LONG)
    assert world.request("r").closed and world.request("r").effort.seconds > LONG - 5


@pytest.mark.parametrize("network", [PAIR, tariff(30)], ids=["same", "new tariff"])
@pytest.mark.parametrize("held", ["plan", "protocol"])
def test_after_a_restore_a_request_has_what_the_atlas_held_proved_again(held, network):
    world = Networked()
    hold(world, GOOD) if held == "plan" else world.offer(proved(GOOD, Model(8, liars=1)))
    world.quick = BUT_REPEATED_PROOFS
    world.do(c.Restored("backup"))
    world.search("r", network, seconds=0)
    world.run(2)
    assert world.prices("r") == everywhere(price(GOOD, network=network))


def test_a_request_whose_plan_fails_its_live_run_gets_its_time_again():
    world = Networked()
    world.quick = ProveJob, Pricing
    world.search("r", seconds=2)
    world.find_plan(DEAR)
    world.run(4)
    world.save_run(world.job(world.holders(LiveJob)[0], LiveJob), "violated")
    world.run(1)
    assert world.sizes() and not world.request("r").closed


def ring(prices):
    links = (
        f'{{ between = ["{one}", "{other}"], price = {price}, delay = 5 }}'
        for one, other, price in zip("abcde", "bcdea", prices, strict=True)
    )
    sites = "".join(f'{site} = ["{site}1"]\n' for site in "acebd")
    return f"lan = {{ price = 1, delay = 1 }}\nlinks = [{', '.join(links)}]\n[sites]\n{sites}"


AROUND = (
    "protocol around\nrole most = 3\nrole last = 1\non broadcast: send M to next 1 of all, deliver\n"
    "at most on M from all: send M to next 1 of all, deliver\nat last on M from all: deliver\n"
)


@pytest.mark.parametrize("seed", range(9))
def test_no_origin_loses_the_plan_that_it_was_shown(seed):
    world, random, faults = Networked(), Random(seed), ("crash:0",)
    hold(world, AROUND, even := ring([10] * 5), tuple(f"{site}1" for site in "abcde"), faults)
    world.search("first", even, faults=faults, seconds=0)
    shown = world.request("first").plans
    assert len(shown) == 5
    for step in range(4):
        if (trouble := random.choice(["failover", "restore", None])) == "failover":
            world.fail_over()
        elif trouble:
            world.do(c.Restored(f"backup-{step}"))
        prices = [random.randint(8, 12) for _ in range(5)]
        world.search(name := f"r{step}", ring(prices), faults=faults, seconds=0)
        world.run(3)
        by_sites = dict(zip(map(frozenset, ["ab", "bc", "cd", "de", "ea"]), prices, strict=True))
        for plan in shown:
            unused = by_sites[frozenset(plan.ranks[0][0] + plan.ranks[-1][0])]
            assert world.prices(name)[plan.origin] <= sum(prices) - unused


@pytest.mark.parametrize("prefer", ["fastest", "simplest"])
def test_a_new_tariff_gives_the_plan_that_is_preferred(prefer):
    world, faults = Networked(), ("crash:0",)
    direct = "protocol direct\non broadcast: send M to all\non M from origin: deliver\n"
    for text in AROUND.replace("most = 3", "most = 6"), direct:
        hold(world, text, faults=faults)
    world.search("r", tariff(21), faults=faults, seconds=0, prefer=prefer)
    assert {plan.source for plan in world.request("r").plans} == {direct}


def test_a_repeat_gets_a_cheaper_plan_though_its_own_is_the_newest_again():
    world = Networked()
    world.solved(DEAR)
    hold(world, DEAR, tariff(25))
    world.search("noted")
    world.run(5)
    hold(world, GOOD, tariff(30))
    hold(world, DEAR, tariff(40))
    world.search("again")
    world.run(5)
    assert world.prices("again") == everywhere(price(GOOD))


def test_long_plans_come_in_small_pages():
    world = Networked()
    for text in (texts := {f"# {number} {chr(0x1F50C) * 250_000}\n{GOOD}" for number in range(6)}):
        hold(world, text, ranks=SPREAD)
    world.search("r", tariff(30), seconds=0)
    pages = world.groups
    assert max(len(encode(page)) for page in pages) < 4 << 20
    assert sorted(plan.source for page in pages for plan in page.plans.values()) == sorted(texts)


def test_the_next_start_is_tried_if_the_best_gets_no_proof():
    world = Failing(lambda job: isinstance(job, ProveJob) and "core = 3" in job.source)
    for text in GOOD, DEAR:
        world.offer(proved(text, Model(8, liars=1)))
    world.search("r", seconds=0)
    world.run(5)
    assert world.prices("r") == everywhere(price(DEAR))
    assert "it went wrong" in world.request("r").warnings[0]


@pytest.mark.parametrize("kind", [Pricing, ResizeJob])
def test_an_answer_says_that_a_job_was_given_up(kind):
    world = Failing(lambda job: isinstance(job, kind))
    hold(world, GOOD)
    world.offer(proved(committee(7), LIAR))
    world.search("r", tariff(30), seconds=0) if kind is Pricing else world.submit("r", n=9, seconds=0)
    world.run(5)
    request = world.request("r")
    assert "given up after 2 tries: it went wrong" in request.answer.reason and request.warnings


def test_an_answer_whose_pricing_was_given_up_is_not_repeated():
    world = Failing(lambda job: isinstance(job, Pricing))
    hold(world, GOOD, tariff(30))
    question = world.solved(DEAR).question
    assert world.prices("first") == everywhere(price(DEAR))
    world.fails = lambda job: False
    world.do(submission("again", "ada", replace(question, label="again")))
    world.run(5)
    assert world.prices("again") == everywhere(price(GOOD)) and not world.request("again").warnings


def test_a_request_goes_on_if_its_offers_can_never_be_proved():
    world = Failing(lambda job: isinstance(job, OffersJob))
    world.submit("r", seconds=0, offered=(api.OfferedProtocol("text"),))
    world.run(5)
    assert world.request("r").closed and world.request("r").offers[0].outcome == "undecided"


def test_an_offered_plan_is_searched_from_though_its_network_was_searched_before():
    world = Networked()
    world.solved(DEAR)
    world.search("r", offered=(api.OfferedProtocol(GOOD),))
    offer = world.plan_offer(GOOD, listed(GOOD, Problem.on_network(PAIR, FAULTS, LOCAL)))
    world.do(replace(offer, offered=True))
    world.do(c.SaveOffers(world.stamp, "r", (api.OfferResult("", "proven", ""),)))
    world.run(LONG)
    assert world.request("r").closed and world.request("r").effort.cpu_seconds


def test_a_live_run_is_not_cancelled_while_a_later_request_waits_for_it():
    world = Networked()
    world.quick = ProveJob, Pricing
    hold(world, GOOD)
    world.search("first", seconds=0)
    world.search("second", seconds=1)
    world.run(3)
    run = world.job(world.holders(LiveJob)[0], LiveJob).id
    with pytest.raises(Rejected, match="request second is waiting"):
        world.do(c.CancelTask(task_id(run), api.Engineer("olga", True), run))


def test_the_unproven_find_of_a_cancelled_request_does_not_prolong_a_timed_one():
    world = Networked()
    world.quick = (Pricing,)
    world.search("first", seconds=60)
    world.find_plan(GOOD)
    world.run(3)
    world.do(c.Cancel("first", api.Engineer("ada")))
    world.run(3)
    world.search("r", seconds=0.5)
    world.run(2)
    assert world.request("r").closed and world.request("r").effort.seconds < 1


def test_a_request_that_searches_again_is_not_closed_by_a_scheduler_that_has_yet_to_hear_of_that():
    world = Networked()
    world.quick = ProveJob, Pricing
    hold(world, GOOD)
    for name in "first", "second":
        world.search(name, seconds=1)
    world.search("long", seconds=99)
    world.run(3)
    (run,) = (job for job in world.jobs if isinstance(job, LiveJob))
    world.save_run(run, "violated")
    world.quorum = False
    world.run(0)
    for _ in range(2):  # A report is made again each pulse, whether or not the ledger's changes have come.
        world.do(world.unsaved)
        world.unsaved = world.scheduler.news(world.now + 1)
    assert [world.request(name).closed for name in ("first", "second")] == [False, False]


def test_a_withdrawal_during_the_live_run_of_a_timed_request_costs_it_no_plan():
    world = Networked()
    world.quick, world.build = (ProveJob, Pricing), "faulty"
    world.search("r", seconds=1)
    world.find_plan(GOOD)
    world.run(3)
    assert world.request("r").state == "confirming"
    world.do(c.Withdraw("faulty", "olga"))
    world.quick, world.build = BUT_REPEATED_PROOFS, None
    world.run(3)
    assert world.prices("r") == everywhere(price(GOOD))


@pytest.mark.parametrize("prefer", api.PREFERENCES)
@pytest.mark.parametrize("is_cancelled", [False, True])
def test_a_plan_that_is_lost_after_a_spent_search_does_not_bar_later_searches(prefer, is_cancelled):
    (world := Networked()).quick = (Pricing,)
    world.search("first", prefer=prefer)
    world.find_plan(GOOD, checked=False)
    world.run(LONG)
    assert not world.sizes()
    if is_cancelled:
        world.do(c.Cancel("first", api.Engineer("ada")))
        world.run(1)
    world.lose_all()
    world.search("r", prefer=prefer)
    world.run(3)
    assert world.sizes() and not world.request("r").closed


def test_a_group_that_was_answered_from_an_alike_one_keeps_its_plans_under_a_new_tariff(monkeypatch):
    monkeypatch.setattr("rbfoundry.catalog.atlas.offers.LATEST_PLANS", 0)
    (world := Networked()).solved()
    for name, network in ("alike", PAIR), ("r", tariff(30)):
        world.search(name, network.replace('"a1"', '"z"'), seconds=0)
    assert (
        set(world.prices("r").values()) == {price(GOOD, network=tariff(30))}
        and not world.request("r").unserved
    )


def test_an_idle_uniform_is_refused_in_any_spelling():
    for fault in "byzantine:1,uniform", "byzantine:1,crash:0,uniform", "crash:0,byzantine:1,uniform":
        for question in api.Question(7, (fault,), 99), api.Question(faults=(fault,), network=PAIR):
            with pytest.raises(InputError):
                question.askable_problem()


@pytest.mark.parametrize("is_signed", [False, True])
def test_a_plan_of_a_signed_request_serves_an_unsigned_one_unless_it_is_signed(is_signed):
    (world := Networked()).solved(DEAR)
    text = GOOD.replace("\n", "\nsigned\n", 1) if is_signed else GOOD
    world.search("signed", seconds=0, signed=True, installed=(api.InstalledPlan(text, LOCAL),))
    assert world.prices("signed") == everywhere(price(GOOD))
    world.search("r")
    world.run(5)
    assert world.prices("r") == everywhere(price(DEAR if is_signed else GOOD))
