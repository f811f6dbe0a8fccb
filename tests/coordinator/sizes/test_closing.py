"""When a request closes, with what, and what idle workers do afterwards."""

import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import LiveJob, ProveJob, ResizeJob
from rbfoundry.cluster.messages import Find, Work
from rbfoundry.coordinator import policy
from rbfoundry.core.model import MAX_NODES, Model
from rbfoundry.core.problem import Problem
from testbed.known import source
from tests.catalog.bench import LIAR, committee, evidence, proved
from tests.coordinator.for_sizes import BRACHA, EVERYTHING, FAIR, OPTIMAL, TWO_STEP, asked
from tests.coordinator.world import TICK, World, at_once


@pytest.mark.parametrize("options", [{}, {"seconds": 600}, {"budget": 18}])
def test_an_optimal_front_closes_a_request_with_no_wait(options):
    world = asked(**options)
    world.find(OPTIMAL)
    (winner,) = world.request("r").answer.protocols
    assert (world.now, winner.optimal, winner.proofs[0].live.outcome) == (0, True, "confirmed")
    assert not world.sizes()
    assert world.submit("again", budget=19).closed


def test_a_front_above_the_bound_is_improved_for_a_short_time_limit_once():
    world = asked()
    world.find(BRACHA)
    world.run(policy.LONG_TIME_LIMIT - TICK)
    world.find(FAIR)
    assert world.costs("r") is None
    world.run(TICK)
    assert world.costs("r") == [(30, 2)]
    assert world.submit("another-budget", budget=31).closed
    assert not world.submit("another-limit", max_steps=2).closed


def test_all_budgets_of_a_problem_share_one_search_that_aims_at_the_next_one_to_meet():
    world = asked(budget=100)
    for budget in (20, 25, 60):
        world.submit(f"r{budget}", "bob", budget=budget)
    world.find(TWO_STEP)
    world.run(TICK)
    orders = [orders.search for orders in world.orders.values()]
    assert len({order.id for order in orders}) == 1
    assert len({order.stream for order in orders}) == 4
    assert sorted(order.has_rival for order in orders) == [False, True, True, True]
    assert {(order.advice.targets, order.advice.bars) for order in orders} == {(((25, None),), ((48, 2),))}


def test_finds_that_are_beaten_before_anyone_needs_them_are_not_proved_unless_they_are_much_shorter():
    world = asked()
    padded = FAIR + "".join(
        f"at core on INIT from origin and X{i} from origin: send ECHO to others\n" for i in range(3)
    )
    for text in (BRACHA, TWO_STEP, padded, padded):
        world.find(text)
    world.run(policy.LONG_TIME_LIMIT)
    assert {job.source for job in world.finished(ProveJob) if not job.grown} == {TWO_STEP, padded}
    assert world.request("r").answer.simplest.source == TWO_STEP


@pytest.mark.parametrize(("workers", "seconds"), [(2, policy.PATIENCE), (64, policy.YOUNG)])
def test_an_open_budget_waits_only_while_the_search_is_young(workers, seconds):
    world = asked(workers, budget=20)
    world.find(FAIR)
    world.run(seconds - TICK)
    assert world.costs("r") is None
    world.run(2 * TICK)
    for answer in (world.request("r").answer, world.submit("again", budget=21).answer):
        assert (answer.outcome, answer.lower_bound, answer.cheapest_over_budget.messages) == (
            "none-found",
            18,
            30,
        )
    assert not world.submit("more", budget=21, seconds=5).closed


def test_an_open_budget_waits_longer_while_the_search_gains():
    world = asked(64, budget=20)
    world.run(policy.YOUNG - 1)
    world.find(FAIR)
    world.run(2)
    assert world.costs("r") is None
    world.run(policy.YOUNG)
    assert world.costs("r") == []


@pytest.mark.parametrize("options", [{}, {"first": True}, {"seconds": 0}])
@pytest.mark.parametrize("size", [5, 12])
def test_a_protocol_of_another_size_is_resized_before_any_answer(size, options):
    world = World(4, EVERYTHING)
    world.offer(evidence("bracha"))
    world.offer(proved(committee(size), Model(size, liars=1)))
    world.submit("r", **options)
    world.run(0)
    assert world.costs("r") == [(18, 2)]
    assert world.proved[0][1] == LIAR.n


def test_a_protocol_that_cannot_be_resized_is_tried_once():
    world = World(4, EVERYTHING)
    world.offer(evidence("bracha", Model(9, liars=1)))
    world.submit("r", seconds=0)
    world.run(0)
    assert world.costs("r") == []
    assert world.submit("again", seconds=0).closed


