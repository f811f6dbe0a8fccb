"""A request gets what it would get alone, whatever other requests on its network do."""

from collections import Counter
from functools import cache
from itertools import islice
from random import Random

import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import PRACTICE, LiveJob, ProveJob, ReproveJob, aim_of, task_id
from rbfoundry.catalog.requests.origins import prepared_or_refused
from rbfoundry.catalog.tables import Tables
from rbfoundry.cluster.messages import Find
from rbfoundry.coordinator import policy
from rbfoundry.coordinator.networks.origins import MOST_PROOFS
from rbfoundry.coordinator.networks.proofs import TOO_SLOW
from rbfoundry.coordinator.networks.states import PHASES, State
from rbfoundry.ledger.state import Transaction
from rbfoundry.worker.pricing import Pricing
from tests.catalog.bench import committee
from tests.coordinator.for_networks import DEAR, GOOD, LOCAL, SLOW, WRONG, Networked, price
from tests.coordinator.for_rivals import HUGE, SLOW_PROOF, Findable, Rivals, question
from tests.coordinator.world import TICK

OLGA = api.Engineer("olga", operator=True)
QUESTIONS = [
    question(),
    question(first=True),
    question(seconds=2),
    question(budget=price(GOOD)),
    question(max_delay=11),
    question(max_delay=12),
    question(max_delay=12, seconds=1),
    question(max_sends=5),
    question(max_sends=5, seconds=1),
    question(seconds=0, installed=(api.InstalledPlan(DEAR, LOCAL),)),
]
TIMED_BUDGETS = [question(budget=price(DEAR) + more, seconds=2) for more in range(6)]
"""The first plan that a search finds is over each of these budgets."""
NUISANCES = [
    question(seconds=600),
    question(max_sends=4, seconds=600),
    question(seconds=0, installed=(api.InstalledPlan(HUGE, LOCAL),)),
]
"""These do not end, and are cancelled."""
DISPUTABLE = GOOD, DEAR, SLOW


def prices(request):
    return [plan.price for plan in request.plans]


@cache
def alone(asked, is_bulk, disputed, workers):
    world = Rivals(workers)
    for text in disputed:
        world.dispute_plan(text)
    return world.answer_to(world.send("alone", asked, is_bulk=is_bulk))


class Traffic:
    """Each answer is judged as it comes, against the same question alone after the same disputes."""

    def __init__(self, seed, questions):
        self.questions = questions
        self.random, self.events = Random(seed), Counter()
        self.world = Rivals(self.random.choice([1, 2, 4]))
        self.open, self.nuisances, self.disputed, self.answers = {}, [], set(), []

    def step(self):
        random, world, name = self.random, self.world, f"r{self.events.total()}"
        events = {
            "ask": 8,
            "nuisance": 3,
            "cancel": 2,
            "dispute": 1,
            "restore": 0.5,
            "takeover": 1,
            "death": 1,
        }
        (event,) = random.choices(list(events), list(events.values()))
        self.events[event] += 1
        engineer = random.choice(["ada", "bob", "cy"])
        if event == "ask":
            asked, is_bulk = random.choice(self.questions), random.random() < 0.4
            self.open[world.send(name, asked, engineer, is_bulk)] = asked, is_bulk
        elif event == "nuisance":
            self.nuisances.append(world.send(name, random.choice(NUISANCES), engineer))
        elif event == "cancel" and (names := [*self.open, *self.nuisances]):
            world.do(c.Cancel(victim := random.choice(names), OLGA))
            self.open.pop(victim, None)
        elif event == "dispute" and (text := random.choice(DISPUTABLE)) not in self.disputed:
            self.disputed.add(text)
            world.dispute_plan(text)
        elif event == "restore":
            world.do(c.Restored(name))
            world.lose_all()
        elif event == "takeover":
            world.fail_over()
        elif event == "death":
            world.restart(random.choice(list(world.stamps)))
        self.judge()
        self.run(random.choice([0, 0.5, 2, 5]))

    def run(self, seconds):
        for _ in range(round(seconds / TICK)):
            self.world.run(TICK)
            self.judge()

    def judge(self):
        for name in [name for name in self.open if self.world.request(name).closed]:
            (asked, is_bulk), got = self.open.pop(name), self.world.request(name)
            expected = alone(asked, is_bulk, tuple(sorted(self.disputed)), len(self.world.stamps))
            self.answers.append(got)
            new = set(got.warnings) - set(expected.warnings)
            assert not got.answer.retracted and all(is_bulk and TOO_SLOW in why for why in new), asked
            if got.answer.outcome == "none-found":
                assert expected.answer.outcome == "none-found", name
                least = policy.PATIENCE_CPU if asked.seconds is None else api.WHOLE_CORE * asked.seconds
                assert got.answer.searched.cpu_seconds >= least, name
            elif expected.plans and not (asked.seconds or asked.first):
                assert prices(got) <= prices(expected), name
                assert got.warnings or not expected.warnings or prices(got) < prices(expected), name


