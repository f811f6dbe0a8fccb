"""What makes a check fast or small: keys, relays, moves and packing. None of them may change a tally."""

import math
import tracemalloc
from collections import Counter

import pytest
import zstandard

from rbfoundry.core.verdict import Reason
from rbfoundry.shard import balance
from rbfoundry.shard.holding import Holding
from rbfoundry.shard.job import open_space
from rbfoundry.shard.messages import Batch, Bundle
from rbfoundry.shard.plan import WHOLE_STATE, Split
from rbfoundry.shard.relay import corner
from rbfoundry.shard.shard import Shard
from testbed.known import source
from testbed.shard.simulator import TIMING, Relaying, World
from testbed.shard.spaces import GRAPH, TREE, job_of, key_of, split_for
from testbed.shard.storm import keyed_storm, storm
from tests.shard.runs import alone, assert_like_one_process, half_way

LARGER = job_of(source("bracha"), 10, "byzantine:2", "order")


def keyed_world(workers=4, **options):
    key = key_of(LARGER, regions=64 * workers)
    return World(LARGER, workers, slice_states=128, key=key, **options)


def holdings(world):
    return [shard.holding for shard in world.shards.values()]


class Counting(Holding):
    expansions = 0

    def work(self):
        done = super().work()
        self.expansions += done
        return done


def test_a_key_keeps_most_steps_at_home_and_finished_ranges_are_packed():
    world = keyed_world()
    verdict = assert_like_one_process(world)
    assert sum(holding.border for holding in holdings(world)) < verdict.states / 50
    assert max(account.stored.states for account in verdict.accounts.ranges) < verdict.states / 16
    assert sum(holding.room.used for holding in holdings(world)) < 8 * verdict.states


def test_a_small_space_gets_no_key():
    assert split_for(TREE, 32) == Split()


def test_only_a_large_space_with_good_regions_gets_more_ranges():
    tree, graph = (job_of(source("bracha"), 17, "byzantine:2", stage) for stage in ("order", "placements"))
    assert [split_for(job, 8).ranges_per_shard for job in (LARGER, tree, graph)] == [16, 64, 16]


def test_a_slow_shard_hands_its_ranges_to_the_others():
    class Slow(Shard):
        turns = 0

        def work(self, now):
            self.turns += 1
            return super().work(now) if self is not world.shards["worker-0"] or self.turns % 5 == 0 else []

    even, world = keyed_world(), keyed_world(shard_class=Slow)
    assert assert_like_one_process(world).accounts == even.run().accounts
    assert world.now < 1.5 * even.now, "a fixed split would take five times as long, and the best 1.25"


@pytest.mark.parametrize("workers", [2, 4])
def test_an_even_check_fits_the_same_memory_however_slow_one_shard_is(workers):
    class Slow(Shard):
        def work(self, now):
            rests = self is world.shards["worker-0"] and world.random.random() < 0.98
            return [] if rests else super().work(now)

    key = key_of(LARGER, regions=320 * workers)
    world = World(
        LARGER, workers, slice_states=1024, key=key, max_bytes=1_100_000, shard_class=Slow, even=True
    )
    assert_like_one_process(world)
    assert not any(world.director.plan.tenures)


@pytest.mark.parametrize("job", [TREE, GRAPH], ids=["tree", "graph"])
@pytest.mark.parametrize("weather", [storm, keyed_storm])
@pytest.mark.parametrize("seed", range(8))
def test_shards_that_keep_in_step_end_under_faults(job, weather, seed):
    world = weather(job, seed)
    world.kill(world.director_address)
    world.even = True
    world.start_director()
    assert_like_one_process(world)


def test_a_late_loss_costs_little_more_than_the_lost_share():
    world = keyed_world(10, holding_class=Counting)
    calm = keyed_world(10).run()
    world.when(lambda: world.stored > 0.9 * calm.states, lambda: world.kill("worker-3"))
    assert world.run().accounts == calm.accounts
    assert sum(holding.expansions for holding in holdings(world)) < 1.25 * calm.states


def test_a_lopsided_key_is_given_up(monkeypatch):
    monkeypatch.setattr(balance, "LOPSIDED_STATES", 200)
    world = World(GRAPH, 4, slice_states=4, key=bytes(open_space(GRAPH).width))
    verdict = assert_like_one_process(world)
    assert world.director.plan.key == WHOLE_STATE
    assert all(account.stored.states for account in verdict.accounts.ranges)


