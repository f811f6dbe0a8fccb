"""Requests on networks, in the scheduler and a real catalog. Workers find only what a test gives them."""

import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import (
    LiveJob,
    ProveJob,
)
from rbfoundry.catalog.requests.origins import submission
from rbfoundry.cluster.messages import JobReport
from rbfoundry.coordinator import policy, timing
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.language.parse import parse
from rbfoundry.language.printer import render
from rbfoundry.ledger.application import Rejected
from rbfoundry.worker.pricing import Pricing
from testbed.known import source
from tests.catalog.bench import committee, proved
from tests.coordinator.for_networks import (
    DEAR,
    FAULTS,
    GOOD,
    LOCAL,
    LONG,
    PAIR,
    SPREAD,
    UNEVEN,
    WRONG,
    Networked,
    everywhere,
    listed,
    price,
)


def test_alike_origins_share_one_search_one_proof_and_one_text():
    world = Networked()
    request = world.solved()
    assert (request.answer.outcome, world.prices("first"), world.proofs) == (
        "found",
        everywhere(price(GOOD)),
        1,
    )
    for plan in request.plans:
        assert (plan.ranks[0], plan.source, price(plan.source, plan.ranks)) == (plan.origin, GOOD, plan.price)
    assert not world.sizes() and not world.scheduler.groups.searches
    assert world.counts.open_requests == 0


def test_a_group_of_the_same_design_is_answered_in_its_own_names_without_a_search():
    world, renamed = Networked(), PAIR.replace('"a1"', '"z"').replace('"b3"', '"y"')
    world.solved()
    world.search("second", renamed, origins=("y",))
    (plan,) = world.request("second").plans
    assert world.request("second").closed and price(plan.source, plan.ranks, renamed) == plan.price == price(
        GOOD
    )


def test_a_repeated_question_is_answered_by_the_write_that_saves_it():
    world = Networked()
    first = world.solved()
    again = world.do(submission("again", "bob", api.Question(faults=FAULTS, network=PAIR, label="mine")))
    assert (again.state, again.plans, again.fronts) == ("done", first.plans, first.fronts)
    assert again == world.request("again") and not world.counts.open_requests


@pytest.mark.parametrize("news", ["protocol", "protocol meanwhile", "other tariff", "dispute", "cancel"])
def test_a_repeated_question_waits_for_workers_if_they_could_do_better(news):
    world, cheaper = Networked(), proved(GOOD, Model.parse(8, "byzantine:1"))
    world.search("first")
    world.find_plan(DEAR)
    if news == "protocol meanwhile":
        world.offer(cheaper)
    elif news == "cancel":
        world.do(c.Cancel("first", api.Engineer("ada")))
    world.run(5)
    assert world.request("first").closed
    if news == "protocol":
        world.offer(cheaper)
    elif news == "other tariff":
        world.search("other", network := PAIR.replace("price = 20", "price = 30"))
        world.find_plan(GOOD, network=network)
        world.run(5)
    elif news == "dispute":
        world.save_run(world.finished(LiveJob)[0], "violated")
    again = world.do(submission("again", "ada", api.Question(faults=FAULTS, network=PAIR)))
    assert again.state == "searching"


def test_a_new_tariff_needs_no_new_proof():
    world, dearer = Networked(), PAIR.replace("price = 20", "price = 35")
    key = world.solved().plans[0].key
    world.search("second", dearer, seconds=0)
    assert (world.prices("second"), world.proofs) == (everywhere(price(GOOD, network=dearer)), 1)
    assert {plan.key for plan in world.request("second").plans} == {key}


SHUFFLED = UNEVEN.replace('a = ["a1", "a2", "a3", "a4"]\n', "") + 'a = ["a4", "a3", "a2", "a1"]\n'


@pytest.mark.parametrize(
    ("network", "first"),
    [
        (SHUFFLED.replace("}]", '}, { between = ["a4", "b"], price = 6, delay = 10 }]'), "a"),
        (SHUFFLED.replace("price = 20", "price = 70").replace('"a', '"x').replace("\na =", "\nx ="), "x"),
    ],
    ids=["the same names", "the same order of prices"],
)
def test_a_plan_finds_its_nodes_in_a_file_of_another_order(network, first):
    world = Networked()
    world.search("first", UNEVEN, origins=("a1",))
    world.find_plan(GOOD, LOCAL, UNEVEN)
    world.run(5)
    world.search("second", network, origins=(f"{first}1",), seconds=0)
    renamed = tuple(name.replace("a", first) for name in LOCAL)
    assert world.prices("second")[f"{first}1"] <= price(GOOD, renamed, network) and world.proofs == 1


