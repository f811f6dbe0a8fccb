"""How long a default request is searched, and what the searches of a family's sizes do for each other."""

import pytest

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import LiveJob, ProveJob, ResizeJob
from rbfoundry.cluster.messages import Find
from rbfoundry.coordinator import policy
from rbfoundry.coordinator.sizes.candidates import SLOW_SECONDS
from rbfoundry.core.model import Model
from tests.catalog.bench import committee, proved
from tests.coordinator.for_sizes import BRACHA, EVERYTHING, FAIR, TWO_STEP, asked, seconds_until_closed
from tests.coordinator.world import TICK, World

LONGER = "at core on INIT from origin: send X to core\n"
MUCH_LONGER = LONGER + "at core on INIT from origin: send Y to core\n"
"""Each line wastes six messages, whatever the group's size."""


@pytest.mark.parametrize(
    ("budget", "seconds"), [(30, 0.5), (33, 1.5), (37, 2.5), (100, policy.LONG_TIME_LIMIT)]
)
def test_a_tight_budget_waits_less_than_a_loose_one(budget, seconds):
    world = asked(budget=budget)
    world.find(FAIR)
    assert (seconds_until_closed(world), world.costs("r")) == (seconds, [(30, 2)])


def test_a_budget_that_a_gain_makes_loose_waits_for_more():
    world = asked(budget=48)
    world.find(TWO_STEP)
    world.run(TICK)
    world.find(FAIR)
    assert seconds_until_closed(world) == policy.LONG_TIME_LIMIT


def test_a_tight_request_leaves_the_full_time_limit_to_a_later_loose_one():
    world = asked(budget=30)
    world.find(FAIR)
    seconds_until_closed(world)
    assert not world.submit("loose", budget=100).closed


def test_a_slow_machine_is_given_the_least_cpu_time_however_tight_the_budget():
    world = asked(workers=1, budget=30)
    world.find(FAIR)
    assert seconds_until_closed(world) == policy.TIME_LIMIT_CPU


def test_a_size_as_near_its_bound_as_a_searched_one_needs_no_time_limit():
    world = asked(workers=16, n=9)
    world.find(committee(9) + LONGER, Model(9, liars=1))
    began = seconds_until_closed(world)
    world.submit("larger", n=12)
    world.run(0)
    assert world.now == began
    assert world.costs("larger")[0][0] - 33 == world.costs("r")[0][0] - 24 > 0


def test_a_larger_size_does_not_stand_in_for_a_smaller_one_whose_search_is_easier():
    world = asked(workers=16, n=12)
    world.find(committee(12) + LONGER, Model(12, liars=1))
    seconds_until_closed(world)
    world.submit("smaller", n=9)
    world.run(0)
    assert (world.costs("smaller"), world.sizes().keys()) == (None, {9})


def test_a_size_that_stays_further_from_its_bound_than_the_searched_one_has_its_own_time_limit():
    world = asked(workers=16, quick=(ProveJob, LiveJob), n=9)
    world.find(committee(9) + LONGER, Model(9, liars=1))
    seconds_until_closed(world)
    world.submit("larger", n=12)
    world.run(0)
    world.find(committee(12) + MUCH_LONGER, Model(12, liars=1))
    world.run(policy.TIME_LIMIT)
    assert world.sizes().keys() == {12}


def crowded(sizes):
    world = World(4, EVERYTHING)
    for n in sizes:
        world.submit(f"r{n}", f"engineer-{n}", n=n)
    world.run(0)
    for n in sizes:
        world.find(committee(n) + (LONGER if n == min(sizes) else MUCH_LONGER), Model(n, liars=1))
    return world


def test_on_a_crowded_cluster_one_search_serves_the_large_sizes_and_nothing_is_proved_before_its_end():
    world = crowded([9, 12, 14])
    spent = world.run(policy.TIME_LIMIT - TICK)
    assert (spent.keys(), world.finished(ProveJob)) == ({9}, [])
    seconds_until_closed(world, "r9")
    gaps = [world.costs(f"r{n}")[0][0] - 3 * (n - 1) for n in (9, 12, 14)]
    assert gaps == [gaps[0]] * 3
    assert [grown for *_, grown in world.proved] == [False, True, True]


