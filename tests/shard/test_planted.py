"""Bugs planted in the shards, each aimed at a state that every path to a rare violation goes through.

Each test first shows that its aim was true: the search ran out of work without meeting the violation,
so a checker without accounts would have passed the wrong protocol.
"""

from functools import partial
from itertools import product

import pytest
from msgspec.structs import replace

from rbfoundry.check._native import ffi
from rbfoundry.check.store import Room, Store
from rbfoundry.core.verdict import Outcome, Reason
from rbfoundry.shard.holding import Holding
from rbfoundry.shard.messages import Assign, Batch, Poll, Report
from rbfoundry.shard.partition import Partition
from rbfoundry.shard.shard import Shard
from rbfoundry.shard.streams import Streams
from testbed.shard.simulator import World
from testbed.shard.spaces import RARE, key_of, map_of, split
from tests.shard.runs import Aim, assert_caught, assert_fails_with_a_trace, frontiers, waiting_for

pytestmark = pytest.mark.slow


@pytest.fixture(params=list(product(RARE, range(3), ["whole", "keyed"])), ids=str)
def aim(request):
    name, seed, key = request.param
    return Aim(RARE[name], seed, key_of(RARE[name]) if key == "keyed" else b"")


def strike_at_target(aim, strike, **planted):
    """A world in which `strike(world, address)` hits the worker that is about to expand the target."""
    struck = []
    world = aim.world(shard_class=waiting_for(aim, lambda: bool(struck)), **planted)
    world.when(lambda: aim.holder(world), lambda: struck.append(strike(world, aim.holder(world))))
    return world


@pytest.mark.parametrize("name", RARE)
def test_the_violation_is_deep_and_rare(name):
    found = map_of(RARE[name])
    depths = found.depths()
    assert len(found.violating) * 500 < len(depths)
    assert min(depths[state] for state in found.violating) >= 10
    assert depths[found.gates()[-1]] >= 5


def test_without_a_bug_it_is_found(aim):
    assert_fails_with_a_trace(aim.world())


def test_a_dropped_batch(aim):
    class Dropping(Holding):
        def take_batches(self, flush):
            return [batch for batch in super().take_batches(flush) if not aim.hits(batch[1])]

    assert_caught(aim.world(holding_class=Dropping))


def test_a_batch_that_the_network_drops_is_sent_again(aim):
    dropped = set()

    def drop_once(sender, address, message):
        if isinstance(message, Batch) and message.parcel and (sender, address, message.number) not in dropped:
            dropped.add((sender, address, message.number))
            return []
        return [message]

    assert_fails_with_a_trace(aim.world(intercept=drop_once))


def test_an_unflushed_buffer(aim):
    class Forgetful(Holding):
        """Once the target is in an outbox, that outbox is never flushed, nor seen to hold anything."""

        stuck = None

        def take_batches(self, flush):
            batches = super().take_batches(flush)
            self.stuck = self.stuck or next(
                (incarnation for incarnation, states in batches if aim.hits(states)), None
            )
            return [batch for batch in batches if batch[0] != self.stuck]

    assert_caught(aim.world(holding_class=Forgetful))


@pytest.mark.parametrize("counted_as_stored", [False, True])
def test_a_batch_counted_but_not_inserted(aim, counted_as_stored):
    class Skipping(Holding):
        def insert(self, batch):
            if not aim.hits(batch):
                return super().insert(batch)
            for label, state in aim.records(batch):
                partition = self.partitions[self.router.range_of(state)]
                elsewhere = Store(self.space, Room(1 << 24))
                elsewhere.native.range = int.from_bytes(label[:2], "little")
                elsewhere.native.received_from = partition.store.native.received_from
                elsewhere.native.counters = partition.store.native.counters
                elsewhere.insert(state)
                if counted_as_stored:
                    partition.store.native.counters = elsewhere.native.counters
            return None

    assert_caught(aim.world(holding_class=Skipping))


def test_an_initial_state_dropped_after_it_was_counted(aim):
    root = aim.map.gates()[0]
    assert root in aim.map.initial

    class Dropping(Holding):
        def seed(self, partition):
            partition.store.seed(self.router.sink)
            partition.store.insert(
                b"".join(s for s in split(self.router.sink.take(), len(root)) if s != root)
            )

    assert_caught(aim.world(holding_class=Dropping))


