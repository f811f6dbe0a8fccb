"""The production machines under the seeded simulator."""

import pytest
from msgspec.structs import replace

from rbfoundry.core.verdict import Outcome, Reason
from rbfoundry.language.parse import parse
from rbfoundry.shard.director import Director
from rbfoundry.shard.job import draft_job
from rbfoundry.shard.messages import Batch
from testbed.known import ANSWERS, load, source
from testbed.shard.mortal import counted
from testbed.shard.simulator import TIMING, World
from testbed.shard.spaces import GRAPH, RARE, TREE
from testbed.shard.storm import duel, keyed_storm, storm
from tests.shard.runs import SPACES, alone, assert_like_one_process, half_way

pytestmark = pytest.mark.slow

STORMS = pytest.mark.parametrize("weather", [storm, keyed_storm])


@SPACES
@pytest.mark.parametrize("shards", [1, 4, 32])
def test_any_number_of_shards_counts_the_same(job, shards):
    verdict = assert_like_one_process(World(job, shards))
    assert len(verdict.accounts.ranges) == 16 * shards


def test_a_job_keeps_the_order_of_the_rules():
    """The reductions follow that order, so another would give the shards another count."""
    apart = source("bracha") + "on INIT from origin: relay READY to origin\n"
    for protocol, model in [(parse(apart, TREE.model), TREE.model), *map(load, ANSWERS)]:
        shipped = parse(draft_job(protocol, model, TREE.reduce).source, model)
        assert (shipped.rules, len(shipped.types)) == (protocol.rules, len(protocol.types))


@SPACES
@STORMS
@pytest.mark.parametrize("seed", range(100))
def test_faults_change_no_tally(job, weather, seed):
    assert_like_one_process(weather(job, seed))


@pytest.mark.parametrize("name", RARE)
@STORMS
@pytest.mark.parametrize("seed", range(30))
def test_faults_hide_no_violation(name, weather, seed):
    assert weather(RARE[name], seed).run().outcome is Outcome.FAILED


def test_a_batch_sent_under_a_lost_directors_last_plan_is_not_stored():
    assert_like_one_process(storm(TREE, 496))


def test_an_old_director_that_wakes_with_a_stale_survey_stands_down():
    assert storm(RARE["graph"], 1467).run().outcome is Outcome.FAILED


@SPACES
def test_a_recovery_keeps_the_survivors_work_and_the_accounts_of_every_range(job):
    world = World(job, 10)
    survivors = {}

    def kill_one():
        world.kill("worker-3")
        survivors.update(world.shards)

    half_way(world, kill_one)
    assert world.run().accounts == World(job, 10).run().accounts
    assert world.shards == survivors
    assert world.director.progress().fenced == 1


@SPACES
def test_a_new_director_carries_on_with_the_same_shards(job):
    world = World(job, 6)
    before = {}

    def replace_director():
        before.update(world.shards)
        world.kill(world.director_address)
        world.after(2.0, world.start_director)

    half_way(world, replace_director)
    assert_like_one_process(world)
    assert world.shards == before
    assert world.director.plan.epoch.term == 2


def test_a_replaced_director_stands_down_without_ending_the_check():
    world = World(GRAPH, 4, slice_states=2)
    first = world.director
    half_way(world, world.start_director)
    assert_like_one_process(world)
    assert first.ending.reason is Reason.CANCELLED
    assert world.director.progress().fenced == 0


def test_an_old_director_that_begins_late_does_not_keep_the_check():
    world = World(GRAPH, 4, slice_states=2)
    first = world.director
    world.pause(world.director_address, 1.0)
    world.start_director()
    assert_like_one_process(world)
    assert first.plan.epoch.term == 2
    assert first.ending.reason is Reason.CANCELLED


@pytest.mark.parametrize("seed", [43, 235, 309, 378, 662, 720, 888, 913])
def test_two_living_directors_do_not_take_shards_from_each_other_again_and_again(seed):
    world = duel(GRAPH, seed)
    earlier, later = world.directors.values()
    assert_like_one_process(world)
    assert earlier.ending.reason is Reason.CANCELLED
    assert max(earlier.progress().fenced, later.progress().fenced) <= 2 * world.workers


def test_only_hosts_that_held_their_share_from_the_start_have_stayed_whoever_directs():
    world = World(GRAPH, 3, slice_states=1)
    world.after(0.5, lambda: world.restart("worker-1"))
    world.after(1.5, lambda: (world.kill(world.director_address), world.start_director()))
    first = world.director
    assert_like_one_process(world)
    for director in first, world.director:
        assert (director.progress().shards, director.progress().stayed) == (3, ("worker-0", "worker-2"))


def test_a_paused_director_fences_nobody():
    world = World(GRAPH, 4)
    half_way(world, lambda: world.pause(world.director_address, 5.0))
    assert_like_one_process(world)
    assert world.director.progress().fenced == 0