def test_a_size_that_follows_another_is_searched_itself_once_that_one_has_no_request():
    world = crowded([9, 12, 14])
    world.do(c.Cancel("r9", api.Engineer("engineer-9")))
    assert world.run(TICK).keys() <= {9, 12}
    assert world.sizes().keys() == {12}


@pytest.mark.parametrize("max_steps", [None, 3])
@pytest.mark.parametrize(("faults", "smallest"), [(("byzantine:2",), 7), (("byzantine:2", "crash:3"), 9)])
def test_a_size_too_small_for_the_best_voters_leads_no_other(faults, smallest, max_steps):
    world, sizes = World(4, ()), (smallest, 15, 16)
    for n in sizes:
        world.submit(f"r{n}", faults=faults, n=n, budget=999, max_steps=max_steps)
    world.run(0)
    for n in sizes:
        world.finds[f"{'+'.join(faults)}/{n:02}"] = (Find(f"# {n}\n{BRACHA}", (50 * n, 3), checked=True),)
    world.run(2 * TICK)
    assert world.sizes().keys() == {smallest, 15}


def test_a_size_has_one_resizing_at_a_time_unless_that_is_slow():
    world = asked(workers=16, quick=(), n=12, seconds=99)
    for text in committee(9) + LONGER, committee(9):
        world.offer(proved(text, Model(9, liars=1)))
        world.run(0)
    assert len(world.holders(ResizeJob)) == 1
    world.run(SLOW_SECONDS + TICK)
    assert len(world.holders(ResizeJob)) == 2


def test_idle_workers_run_a_new_winner_of_a_problem_that_was_asked_about():
    world = asked()
    world.find(TWO_STEP)
    seconds_until_closed(world)
    world.run(2 * policy.CALM)
    world.find(FAIR)
    world.run(policy.SAVE + 2 * policy.CALM)
    assert [world.text_of(job) for job in world.finished(LiveJob)] == [TWO_STEP, FAIR]
    assert world.submit("again").closed


def test_a_budget_that_is_nearly_met_is_given_up_later_than_a_hopeless_one():
    world = asked(64, budget=29)
    world.submit("hopeless", budget=20)
    world.find(FAIR)
    assert seconds_until_closed(world, "hopeless") <= policy.YOUNG + TICK
    assert world.submit("hopeless-again", budget=27).closed
    assert not world.submit("near-again", budget=28).closed
    assert seconds_until_closed(world) == pytest.approx(policy.NEAR_CPU / 64, abs=1)
    assert world.submit("again", budget=29).answer.outcome == "none-found"


@pytest.mark.parametrize("is_first_late", [False, True])
def test_slight_gains_keep_only_a_budget_that_is_within_reach_waiting(is_first_late):
    world = asked(64, budget=26)
    world.submit("far", budget=20)
    if not is_first_late:
        world.find(FAIR + LONGER)
    world.run(policy.YOUNG - 1)
    world.find(FAIR)
    world.run(1 + 2 * TICK)
    assert (world.request("r").closed, world.request("far").closed) == (False, not is_first_late)


def test_a_searched_problem_that_gets_no_worker_on_a_crowded_cluster_still_ends_in_time(monkeypatch):
    world = asked()
    world.find(FAIR)
    seconds_until_closed(world)
    monkeypatch.setattr("rbfoundry.coordinator.scheduler.Scheduler._searchers", lambda _: 0)
    world.submit("open", budget=20)
    world.submit("timed", n=8, seconds=1)
    world.run(policy.PATIENCE - policy.LONG_TIME_LIMIT + TICK)
    assert (world.costs("open"), world.costs("timed")) == ([], None)


def test_a_first_protocol_that_only_just_fits_does_not_end_the_search_of_starved_workers():
    world = asked(32, budget=48)
    world.find(TWO_STEP)
    for _ in range(8):
        world.now += TICK
        world.round(TICK / 10)
    assert world.costs("r") is None
    world.run(2 * TICK)
    assert world.costs("r") == [(48, 2)]