def test_a_placement_that_is_never_generated(aim):
    """Nothing is counted for it anywhere, so every range balances. Only the list of placements tells."""
    root = aim.map.gates()[0]

    class Overlooking(Holding):
        def seed(self, partition):
            if partition.index != self.router.range_of(root):
                super().seed(partition)

    verdict = aim.world(holding_class=Overlooking).run()
    assert verdict.reason is Reason.UNBALANCED
    assert "placements" in verdict.detail


SAVES = pytest.mark.parametrize("saves", [False, True], ids=["unsaved", "saved"])


def assert_caught_or_mended(world):
    """A checkpoint may hold what the planted bug loses. The violation must then be found."""
    if world.saves and world.run().outcome is Outcome.FAILED:
        assert_fails_with_a_trace(world)
    else:
        assert_caught(world)


@SAVES
@pytest.mark.parametrize("reset", ["nothing", "the lost ranges", "every counter"])
@pytest.mark.parametrize("change", ["lost", "moved"])
def test_a_recovery_that_resets_counters_instead_of_regenerating(aim, reset, change, saves):
    class Resetting(Holding):
        def assign(self, plan):
            super().assign(plan)
            moved = [index for index, tenure in enumerate(plan.tenures) if tenure]
            for partition in self.partitions.values() if moved else ():
                streams = partition.streams
                streams.grant = partial(grant_without_debt, streams)
                streams.go_back = lambda *_: None
                if reset == "the lost ranges":
                    streams.generated[moved] = streams.received[moved] = 0
                elif reset == "every counter":
                    streams.generated[:] = streams.received[:] = 0
                    partition.store.native.counters = ffi.new("Counters *")[0]

    strike = World.kill if change == "lost" else partial(move_the_target, aim)
    assert_caught_or_mended(strike_at_target(aim, strike, holding_class=Resetting, saves=saves))


def grant_without_debt(streams, targets, asked, border):
    streams.marks = dict.fromkeys(streams.marks, border)
    return Streams.grant(streams, targets, asked, border)


def move_the_target(aim, world, address):
    """The old owner learns of it at once, so it never expands the target."""
    shard = world.shards[address]
    heir = next(
        member.incarnation for member in shard.plan.members if member.incarnation != shard.incarnation
    )
    world.move({aim.partition_of(shard.holding).index: heir})
    world.hosts[address].receive(Assign(shard.check, shard.incarnation, world.director.plan), world.now)


def test_a_moved_range_that_held_the_way_to_the_violation(aim):
    assert_fails_with_a_trace(strike_at_target(aim, partial(move_the_target, aim)))


@SAVES
def test_a_border_that_is_not_remembered(aim, monkeypatch, saves):
    monkeypatch.setattr(Partition, "_add_to_border", lambda *_: None)
    assert_caught_or_mended(strike_at_target(aim, World.kill, saves=saves))


def test_a_successor_dropped_inside_its_range(aim):
    class Dropping(Store):
        def insert(self, batch):
            super().insert(b"".join(state for state in split(batch, aim.map.width) if state != aim.inner))

    class Leaking(Holding):
        def seed(self, partition):
            partition.store.__class__ = Dropping
            super().seed(partition)

        def insert(self, batch):
            super().insert(b"".join(label + s for label, s in aim.records(batch) if s != aim.inner))

    assert_caught(aim.world(holding_class=Leaking))


def test_a_batch_replaced_by_a_repeat_of_another(aim):
    class Repeating(Holding):
        """The stand-in has the same length and the same destination, state for state if it can."""

        def insert(self, batch):
            if aim.hits(batch):
                batch = b"".join(label + self.stand_in(state) for label, state in aim.records(batch))
            super().insert(batch)

        def stand_in(self, state):
            partitions = [self.partitions[self.router.range_of(state)], *self.partitions.values()]
            return next(
                (partition.store.states(0, 1) for partition in partitions if len(partition.store)),
                aim.map.initial[0],
            )

    assert_caught(aim.world(holding_class=Repeating))


def test_a_shard_that_restarts_empty_and_reports_idle(aim):
    def wipe(world, address):
        """The worst case: it keeps its name, its plan and its place in every link."""
        shard = world.shards[address]

        class Empty(Holding):
            def insert(self, batch):
                pass

        shard.holding = Empty(shard.incarnation, shard.holding.space, 1 << 24)
        shard.holding.assign(shard.plan)

    assert_caught(strike_at_target(aim, wipe))