def test_a_request_for_the_ledger_alone_waits_for_a_worker_to_resize_and_says_so():
    world = World(0, EVERYTHING)
    world.stamp = world.do(c.Join("w0", "life"))
    world.offer(proved(committee(5), Model(5, liars=1)))
    world.submit("r", seconds=0)
    world.run(5)
    assert world.costs("r") is None
    assert "no worker" in world.overview().delays["byzantine:1/07"]
    world.stamps["w0"] = world.stamp
    world.run(TICK)
    assert world.costs("r") == [(18, 2)]


def test_idle_workers_resize_a_protocol_to_every_larger_size():
    world = asked()
    world.find(OPTIMAL)
    world.run(3 * policy.CALM)
    cells = world.ask(c.GetAtlas(None)).cells
    assert [(cell.n, cell.gap) for cell in cells] == [(n, 0) for n in range(7, MAX_NODES + 1)]
    assert len(world.proved) == len(cells)
    assert len(world.finished(LiveJob)) == 1


def test_the_winner_is_run_before_the_search_ends_and_the_run_of_a_beaten_one_is_stopped():
    world = asked(quick=(ProveJob, ResizeJob), seconds=5)
    world.find(BRACHA)
    world.run(5 - policy.HEAD_START - TICK)
    assert not world.holders(LiveJob)
    world.run(TICK)
    assert [world.text_of(world.job(name, LiveJob)) for name in world.holders(LiveJob)] == [BRACHA]
    world.find(FAIR)
    assert [world.text_of(world.job(name, LiveJob)) for name in world.holders(LiveJob)] == [FAIR]
    assert not world.request("r").closed


def test_the_front_stands_still_while_a_request_waits_for_its_live_run():
    world = asked(quick=(ProveJob, ResizeJob))
    world.submit("long", "bob", seconds=99)
    world.find(TWO_STEP)
    world.run(policy.LONG_TIME_LIMIT + TICK)
    world.find(FAIR)
    world.run(3 * policy.SAVE)
    world.quick = EVERYTHING
    world.run(TICK)
    assert world.costs("r") == [(48, 2)]
    assert world.request("r").cheaper.messages == 30


def test_the_write_that_saves_a_first_protocol_closes_a_first_request_with_its_effort():
    world = asked(quick=(), first=True)
    world.submit("tight", budget=20, first=True)
    world.submit("patient")
    work = Work(api.Effort(0, 0.02, 384, 1, 1), finds=(Find(FAIR, (30, 2), checked=True),))
    world.scheduler.heard(replace(world.poll("w0"), work={Problem.of_models((LIAR,)).id: work}), world.now)
    world.run(0)
    assert not world.request("r").closed
    world.offer(proved(FAIR, LIAR))
    assert (world.costs("r"), world.request("r").effort.verified) == ([(30, 2)], 1)
    assert not (world.request("tight").closed or world.request("patient").closed)


def test_a_first_request_whose_effort_is_not_saved_yet_is_left_to_the_scheduler():
    world = asked(quick=(), first=True)
    world.offer(proved(FAIR, LIAR))
    assert not world.request("r").closed
    world.run(0)
    assert world.costs("r") == [(30, 2)]


def test_a_request_brings_its_family_along_only_if_that_has_no_problems():
    world = World(1)
    world.submit("r")
    assert world.ask(c.GetChanges(world.cursor)).families == ["byzantine:1"]
    world.offer(proved(FAIR, LIAR))
    assert world.ask(c.GetChanges(world.cursor)).families == []


def test_a_find_whose_proof_fails_is_withdrawn_from_the_workers_and_the_search_goes_on():
    world = asked(first=True)
    world.find(source("wrong-init-from-anyone"))
    assert (world.costs("r"), world.sizes()) == (None, {7: 4})
    world.run(TICK)
    advice = world.orders["w0"].search.advice
    assert (advice.bars, len(advice.rejected)) == ((), 1)
    world.find(source("wrong-init-from-anyone"))
    assert len(world.finished(ProveJob)) == 1


def test_a_dispute_sends_a_closing_request_back_to_its_search():
    world = asked(quick=(ProveJob, ResizeJob))
    world.find(OPTIMAL)
    (runner,) = world.holders(LiveJob)
    world.live(world.job(runner, LiveJob).key, "violated")
    world.run(TICK)
    assert (world.costs("r"), world.sizes()) == (None, {7: 4})
    assert world.orders["w0"].search.advice.seeds == ()


@pytest.mark.parametrize("options", [{}, {"seconds": 30}])
def test_a_decision_that_a_dispute_overtakes_closes_nothing(options):
    world = asked(**options)
    world.quorum = False
    world.find(OPTIMAL)
    while not (world.unsaved and world.unsaved.decided):
        world.unsaved = None
        world.run(TICK)
    world.do(c.SaveAudit(world.stamp, "background", 0, 1, (c.Finding(0, flaw="wrong"),)))
    world.quorum = True
    world.run(TICK)
    assert not world.request("r").closed and world.sizes()


