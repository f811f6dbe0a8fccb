"""A shard's slices are short whatever its states are like, and its states outlast its director."""

import pytest

from rbfoundry.check.space import Space
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Outcome, Reason
from rbfoundry.language.parse import parse
from rbfoundry.shard import holding, shard
from rbfoundry.shard.director import Director
from rbfoundry.shard.messages import Timing
from rbfoundry.shard.plan import Epoch, Member, Split, first_plan
from testbed.known import source
from testbed.shard.simulator import TIMING, World
from testbed.shard.spaces import GRAPH, RARE, TREE
from testbed.shard.storm import keyed_storm, storm
from tests.shard.runs import alone, assert_like_one_process, half_way, run_until


def lone_shard(n, fault, reduce, max_bytes):
    model = Model.parse(n, fault)
    space = Space(parse(source("bracha"), model), model, reduce)
    one = shard.Shard.within(max_bytes, "check", 1, space, Timing())
    one.follow(first_plan(Epoch(1), [Member(1, "here")], Split()), 0)
    return one.holding


def work(held):
    """The states of one slice, and the bytes of their successors."""
    done, made = held.work(), held.unsent_bytes
    for _, batch in held.take_batches(flush=[1]):
        held.take(1, batch)
    return done, made


def test_a_slice_ends_when_its_time_is_up(monkeypatch):
    monkeypatch.setattr(shard, "SLICE_SECONDS", -1, raising=False)
    held = lone_shard(10, "byzantine:2", Reduction.ORDER, 1 << 30)
    assert max(work(held)[0] for _ in range(200)) <= 16 * len(held.partitions)
    assert held.frontier > 16 * len(held.partitions)


def test_a_slice_makes_few_successors_however_many_a_state_has(monkeypatch):
    monkeypatch.setattr(shard, "SLICE_SECONDS", None, raising=False)
    held = lone_shard(32, "byzantine:10", Reduction.PLACEMENTS, 32 << 20)
    assert 1 << 20 < max(work(held)[1] for _ in range(3)) < 5 << 20


@pytest.mark.parametrize("job", [TREE, GRAPH, *RARE.values()], ids=["tree", "graph", *RARE])
@pytest.mark.parametrize("weather", [storm, keyed_storm])
@pytest.mark.parametrize("seed", range(8))
def test_slices_that_pause_and_seeds_that_wait_change_no_tally(job, weather, seed, monkeypatch):
    monkeypatch.setattr(holding, "SEEDING_BYTES", 0)
    world = weather(job, seed)
    world.slice_bytes = 60 + 50 * seed
    if job in RARE.values():
        assert world.run().outcome is Outcome.FAILED
    else:
        assert_like_one_process(world)


@pytest.mark.parametrize("job", [TREE, GRAPH], ids=["tree", "graph"])
def test_ranges_that_move_while_a_slice_is_half_repaid_get_each_successor_once(job):
    world = World(job, 3)

    def move(index):
        for one in world.shards.values():
            one.holding._slice_bytes = 1
        world.move({index: world.director.plan.members[index % 3].incarnation})

    half_way(world, lambda: [world.after(0.05 * index, lambda at=index: move(at)) for index in range(8)])
    assert_like_one_process(world)


def test_a_director_that_hears_nobody_leaves_the_shards_to_the_next():
    world = World(GRAPH, 3, slice_states=4)
    half_way(world, lambda: world.cut(world.addresses, [world.director_address], 1e9))
    assert world.run().reason is Reason.LOST
    before = world.shards
    world.start_director()
    assert_like_one_process(world)
    assert len(before) == 3 and world.shards == before


def test_a_check_ends_though_two_links_between_workers_stay_broken():
    world = World(GRAPH, 5, slice_states=4)
    a, b, c, d, _ = world.addresses
    half_way(world, lambda: (world.cut([a], [b], 1e9), world.cut([c], [d], 1e9)))
    assert_like_one_process(world)
    assert world.director.progress().fenced == 2


def test_a_director_that_reaches_only_its_own_shard_ends_the_check_with_that():
    world = World(GRAPH, 4, slice_states=4)
    own, *others = world.addresses
    near = [own, world.director_address]
    half_way(world, lambda: (world.cut(near, others, 1e9), world.cut(others, near, 1e9)))
    assert_like_one_process(world)
    assert world.director.progress().fenced == 3


def test_a_worker_that_was_kept_out_for_a_broken_link_comes_in_when_the_other_end_dies():
    world = World(GRAPH, 2, slice_states=1)
    half_way(world, lambda: world.cut(world.addresses, world.addresses, 1e9))
    world.when(
        lambda: world.director.progress().fenced, lambda: world.kill(world.director.plan.members[0].address)
    )
    assert_like_one_process(world)


def test_another_check_does_not_take_the_shards_between_two_directors():
    world, before = World(GRAPH, 3, slice_states=4), {}

    def lose_director():
        before.update(world.shards)
        world.kill(world.director_address)
        world.directors["other"] = Director(TREE, "other", 1, world.addresses, TIMING)
        world.after(1.5 * TIMING.silence, world.start_director)

    half_way(world, lose_director)
    assert_like_one_process(world)
    assert world.shards == before


@pytest.mark.parametrize(("seconds", "left"), [(TIMING.silence / 2, 3), (1e9, 2)])
def test_a_worker_that_stays_out_of_the_reservation_is_let_go(seconds, left):
    world = World(GRAPH, 3, slice_states=1)
    run_until(world, 0.2)
    world.director.workers = world.addresses[:2]
    world.after(seconds, lambda: setattr(world.director, "workers", world.addresses))
    assert_like_one_process(world)
    assert len(world.shards) == world.director.progress().shards == left


@pytest.mark.parametrize("seconds", [TIMING.gather / 2, 2 * TIMING.gather])
def test_a_check_whose_reservation_is_empty_at_first_waits_and_then_uses_every_host(seconds):
    world = World(GRAPH, 3, slice_states=4)
    world.director.workers = []
    world.after(seconds, lambda: setattr(world.director, "workers", world.addresses))
    assert_like_one_process(world)
    assert len(set(world.director.plan.owner_incarnations())) == len(world.director.progress().stayed) == 3


def test_a_check_that_is_never_lent_a_host_stops_and_says_so():
    world = World(GRAPH, 3)
    world.director.workers = []
    verdict = world.run()
    assert verdict.reason is Reason.LOST and "no worker has held a shard" in verdict.detail


def test_a_check_that_loses_all_its_workers_and_disks_begins_again_and_ends_as_a_calm_one():
    world, calm = World(GRAPH, 3, slice_states=1), alone(GRAPH)
    while world.stored < calm.states // 2:
        world.step()
    for address in world.addresses:
        world.replace(address)
    assert not world.stored
    assert_like_one_process(world)


def test_a_check_keeps_its_progress_when_all_its_workers_restart():
    world = World(GRAPH, 3, slice_states=1)
    while world.stored < alone(GRAPH).states // 2:
        world.step()
    before = world.stored
    for address in world.addresses:
        world.restart(address)
    while not world.stored or any(one.holding.is_starting for one in world.shards.values()):
        world.step()
    assert world.stored > before // 2