def test_no_plan_is_dearer_than_a_covering_protocol_in_any_rotation():
    world = Networked()
    world.offer(proved(source("bracha"), Model(8, liars=2)))
    world.offer(proved(source("eager"), Model(8, crashes=1)))
    world.search("slow", seconds=0)
    assert set(world.prices("slow").values()) == {price(world.request("slow").plans[0].source)}
    world.offer(proved(GOOD, Model(8, liars=1)))
    world.search("r", seconds=0)
    assert world.prices("r") == everywhere(min(price(GOOD, LOCAL[at:] + LOCAL[:at]) for at in range(8)))


def test_a_protocol_that_is_held_for_several_models_covers_too():
    world, text = Networked(), render(parse(source("bracha"), Model(8, liars=2)))
    world.offer(proved(text, Model(8, liars=1)), proved(text, Model(8, crashes=2)))
    world.search("r", seconds=0, faults=("byzantine:1", "crash:2"))
    assert world.prices("r") == everywhere(price(text))


def test_a_wrong_find_is_never_served_and_bars_no_other():
    world = Networked()
    world.search("r")
    world.find_plan(WRONG)
    world.run(timing.HOLD)
    assert world.sizes() and not world.request("r").plans
    world.run(policy.TURN)
    assert [find.source for find in world.chosen] == [WRONG] and not world.request("r").plans
    assert world.searchers["r", "a1"].best is None
    world.find_plan(GOOD)
    world.run(5)
    assert world.prices("r") == everywhere(price(GOOD))


def test_a_plan_over_the_budget_is_saved_for_the_next_request():
    world = Networked()
    world.search("tight", budget=price(GOOD) - 1)
    world.find_plan(GOOD)
    world.run(policy.PATIENCE - 2)
    assert not world.request("tight").closed
    world.run(5)
    request = world.request("tight")
    assert (request.answer.outcome, request.unserved) == ("none-found", LOCAL)
    world.search("loose")
    assert world.prices("loose") == everywhere(price(GOOD))


@pytest.mark.parametrize("limit", [{"max_delay": 11}, {"max_sends": 6}])
def test_every_limit_binds(limit):
    world = Networked()
    plan = world.solved().plans[0]
    assert (plan.delay, plan.most_sends) == (11, 6)
    world.search("just", seconds=0, **limit)
    world.search("less", seconds=0, **{name: value - 1 for name, value in limit.items()})
    assert (len(world.prices("just")), world.prices("less")) == (8, {})


def test_an_origin_without_a_plan_is_unserved_and_gets_the_others_as_starts():
    world, uneven = Networked(), PAIR.replace('"a4"]', '"a4", "a5"]')
    world.search("r", uneven, origins=("b1", "a1"))
    world.find_plan(committee(9), ("a1", "a2", "a3", "a4", "a5", "b1", "b2", "b3", "b4"), uneven)
    world.run(3 * policy.TURN)
    ((text, ranks),) = world.searchers["r", "b1"].starts
    assert (text, ranks[0]) == (committee(9), "a1")
    assert {part.problem_id for job in world.tasks() for part in job.parts} == {
        world.searchers["r", "b1"]._problem.id
    }
    world.run(LONG)
    request = world.request("r")
    assert (request.answer.outcome, list(world.prices("r")), request.unserved) == (
        "none-found",
        ["a1"],
        ("b1",),
    )