def traffic(seed, questions=QUESTIONS):
    """The nuisances stay until every other request has ended."""
    run = Traffic(seed, questions)
    for _ in range(16):
        run.step()
    deadline = run.world.now + 500
    while run.open:
        assert run.world.now < deadline, f"{list(run.open)} have not ended"
        run.run(1)
    for name in run.nuisances:
        run.world.do(c.Cancel(name, OLGA))
    run.run(2 * SLOW_PROOF)
    assert not run.world.scheduler.groups.searches and not run.world.proving()
    return run.events, Counter(request.answer.outcome for request in run.answers)


@pytest.mark.parametrize("first", range(0, 30, 6))
def test_rival_requests_get_what_each_gets_alone_through_cancels_disputes_and_restores(first):
    runs = [traffic(seed) for seed in range(first, first + 6)]
    events, outcomes = (sum(counts, Counter()) for counts in zip(*runs, strict=True))
    assert len(events) == 7 and outcomes["found"] >= 10 and outcomes["none-found"] >= 3


def test_rival_budgets_on_the_clock_get_what_each_gets_alone():
    assert sum(traffic(seed, TIMED_BUDGETS)[1]["found"] for seed in range(6)) >= 10


def test_every_state_has_its_phase():
    assert PHASES.keys() == set(State)


def test_a_request_waits_for_no_proof_of_anothers_installed_plan_and_a_cancel_ends_that_proof():
    world = Rivals(4)
    world.send("ada", NUISANCES[-1])
    world.run(2)
    assert world.proving() == {HUGE}
    assert prices(world.answer_to(world.send("bob", QUESTIONS[-1], "bob"), 2)) == [price(DEAR)]
    world.do(c.Cancel("ada", OLGA))
    world.run(1)
    assert not world.proving()


def test_a_batchs_warning_outlasts_a_request_that_comes_during_its_live_run():
    world = Rivals(4)
    world.quick = ProveJob, Pricing
    name = world.send("b", question(), is_bulk=True)
    world.run(SLOW_PROOF - 2)
    assert world.request(name).state == "confirming"
    world.send("other", question(seconds=0), "bob")
    world.run(1)
    world.quick += (LiveJob,)
    assert "longer than a batch allows" in world.answer_to(name).warnings[0]
    assert not world.answer_to("other").warnings


@pytest.mark.parametrize("meanwhile", ["nothing", "idle time", "the loss of its text"])
def test_a_plan_whose_proof_a_batch_did_not_wait_for_reaches_the_next_request(meanwhile):
    world = Rivals(4)
    batched = world.answer_to(world.send("b", question(), is_bulk=True))
    assert prices(batched) == [price(DEAR)] and batched.warnings
    if meanwhile == "idle time":
        world.run(2)
        assert [task.id for task in world.overview().tasks if "proving" in task.workers] == [
            task_id(PRACTICE)
        ]
        world.run(SLOW_PROOF)
    elif meanwhile == "the loss of its text":
        world.lose_all()
    single = world.answer_to(world.send("single", question(), "bob"))
    assert prices(single) == [price(GOOD)] and not single.warnings
    assert bool(single.effort.cpu_seconds) == (meanwhile == "the loss of its text")