def packed_partition():
    """A finished check, one of its packed partitions, and a batch with a state from inside that partition."""
    world = keyed_world(1)
    world.run()
    (holding,) = holdings(world)
    partition = next(partition for partition in holding.partitions.values() if partition.packed)
    return holding, partition, bytes(4) + zstandard.decompress(partition.packed[-1])[-holding.space.width :]


def test_a_packed_state_is_still_a_duplicate():
    holding, partition, batch = packed_partition()
    before, used = (
        partition.store.counters,
        holding.room.used - sum(map(len, partition.packed)) - partition.store.bytes_used,
    )
    holding.insert(batch)
    assert (partition.store.counters.stored, partition.store.counters.duplicates.states) == (before.stored, 1)
    assert (len(partition.store), partition.waiting) == (before.stored.states, 0)
    assert holding.room.used == used + partition.store.bytes_used


def test_a_packed_range_takes_no_more_memory_than_it_is_charged():
    _, partition, _ = packed_partition()
    partition.unpack()
    tracemalloc.start()
    try:
        partition.pack()
        kept = tracemalloc.get_traced_memory()[0]
    finally:
        tracemalloc.stop()
    assert kept < 1.5 * sum(map(len, partition.packed))


def test_damage_to_a_packed_range_is_noticed():
    holding, partition, batch = packed_partition()
    states = bytearray(zstandard.decompress(partition.packed[-1]))
    states[-1] ^= 1
    partition.packed[-1] = zstandard.compress(states)
    with pytest.raises(ValueError, match=f"range {partition.index} unpacked to"):
        holding.insert(batch)


def test_a_keyed_check_that_runs_out_of_memory_is_inconclusive():
    verdict = keyed_world(max_bytes=200_000).run()
    assert verdict.reason is Reason.MEMORY_LIMIT
    assert "range" in verdict.detail


@pytest.mark.parametrize("workers", [1, 2, 3])
def test_a_check_that_fits_one_shard_fits_several(workers):
    key = key_of(LARGER, regions=320 * workers)
    assert_like_one_process(World(LARGER, workers, slice_states=1024, key=key, max_bytes=1_700_000))


def test_a_range_that_keeps_changing_hands_is_inconclusive():
    world = World(GRAPH, 2, slice_states=1)
    half_way(world, lambda: [world.move({5: world.director.plan.members[0].incarnation}) for _ in range(251)])
    verdict = world.run()
    assert (verdict.reason, verdict.detail) == (Reason.LOST, "range 5 changed hands more than 250 times")


@pytest.mark.parametrize("members", [2, 3, 16, 17, 200, 211])
def test_the_grid_joins_every_pair_through_few_neighbours(members):
    columns = math.ceil(math.sqrt(members))
    for sender in range(members):
        for receiver in set(range(members)) - {sender}:
            turn = corner(sender, receiver, members)
            assert turn != sender and 0 <= turn < members
            for one, other in ((sender, turn), (turn, receiver)):
                assert one // columns == other // columns or one % columns == other % columns


def test_many_shards_talk_to_few():
    world, peers = World(GRAPH, 36), set()

    def note(sender, address, message):
        peers.update([(sender, address)] if isinstance(message, Batch | Bundle) else [])
        return [message]

    world.intercept = note
    assert_like_one_process(world)
    assert max(Counter(sender for sender, _ in peers).values()) <= 12


def test_links_go_round_relays_that_lose_everything():
    world = World(GRAPH, 9, key=key_of(GRAPH), shard_class=Relaying)
    world.intercept = lambda _, __, message: [] if isinstance(message, Bundle) else [message]
    assert_like_one_process(world)
    assert world.director.progress().fenced == 0


def test_a_loss_that_alone_holds_the_check_up_is_fenced_early():
    world, times = keyed_world(), []

    def note(action=lambda: None):
        return lambda: (times.append(world.now), action())

    def others_are_done():
        busy = {address for address, shard in world.shards.items() if shard.holding.has_work}
        return world.stored > 0.99 * alone(LARGER).states and busy <= {"worker-3"}

    world.when(others_are_done, note(lambda: world.kill("worker-3")))
    world.when(lambda: world.director.progress().fenced, note())
    assert_like_one_process(world)
    assert times[1] - times[0] < TIMING.silence / 2