@pytest.mark.parametrize(("line", "is_kept"), [(19, True), (10, False)])
def test_an_installed_plan_is_kept_unless_another_is_5_percent_cheaper(line, is_kept):
    world = Networked()
    network = PAIR.replace("}]", f'}}, {{ between = ["a4", "b"], price = {line}, delay = 10 }}]')
    installed = api.InstalledPlan(GOOD, SPREAD), api.InstalledPlan(WRONG, ("a3", "a2", "a1", *LOCAL[3:]))
    world.search(
        "r", network, origins=LOCAL[:3], installed=(*installed, api.InstalledPlan(GOOD, ("a2", "gone")))
    )
    world.find_plan(GOOD, LOCAL, network)
    world.run(5)
    request, cheap, old = world.request("r"), price(GOOD, LOCAL, network), price(GOOD, SPREAD, network)
    assert cheap < old and world.prices("r") == {"a1": old if is_kept else cheap, "a2": cheap, "a3": cheap}
    assert [plan.origin for plan in request.plans if plan.kept] == ["a1"] * is_kept
    assert "from a2 cannot be kept" in request.warnings[0]
    assert ["from a3 has no proof" in warning for warning in request.warnings] == [False, True]


def test_a_new_coordinator_goes_on_with_the_saved_plans_and_effort():
    world = Networked()
    world.search("r", seconds=6)
    world.find_plan(DEAR)
    world.run(3)
    world.fail_over()
    world.run(1)
    world.find_plan(GOOD)
    assert not world.request("r").closed
    world.run(3.5)
    assert world.prices("r") == everywhere(price(GOOD))


def test_the_cheapest_find_of_the_last_moment_is_waited_for():
    world = Networked()
    world.search("r", seconds=2)
    world.find_plan(DEAR)
    world.quick = (Pricing,)
    world.run(1.75)
    world.find_plan(GOOD)
    world.run(5)
    assert not world.request("r").closed and world.request("r").effort.cpu_seconds < 9
    assert [task.id for task in world.overview().tasks if task.kind == "request"] == ["r"]
    world.quick = (Pricing, ProveJob, LiveJob)
    world.run(0)
    assert world.prices("r") == everywhere(price(GOOD))


@pytest.mark.parametrize("options", [{}, {"first": True}])
def test_a_proof_that_needs_shards_holds_up_only_a_request_that_has_no_other_plan(options):
    world = Networked()
    world.endless.add(GOOD)
    world.search("r", **options)
    world.find_plan(GOOD, checked=False)
    world.run(3)
    assert world.sizes()
    assert not world.request("r").closed and not world.job(world.holders(ProveJob)[0], ProveJob).local
    world.find_plan(DEAR)
    world.run(3)
    assert world.prices("r") == everywhere(price(DEAR))
    assert options.get("first") or "too large for one worker" in world.request("r").warnings[0]


@pytest.mark.parametrize("comes_first", [True, False])
def test_a_default_answer_holds_a_cheaper_plan_that_one_worker_can_prove(comes_first):
    class Slow(Networked):
        def report(self, name, order):
            if isinstance(order.job, ProveJob) and order.job.source == GOOD and self.now < 100:
                return JobReport(order.handed, awaited=order.awaited, computed=self.now)
            return super().report(name, order)

    (world := Slow()).search("r")
    for text in (GOOD, DEAR) if comes_first else (DEAR, GOOD):
        world.find_plan(text, checked=text == DEAR)
    world.run(105)
    assert world.prices("r") == everywhere(price(GOOD))


def test_a_cancel_answers_with_what_is_proven_and_frees_the_workers():
    world = Networked()
    world.search("r", seconds=600)
    world.find_plan(GOOD)
    assert world.do(c.Cancel("r", api.Engineer("ada"))).plans
    world.run(0)
    assert not world.sizes() and world.counts.open_requests == 0


def test_a_withdrawal_retracts_plans_until_they_are_proved_again():
    world = Networked()
    world.build = "faulty"
    key = world.solved().plans[0].key
    assert world.do(c.Withdraw("faulty", "olga")).requests == ("first",)
    answer = world.request("first").answer
    assert (answer.outcome, answer.retracted, world.request("first").plans) == ("none-found", (key,), ())
    world.build = None
    world.run(1)
    assert world.prices("first") == everywhere(price(GOOD)) and not world.jobs


def test_a_dispute_reopens_the_search_and_a_stale_word_closes_nothing():
    world = Networked()
    key = world.solved().plans[0].key
    question = api.Question(faults=FAULTS, network=PAIR, budget=price(DEAR))
    assert not world.do(submission("r", "ada", question)).closed
    world.do(c.SaveAudit(world.stamp, "background", 0, 1, (c.Finding(0, flaw="wrong"),)))
    world.time_up("r")
    world.run(0)
    assert world.request("first").answer.retracted == (key,) and world.sizes()
    world.find_plan(DEAR)
    world.run(5)
    assert world.prices("r") == everywhere(price(DEAR))