def test_two_shards_that_cannot_hear_each_other_lose_one_of_them():
    world = World(GRAPH, 4)
    half_way(world, lambda: world.cut(["worker-0"], ["worker-1"], 1e9))
    assert_like_one_process(world)
    assert world.director.progress().fenced >= 1


def test_every_worker_can_be_restarted_in_turn():
    world = World(GRAPH, 4, slice_states=2)
    for number, address in enumerate(world.addresses, 1):
        world.after(0.4 * number, lambda address=address: world.restart(address))
    assert_like_one_process(world)
    assert world.director.progress().fenced == 4


def test_the_only_worker_can_be_restarted():
    world = World(TREE, 1)
    half_way(world, lambda: world.restart("worker-0"))
    assert_like_one_process(world)


def test_losing_every_worker_is_inconclusive_and_names_the_ranges():
    world = World(GRAPH, 3)
    half_way(world, lambda: [world.kill(address) for address in world.addresses])
    verdict = world.run()
    assert verdict.reason is Reason.LOST
    assert "ranges 0, 1, 2 and 45 more not accounted for" in verdict.detail


def test_a_full_shard_is_inconclusive_and_more_shards_suffice():
    verdict = World(GRAPH, 1, max_bytes=24_000).run()
    assert verdict.reason is Reason.MEMORY_LIMIT
    assert "ranges 0, 1, 2" in verdict.detail
    assert_like_one_process(World(GRAPH, 12, max_bytes=24_000))


def test_the_state_limit_is_exact():
    states = alone(TREE).states
    assert World(TREE, 4, max_states=states - 1).run().reason is Reason.STATE_LIMIT
    assert_like_one_process(World(TREE, 4, max_states=states))


@SPACES
@pytest.mark.parametrize("short", [0, 1])
def test_a_range_that_moves_from_a_slow_shard_counts_once_toward_the_state_limit(job, short):
    states = alone(job).states
    world = World(job, 4, max_states=states - short)

    def move() -> None:
        slow, other, *_ = (plan := world.director.plan).members
        world.pause(slow.address, TIMING.silence / 5)
        world.move(dict.fromkeys(plan.ranges_of(slow.incarnation), other.incarnation))

    world.when(lambda: world.director.progress().states > 0.9 * states, move)
    if short:
        assert world.run().reason is Reason.STATE_LIMIT
    else:
        assert_like_one_process(world)


def test_a_slow_peer_holds_expansion_back():
    held_until = 0.4
    world = World(GRAPH, 3, slice_states=1, max_backlog=200)
    world.intercept = lambda _, address, message: (
        [] if isinstance(message, Batch) and address == "worker-0" and world.now < held_until else [message]
    )
    most = 0
    while world.now < held_until:
        world.step()
        most = max([most, *(shard.backlog for shard in world.shards.values())])
    held_back = [shard for shard in world.shards.values() if shard.holding.frontier and not shard.can_work]
    assert held_back
    assert most < 4000
    assert_like_one_process(world)


def test_a_second_check_waits_for_the_first():
    world = World(GRAPH, 2, slice_states=4)
    other = Director(TREE, "other", 1, world.addresses, TIMING)
    half_way(world, lambda: world.directors.update(other=other))
    assert_like_one_process(world)
    assert other.plan is None
    world.director = other
    world.job = TREE
    assert_like_one_process(world)


def test_a_forsaken_shard_rests_and_is_then_dropped():
    world = counted(GRAPH, 2, slice_states=1)
    world.after(0.1, lambda: world.kill(world.director_address))
    stored_at, expanded_at = {}, {}
    for seconds in (3 * TIMING.silence, TIMING.abandon, TIMING.abandon + 1):
        while world.now < seconds:
            world.step()
        stored_at[seconds], expanded_at[seconds] = world.stored, world.expanded
    assert 0 < expanded_at[3 * TIMING.silence] == expanded_at[TIMING.abandon]
    assert 0 < stored_at[3 * TIMING.silence] <= stored_at[TIMING.abandon] < alone(GRAPH).states
    assert not world.shards


def test_a_worker_with_another_build_is_refused_at_once():
    world = World(TREE, 2)
    world.director = world.directors[world.director_address] = Director(
        replace(TREE, build="check-0"), world.director_address, 1, world.addresses, TIMING
    )
    verdict = world.run()
    assert verdict.reason is Reason.LOST
    assert "expected check-0" in verdict.detail
    assert world.now < TIMING.gather


def test_progress_names_the_slowest_shard():
    world = World(GRAPH, 3, slice_states=4)
    half_way(world, lambda: setattr(world.shards["worker-1"], "work", lambda now: []))
    while world.now < 4:
        world.step()
    progress = world.director.progress()
    assert (progress.slowest, progress.shards, progress.states) == ("worker-1", 3, world.stored)
    assert progress.frontier == progress.slowest_frontier > 0