def test_an_operator_can_cancel_a_proof_that_a_batch_has_left_over():
    world = Rivals(4)
    world.answer_to(world.send("b", question(), is_bulk=True))
    world.run(2)
    assert world.proving() == {GOOD}
    world.do(c.CancelTask(task_id(PRACTICE), OLGA, PRACTICE))
    world.run(1)
    assert not world.proving() and not world.scheduler.groups.searches


def test_a_later_request_is_warned_of_a_find_that_was_too_large_to_prove():
    (world := Rivals(4)).endless.add(GOOD)
    first, again = (world.answer_to(world.send(name, question())) for name in ("first", "again"))
    assert "too large for one worker" in first.warnings[0] and again.warnings == first.warnings
    assert not again.effort.cpu_seconds


def with_finds(world, finds):
    """Each turn makes the next of the finds for its limit on delay."""
    turns = set()

    def finds_for(searcher):
        turn, waiting = searcher._part.stream, finds.get(searcher._question.limits.max_delay)
        if waiting and (turn, id(waiting)) not in turns:
            turns.add((turn, id(waiting)))
            yield waiting.pop(0)

    world.finds_for = finds_for


def cheap_but_slow(world):
    """As many finds as are proved at a time. They all fail."""
    real = world.found(GOOD)[1]
    costs = ((real.costs[0] - 1 - number, 110, 6) for number in range(MOST_PROOFS))
    return [Find(f"# {each}\n{WRONG}", each, order=real.order) for each in costs]


def test_anothers_finds_do_not_crowd_out_the_only_plan_within_a_limit():
    world = Rivals(8)
    with_finds(world, {None: cheap_but_slow(world), 11: [world.found(GOOD, checked=False)[1]]})
    world.send("loose", question(), "bob")
    world.run(2 * policy.TURN)
    assert len(world.proving()) == MOST_PROOFS
    assert prices(world.answer_to(world.send("tight", question(max_delay=11)))) == [price(GOOD)]


def test_a_find_that_made_room_for_cheaper_ones_is_sought_again_if_those_fail():
    world = Rivals(8)
    real = world.found(GOOD, checked=False)[1]
    with_finds(world, finds := {None: [real, *cheap_but_slow(world)]})
    world.quick = LiveJob, Pricing
    world.send("r", question())
    world.run(2 * policy.PATIENCE)
    assert len(world.proving()) == MOST_PROOFS and GOOD not in world.proving() and not world.tasks()
    world.quick += (ProveJob,)
    finds[None].append(real)
    assert prices(world.answer_to("r")) == [price(GOOD)]


def test_a_timed_request_that_waits_for_a_worker_gets_its_own_search_and_shows_only_that():
    world = Rivals(1)
    world.send("long", question(max_sends=4, seconds=600))
    world.run(10.25)
    found = world.answer_to(world.send("timed", question(max_delay=12, seconds=1)))
    assert prices(found) == [price(SLOW)] and found.answer.searched.cpu_seconds <= 1.5


def test_a_dispute_at_the_end_of_a_timed_search_does_not_leave_it_without_a_search():
    (world := Rivals(1)).findable = {None: [Findable(DEAR, TICK)]}
    world.send("r", question(seconds=4))
    world.run(4 - TICK)
    assert prices(world.request("r")) == [price(DEAR)] and not world.request("r").closed
    world.dispute_plan(DEAR)
    world.findable = {None: [Findable(committee(8, core=5), 2.0)]}
    assert world.answer_to("r").answer.outcome == "found"