@pytest.mark.parametrize("fault", [World.kill, World.restart, lambda world, at: world.pause(at, 3.0)])
def test_a_lost_shard_that_held_the_way_to_the_violation(aim, fault):
    world = strike_at_target(aim, fault)
    assert_fails_with_a_trace(world)
    assert world.director.progress().fenced == 1


def test_a_lost_frontier(aim):
    class Losing(Holding):
        def work(self):
            if aim.waits_in(self):
                for frontier in [
                    frontier for partition in self.partitions.values() for frontier in frontiers(partition)
                ]:
                    while frontier:
                        frontier.take(self.stored)
            return super().work()

    assert_caught(aim.world(holding_class=Losing))


def test_late_messages_from_an_old_epoch(aim):
    """A fenced shard's batches, and an "idle" in its name, arrive over and over after the recovery."""
    sent, fenced = [], []

    def haunt(sender, address, message):
        if not fenced:
            sent.append((sender, address, message))
        elif isinstance(message, Poll) and world.director.progress().fenced:
            for old_sender, old_address, old in sent[-200:]:
                if old_sender == fenced[0]:
                    late = replace(old, idle=True, number=1 << 40) if isinstance(old, Report) else old
                    world.post(old_address, late)
        return [message]

    def fence(world, address):
        fenced.append(address)
        world.kill(address)

    world = strike_at_target(aim, fence, intercept=haunt)
    assert_fails_with_a_trace(world)


@SAVES
def test_a_shard_that_takes_an_old_epochs_batch_in_place_of_a_new_one(aim, saves):
    class Confused(Shard):
        """It counts what the heirs send as a repeat of what the fenced shard sent."""

        def _take(self, sender, parcel):
            if not (self._fenced and aim.hits(parcel)):
                super()._take(sender, parcel)

        def work(self, now):
            return [] if not self._fenced and aim.waits_in(self.holding) else super().work(now)

    world = aim.world(shard_class=Confused, saves=saves)
    world.when(lambda: aim.holder(world), lambda: world.kill(aim.holder(world)))
    assert_caught_or_mended(world)


@pytest.mark.parametrize("where", ["on the way", "in the store"])
def test_a_flipped_bit(aim, where):
    """Every third bit in turn. A damaged state may still lead to a violation, which must then replay.

    The target is damaged once for each way to it. More would never end, if its damaged twin leads back to it.
    """
    ways = sum(successors.count(aim.target) for successors in aim.map.successors.values())
    reasons = set()
    for bit in range(aim.seed, 8 * aim.map.width, 3):
        damaged = (int.from_bytes(aim.target) ^ 1 << bit).to_bytes(aim.map.width)

        class Flipping(Holding):
            flips = 0

            def insert(self, batch, damaged=damaged):
                width = aim.map.width
                if where == "on the way":
                    records = aim.records(batch)
                    batch = b"".join(label + (damaged if s == aim.target else s) for label, s in records)
                store = getattr(self.partitions.get(self.router.range_of(aim.target)), "store", ())
                start = len(store)
                super().insert(batch)
                for position in range(start, len(store)):
                    if store.states(position, position + 1) == aim.target and self.flips < ways:
                        self.flips += 1
                        ffi.memmove(store.native.states.bytes + position * width, damaged, width)

        reasons.add(aim.world(holding_class=Flipping).run().reason)
    assert Reason.UNBALANCED in reasons
    assert Reason.EXHAUSTED not in reasons


def test_a_bit_flipped_inside_a_range(aim):
    """The same, for a state that need not travel: it is damaged in the frontier, however it got there."""
    aim.target, width, reasons = aim.inner, aim.map.width, set()
    for bit in range(aim.seed, 8 * width, 3):
        damaged = (int.from_bytes(aim.target) ^ 1 << bit).to_bytes(width)
        ways = [successors for successors in aim.map.successors.values() if aim.target in successors]

        class Flipping(Holding):
            def work(self, damaged=damaged, ways=ways):
                if ways and (partition := aim.partition_of(self)):
                    position = split(partition.store.states(0, len(partition.store)), width).index(aim.target)
                    ffi.memmove(partition.store.native.states.bytes + position * width, damaged, width)
                    ways.pop()
                return super().work()

        reasons.add(aim.world(holding_class=Flipping).run().reason)
    assert Reason.UNBALANCED in reasons
    assert Reason.EXHAUSTED not in reasons