def test_a_network_and_a_size_share_the_workers():
    world = Networked(8)
    world.search("plans", seconds=60)
    world.submit("protocols", "bob", budget=25, seconds=60)
    spent = world.run(10)
    assert 0.8 < spent[8] / spent[7] < 1.25


def test_a_theorem_answers_at_once():
    world = Networked()
    world.search("r", max_delay=9, origins=("b2",))
    request = world.request("r")
    assert (request.answer.outcome, request.answer.origin, request.lower_bounds) == (
        "impossible",
        "b2",
        {"b2": None},
    )


def test_an_impossible_request_shows_the_plans_that_the_atlas_held():
    world = Networked()
    world.search("r")
    world.find_plan(GOOD)
    world.run(LONG)
    world.search("stingy", budget=3)
    request = world.request("stingy")
    assert request.answer.outcome == "impossible"
    assert [plan.price for plan in request.fronts[0].plans] == [price(GOOD)]


def swapped(problem):
    return problem.ranked(("a1", "b1", "a2", "b2", "a3", "b3", "a4", "b4"))


def forged(offer, has_evidence=True, **fields):
    return replace(offer, evidence=offer.evidence * has_evidence, plan=replace(offer.plan, **fields))


FORGERIES = {
    "does not cost": lambda offer: forged(offer, False, charges=offer.plan.charges._replace(price=1)),
    "not that of the plan": lambda offer: forged(offer, False, source=WRONG),
    "for another plan": lambda offer: forged(offer, charges=offer.plan.charges._replace(delay=1)),
    "has another id": lambda offer: forged(offer, problem_id=Problem.on_network(PAIR, ["crash:1"]).id),
    "canonical order": lambda offer: forged(offer, problem=swapped(offer.plan.problem)),
    "starts with the origin": lambda offer: forged(offer, order=offer.plan.order[::-1]),
}


@pytest.mark.parametrize("why", FORGERIES)
def test_the_ledger_takes_no_worker_at_its_word(why):
    world = Networked()
    offer = world.plan_offer(GOOD, listed(GOOD, Problem.on_network(PAIR, FAULTS)))
    assert not world.do(replace(offer, evidence=())).proven
    assert not world.do(replace(offer, evidence=(replace(*offer.evidence, recheck=None),))).proven
    assert world.do(offer).proven
    with pytest.raises(Rejected, match=why):
        world.do(FORGERIES[why](offer))


@pytest.mark.parametrize(
    ("fields", "why"),
    [
        ({"origins": ("c9",)}, "the origin is 'c9'"),
        ({"max_steps": 3}, "no limit on steps"),
        ({"max_delay": -1}, "max_delay is -1"),
        ({"n": 7}, "has 8 nodes"),
        ({"installed": (api.InstalledPlan("nonsense", LOCAL),)}, "the installed plan from a1"),
        ({"installed": (api.InstalledPlan(GOOD, LOCAL),) * 2}, "one plan at most"),
        ({"installed": (api.InstalledPlan(GOOD, ()),)}, "expected ranks"),
    ],
)
def test_bad_input(fields, why):
    with pytest.raises(InputError, match=why):
        submission("r", "ada", api.Question(faults=FAULTS, network=PAIR, **fields))


@pytest.mark.parametrize("others", [(), ("crash:1",), ("crash:0,uniform",)])
def test_uniform_against_liars_is_refused_unless_some_placement_is_uniform(others):
    question = api.Question(faults=("byzantine:1,uniform", *others), network=PAIR)
    with pytest.raises(InputError, match="ask for both byzantine:1 and crash:1,uniform"):
        submission("r", "ada", question)
    assert submission("r", "ada", replace(question, faults=(*question.faults, "crash:1,uniform"))).origins


def test_the_milder_faults_of_an_impossible_request_can_be_asked_for():
    four = 'lan = { price = 1, delay = 1 }\n[sites]\nhall = ["a", "b", "c", "d"]\n'
    reason = submission(
        "r", "ada", api.Question(faults=("crash:1,byzantine:1,uniform",), network=four)
    ).impossible
    assert "milder faults" in reason and "milder faults, byzantine:1,uniform" not in reason