def test_more_limits_than_a_record_keeps_may_be_open_at_once(monkeypatch):
    monkeypatch.setattr("rbfoundry.coordinator.networks.origins.MOST_AIMS", 1)
    world = Rivals(1)
    names = [world.send(f"r{delay}", question(max_delay=delay)) for delay in range(100, 104)]
    for name in names:
        assert policy.PATIENCE_CPU <= world.answer_to(name).effort.cpu_seconds <= 2 * policy.PATIENCE


def test_a_search_that_restarts_have_cut_into_pieces_is_not_given_up():
    world = Rivals(1)
    world.send("r", question(max_delay=11))
    while world.request("r").effort.cpu_seconds < policy.PATIENCE:
        world.run(policy.TURN + TICK)
        world.restart("w0")
    assert not world.request("r").plans and not world.proving()
    assert prices(world.answer_to("r")) == [price(GOOD)]


def test_a_request_has_the_patience_that_it_would_have_alone():
    world, network = Networked(4), question().network.replace('"a4"]', '"a4", "a5"]')
    world.search("whole", network)
    world.run(2 * policy.PATIENCE)
    had = world.request("whole").answer.searched.cpu_seconds / 2
    world.search("part", network, "bob", origins=("a1",))
    world.run(2 * policy.PATIENCE)
    assert had < policy.for_first_plan(1, 4).cpu_seconds <= world.request("part").answer.searched.cpu_seconds


def test_a_limit_of_0_is_not_the_aim_of_no_limit():
    assert aim_of(question()) not in (aim_of(question(max_delay=0)), aim_of(question(max_sends=0)))
    assert aim_of(question(max_delay=9)) != aim_of(question(max_delay=9, max_sends=0))


def test_an_old_answer_gets_its_live_run_when_a_new_request_brings_its_proof_back():
    world = Networked()
    world.solved()
    world.quick = ProveJob, LiveJob, Pricing
    world.do(c.Restored("backup"))
    world.fail_over()
    world.run(3)
    (job,) = (job for job in world.jobs if isinstance(job, ReproveJob))
    world.do(c.CancelTask(task_id(job.id), OLGA, job.id))
    world.run(3)
    assert not world.request("first").plans
    world.search("new", seconds=0, live=False)
    world.run(2 * policy.OVERDUE)
    assert world.request("first").plans[0].proof.live


@pytest.mark.parametrize("over_budget", [[], [Findable(committee(8, core=5), TICK)]], ids=["none", "one"])
@pytest.mark.parametrize("cause", ["other budgets", "restarts"])
def test_a_timed_search_that_was_cut_into_pieces_finds_what_it_finds_alone(cause, over_budget):
    (world := Rivals(1)).findable = {None: [*over_budget, Findable(DEAR, 7.0)]}
    budgets = range(price(DEAR), price(DEAR) + (6 if cause == "other budgets" else 1))
    names = [world.send(f"r{most}", question(seconds=10, budget=most), f"e{most}") for most in budgets]
    while world.request(names[0]).effort.seconds < 8:
        world.run(2)
        if cause == "restarts":
            world.restart("w0")
    assert not world.request(names[0]).plans
    assert all(prices(world.answer_to(name)) == [price(DEAR)] for name in names)


@pytest.mark.parametrize("seconds", [None, 5])
def test_a_request_ends_although_each_of_its_searchers_ends_early_with_a_find_that_fails(seconds):
    (world := Rivals(2)).findable = {None: [Findable(WRONG, 1.0, checked=False)]}
    assert world.answer_to(world.send("r", question(seconds=seconds)), 100).answer.outcome == "none-found"


@pytest.mark.parametrize("fault", ["none", "all restart", "its worker restarts"])
def test_a_timed_search_whose_last_turn_is_lost_finds_what_that_turn_would_have(fault):
    (world := Rivals(1)).findable = {None: [Findable(DEAR, 4.75)]}
    world.send("r", question(seconds=5))
    world.run(4.25)
    assert not world.request("r").plans
    if fault == "all restart":
        world.lose_all()
    if fault != "none":
        world.restart("w0")
    assert prices(world.answer_to("r")) == [price(DEAR)]


