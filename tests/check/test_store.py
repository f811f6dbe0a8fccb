import random

import pytest

from rbfoundry.check import check
from rbfoundry.check._native import lib
from rbfoundry.check.conclude import conclude
from rbfoundry.check.space import Space
from rbfoundry.check.store import NO_MEMORY, Room, Sink, Store, StoreFullError
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Reason
from rbfoundry.language.parse import parse
from rbfoundry.shard.counters import add_up
from rbfoundry.shard.holding import Holding
from rbfoundry.shard.plan import Epoch, Member, Plan
from testbed.known import source


def space_of(name="bracha", n=7, fault="byzantine:2", reduce=Reduction.ORDER):
    model = Model.parse(n, fault)
    return Space(parse(source(name), model), model, reduce)


def plan_of(ranges, shards, key=b""):
    members = tuple(Member(incarnation, "") for incarnation in range(shards))
    return Plan(Epoch(), members, tuple(index % shards for index in range(ranges)), bytes(ranges), key)


def search_by_ranges(space, ranges, stores, rng, key=b""):
    """A sharded search without the network, in a random order. Returns its accounts or a violating state."""
    plan, incarnations = plan_of(ranges, stores, key), range(stores)
    shards = [
        Holding(incarnation, space, 1 << 30, slice_states=rng.randrange(1, 500))
        for incarnation in incarnations
    ]
    for shard in shards:
        shard.assign(plan)
    while busy := [shard for shard in shards if shard.has_work or shard.unsent_bytes]:
        shard = rng.choice(busy)
        shard.work()
        if shard.violation:
            return shard.violation
        for incarnation, batch in shard.take_batches(flush=rng.sample(incarnations, rng.randint(0, stores))):
            shards[incarnation].take(shards.index(shard), batch)
    return add_up(
        plan, {incarnation: shards[incarnation].counters() for incarnation in incarnations}, space.reduce
    )


@pytest.mark.parametrize("reduce", list(Reduction)[1:])
@pytest.mark.parametrize(("ranges", "stores"), [(1, 1), (7, 3), (64, 32)])
@pytest.mark.parametrize("keyed", [False, True])
def test_the_count_depends_on_neither_order_nor_ranges(reduce, ranges, stores, keyed):
    space = space_of(n=5, fault="byzantine:1", reduce=reduce)
    rng = random.Random(ranges)
    ending = search_by_ranges(space, ranges, stores, rng, rng.randbytes(space.width * keyed))
    verdict = conclude(space.protocol, space.model, reduce, ending)
    assert verdict.outcome == "verified"
    assert verdict.states == check(space.protocol, space.model, reduce=reduce).states


def test_a_violating_state_alone_gives_a_trace():
    space = space_of("wrong-one-witness")
    state = search_by_ranges(space, 8, 4, random.Random(0))
    verdict = conclude(space.protocol, space.model, space.reduce, state)
    assert verdict.outcome == "failed" and verdict.flaw(space.protocol) is None


def test_the_set_is_exact_while_it_grows():
    """Among 400,000 states some 18 pairs share the 32 bits of hash that the index keeps."""
    space, rng, count = space_of(), random.Random(1), 400_000
    states = rng.randbytes(space.width * count)
    store = Store(space, Room(1 << 30))
    store.insert(states)
    assert (len(store), store.counters.duplicates.states) == (count, 0)
    store.insert(states)
    counters = store.counters
    assert (counters.received.states, counters.stored.states) == (2 * count, count)
    assert counters.stored == counters.duplicates
    assert store.states(0, count) == states
    assert store.bytes_used <= (space.width + 11) * count


def test_every_bit_of_a_state_is_in_its_checksum():
    space = space_of(n=16)
    checksums = set()
    for bit in range(8 * space.width):
        store = Store(space, Room(1 << 20))
        store.insert((1 << bit).to_bytes(space.width, "little"))
        checksums.add(store.counters.received.checksum)
    assert len(checksums) == 8 * space.width


@pytest.mark.parametrize(
    ("limits", "reason"), [((50_000, None), Reason.MEMORY_LIMIT), ((1 << 30, 1000), Reason.STATE_LIMIT)]
)
def test_a_full_store_says_so(limits, reason):
    space = space_of()
    store = Store(space, Room(limits[0]), limits[1])
    with pytest.raises(StoreFullError) as raised:
        store.insert(random.Random(2).randbytes(space.width * 10_000))
    assert raised.value.reason is reason
    assert 1000 <= len(store) < 10_000 and store.bytes_used <= limits[0]


def test_a_full_sink_is_a_limit_and_no_lack_of_memory():
    store, sink = Store(space_of(), Room(1 << 30)), Sink(capacity=1)
    store.seed(sink)
    for call in sink.take, lambda: store.raise_if_full(sink.native.status):
        with pytest.raises(StoreFullError, match="all the successors"):
            call()


@pytest.mark.parametrize("room", range(0, 9000, 397))
def test_a_store_tells_its_limit_from_a_failed_allocation(room):
    space = space_of()
    store = Store(space, Room(room))
    with pytest.raises(StoreFullError, match="no room for more"):
        store.insert(random.Random(2).randbytes(space.width * 10_000))
    store.room.charge(-1 << 20)
    with pytest.raises(StoreFullError, match=NO_MEMORY):
        store.raise_if_full(lib.NO_MEMORY)


@pytest.mark.parametrize("reduce", list(Reduction))
def test_damaged_states_never_crash_the_kernel_or_give_a_false_failure(reduce):
    space, rng = space_of(n=4, fault="byzantine:1", reduce=reduce), random.Random(3)
    store = Store(space, Room(1 << 30))
    store.insert(rng.randbytes(space.width * 1000))
    for position in range(len(store)):
        store.expand(position, position + 1, Sink())
        verdict = conclude(space.protocol, space.model, reduce, store.states(position, position + 1))
        assert verdict.reason is Reason.ERROR


def test_buffers_of_the_wrong_size_are_refused():
    space = space_of()
    store, shard = Store(space, Room(1 << 20)), Holding(0, space, 1 << 20)
    with pytest.raises(ValueError, match="a batch of"):
        store.insert(bytes(space.width + 1))
    with pytest.raises(ValueError, match="a key of 3 bytes"):
        shard.assign(plan_of(2, 1, b"abc"))
    shard.assign(plan_of(2, 1))
    with pytest.raises(ValueError, match="labelled states"):
        shard.insert(bytes(space.width))
    with pytest.raises(ValueError, match="not a member"):
        Plan(Epoch(), (Member(0, ""),), (0, 1), bytes(2), b"")
    with pytest.raises(ValueError, match="1 tenures for 2 ranges"):
        Plan(Epoch(), (Member(0, ""),), (0, 0), bytes(1), b"")
    with pytest.raises(IndexError):
        store.states(0, 1)


def test_a_label_that_names_no_range_is_ignored():
    space = space_of()
    shard = Holding(0, space, 1 << 20)
    shard.assign(plan_of(2, 1))
    before = shard.counters()
    shard.insert(b"\xff\xff\0\0" + bytes(range(space.width)))
    assert shard.counters() == before