def test_idle_workers_improve_an_open_problem_yield_at_once_and_back_off():
    world = asked()
    world.find(TWO_STEP)
    world.run(policy.LONG_TIME_LIMIT + 2 * policy.CALM)
    assert world.request("r").closed
    assert world.sizes().keys() == {7}

    world.submit("other", faults=("crash:1",), n=9, seconds=1)
    world.run(0)
    assert world.sizes().keys() == {9}
    world.do(c.Cancel("other", api.Engineer("ada")))

    world.run(2 * policy.CALM)
    world.find(FAIR)
    busy = [world.run(30)[7] > 15 for _ in range(14)]
    assert world.request("r").cheaper.messages == 30
    assert sum(busy) <= 5
    assert (busy[0], busy[1], any(busy[2:6])) == (True, False, True)


def test_effort_is_the_workers_cpu_time_and_stops_with_the_request():
    world = asked(2, seconds=3)
    world.run(10)
    effort = world.request("r").effort
    assert (effort.seconds, effort.cpu_seconds) == (3, 6)
    assert world.ask(c.GetAtlas(None)).cells[0].effort.cpu_seconds > 6


def test_a_request_waits_for_the_proof_of_its_only_protocol_past_its_time():
    world = asked(quick=(), seconds=1)
    world.find(FAIR, checked=False)
    world.run(10)
    assert world.costs("r") is None
    world.quick = EVERYTHING
    world.run(TICK)
    assert world.costs("r") == [(30, 2)]


@pytest.mark.parametrize(("messages", "options"), [(29, {}), (24, {}), (27, {"seconds": 3.5})])
def test_a_proof_on_shards_does_not_hold_up_an_answer_which_names_it(messages, options):
    world = asked(**options)
    world.find(FAIR)
    world.run(policy.SAVE)
    world.quick, world.on_shards = (LiveJob,), True
    world.finds["byzantine:1/07"] = (Find("# slow\n" + BRACHA, (messages, 3)),)
    world.run(policy.LONG_TIME_LIMIT - policy.SAVE + TICK)
    assert (world.costs("r"), world.request("r").unproven) == ([(30, 2)], api.Unproven(messages, 3))
    assert world.holders(ProveJob)


def test_a_crowded_cluster_gives_each_problem_the_short_time_limit():
    world = asked()
    world.submit("other", "bob", ("byzantine:2",), seconds=99)
    world.find(FAIR)
    world.run(policy.CROWDED_TIME_LIMIT)
    assert world.costs("r") == [(30, 2)]


def test_after_a_restore_idle_workers_search_the_problems_that_were_asked_about():
    world = asked()
    world.find(TWO_STEP)
    world.run(policy.LONG_TIME_LIMIT + 2 * policy.CALM)
    assert world.request("r").closed
    world.do(c.Restored("origin"), "operator")
    for job in world.jobs:
        world.offer(*(proved(job.source, model) for model in job.problem.models), job=job.id)
    world.fail_over()
    assert world.run(30)[7] > 15


def test_after_a_restore_a_request_has_its_problems_own_protocols_proved_again_first():
    world = World(4, EVERYTHING)
    world.offer(proved(OPTIMAL, LIAR))
    world.do(c.Restored("origin"), "operator")
    world.submit("r")
    world.run(0)
    assert world.costs("r") == [(18, 2)]


def test_a_grown_text_is_resized_while_the_atlas_lacks_its_source():
    """Release 0.7.0 resized a find during its proof, and may have saved only what grew from it."""
    world = World(2, EVERYTHING)
    world.offer(proved(committee(8), Model(8, liars=1)), grown=True)
    world.submit("r", n=10, seconds=1)
    world.time_up("r")
    assert world.costs("r") is None
    world.run(3)
    assert world.costs("r")[0] == (27, 2)


@pytest.mark.parametrize("is_inherited", [False, True])
def test_a_timed_request_gets_its_own_time_in_a_searched_problem_that_is_not_loaded_yet(is_inherited):
    world = asked(seconds=5)
    world.find(FAIR)
    world.run(5)
    assert world.request("r").closed
    world.fail_over()
    if not is_inherited:
        changes = world.ask(c.GetChanges(None))
        at_once(world.scheduler.update(changes, world.now))
        world.cursor = changes.cursor
    world.submit("later", seconds=3)
    world.run(3 - TICK)
    assert not world.request("later").closed
    world.run(2 * TICK)
    assert world.request("later").closed and world.request("later").effort.seconds >= 3