def test_the_searcher_that_makes_up_for_lost_ones_may_be_less_lucky():
    (world := Rivals(2)).findable = {None: [Findable(DEAR, 4.75)]}
    world.send("r", question(seconds=5))
    world.run(4.25)
    world.findable = {None: [Findable(DEAR, 15)]}
    world.lose_all()
    world.restart("w0")
    world.restart("w1")
    assert prices(world.answer_to("r")) == [price(DEAR)]


def as_saved_by_0_8(world, name, **fields):
    """A coordinator takes over a request and a search that name no aims."""
    tables = Tables(transaction := Transaction(world.ledger.table))
    record = tables.requests[name]
    if not record.closed:
        tables.requests.put(name, replace(record, origins=replace(record.origins, aim=None)))
    (problem_id,) = record.origins.by_problem()
    tables.searches.put(problem_id, replace(tables.searches[problem_id], efforts={}, **fields))
    world.ledger.table.write(transaction.changes)
    world.lose_all()


def test_the_clock_of_a_timed_request_runs_on_through_an_upgrade():
    (world := Rivals(1)).findable = {None: [Findable(DEAR, TICK)]}
    world.send("r", question(seconds=30))
    world.run(25)
    as_saved_by_0_8(world, "r")
    assert 30 <= world.answer_to("r").effort.seconds < 32


def test_a_search_that_an_earlier_release_gave_up_is_made_again_and_warns_nobody():
    (world := Rivals(1)).findable = {None: [Findable(DEAR, TICK)]}
    world.answer_to(world.send("old", question()))
    as_saved_by_0_8(world, "old", given_up=(TOO_SLOW,))
    world.findable = {None: [Findable(GOOD, TICK)]}
    later = world.answer_to(world.send("later", question(seed=1), "bob"))
    assert (prices(later), later.warnings) == ([price(GOOD)], ())


def sweep(world, count, seconds):
    """A batch that asks for one network under so many limits."""
    asked = tuple(question(max_delay=100 + number, seconds=seconds) for number in range(count))
    world.do(c.SubmitBatch("sweep", "ada", api.BatchPart(asked), tuple(map(prepared_or_refused, asked))))
    world.run(0)
    return [api.batched_id("sweep", number) for number in range(count)]


def test_a_review_looks_at_no_search_under_other_limits():
    sweep(world := Rivals(4), 12, 600)
    world.run(5)
    groups = world.scheduler.groups
    (problem,) = groups.searches.values()
    before = dict(problem.record.efforts)
    groups.clock += 1
    next(groups.reviews())
    assert len(before) == 12 and sum(problem.record.efforts[name] != before[name] for name in before) == 1


def test_engineers_take_turns_at_reviews():
    sweep(world := Rivals(4), 12, 600)
    world.run(5)
    groups = world.scheduler.groups
    groups.clock += 1
    record = replace(groups.open["sweep.0"].record, id="late.0", engineer="bob", batch="late")
    late = groups.join(record, {name: one.record for name, one in groups.searches.items()}, False)
    assert len(list(islice(groups.reviews(), 2))) == 2 and late.needs


def test_a_sweep_of_limits_is_searched_in_waves_that_hold_up_nobody_else(monkeypatch):
    monkeypatch.setattr("rbfoundry.coordinator.networks.lines.MOST_LIMITS", 3, raising=False)
    names = sweep(world := Rivals(4), 8, 20)
    world.run(5)
    assert sum(bool(world.request(name).effort.cpu_seconds) for name in names) == 3
    assert prices(world.answer_to(world.send("b", question(max_delay=12, seconds=1), "bob", True), 5))
    for effort in (world.answer_to(name).effort for name in names):
        assert effort.seconds >= 20 and effort.cpu_seconds >= 20 * api.WHOLE_CORE
