"""What a liar can gain by the large payloads and the streams that it sends or serves."""

import tracemalloc

import pytest
from msgspec.structs import replace

from rbfoundry.controller.config import MAX_PAYLOAD
from rbfoundry.controller.machine.store import PART
from rbfoundry.controller.machine.wire import GENERATIONS, TAG, Chunk, Value, Want, encode, read_frame
from testbed.controller.world import World
from testbed.known import source
from tests.controller.test_catching_up import group as honest_group
from tests.controller.test_catching_up import numbers, own_state, repeat, send, tamper
from tests.controller.test_scenarios import A, B, C, Liar, payloads, stream


class Server(Liar):
    """The liar d. `on_want(peer, want)` answers for it."""

    def on_frame(self, peer, frame):
        super().on_frame(peer, frame)
        for section in read_frame(frame):
            if isinstance(section, Want) and section.request:
                self.on_want(peer, section)

    def offer(self, peers, generation, slot, value):
        self.vote(peers, stream("d", generation), slot, A, encode(value))

    def serve(self, peer, want, data):
        for start in range(0, len(data), 16_000):
            self.say(peer, Chunk(want.request, data[start : start + 16_000]))


def group():
    world = World(0, source("bracha"), "byzantine:1", "abcd", parties={"d": Server}).start()
    assert world.settle()
    return world, world["d"]


def value(number, payload):
    return Value.of(TAG.pack(number, b"liarlife", 0), number, payload)


def test_a_payload_that_loses_to_its_own_digest_is_deleted():
    world, liar = group()
    large = value(1, data := bytes(50_000))

    def on_want(peer, want):
        liar.offer(peer, 0, 0, value(2, large.body))
        liar.serve(peer, want, data)

    liar.on_want = on_want
    liar.offer("abc", 0, 0, large)
    world.run(2)
    for node in world.nodes:
        assert payloads(node) == [large.body]
        assert not node.disk.scan(PART)


def test_payloads_are_not_fetched_for_values_that_have_lost_their_slot():
    world, liar = group()
    values = [value(number, bytes([number]) * 1000) for number in range(4)]
    wanted = []

    def on_want(peer, want):
        wanted.append(want)
        liar.serve(peer, want, bytes([[each.body for each in values].index(want.digest)]) * 1000)

    liar.on_want = on_want
    for each in values:
        liar.offer("a", 0, 0, each)
    world.run(2)
    assert len(wanted) == 1


def test_a_stalled_transfer_holds_no_memory_once_it_has_ended():
    world, liar = group()
    served = set()

    def offer(slot):
        liar.offer("a", 0, slot, replace(value(slot, b"%d" % slot * 600), size=MAX_PAYLOAD))

    def on_want(peer, want):
        liar.serve(peer, want, b"" if want.digest in served else bytes(MAX_PAYLOAD - 1))
        served.add(want.digest)
        if want.slot > 17:
            offer(want.slot - 17)

    liar.on_want = on_want
    tracemalloc.start()
    offer(127)
    world.run(40)
    held = tracemalloc.get_traced_memory()[0]
    tracemalloc.stop()
    assert len(served) > 5
    assert held < 2 * MAX_PAYLOAD


def test_a_liars_files_come_no_faster_for_being_in_many_streams_and_each_stream_has_its_turn():
    world, liar = group()
    data = bytes(256 << 10)
    liar.on_want = lambda peer, want: liar.serve(peer, want, data)
    for generation in range(GENERATIONS):
        for slot in range(16):
            liar.offer("abc", generation, slot, value(generation * 16 + slot, data))
    world.run(1.5)
    assert 8 << 20 < sum(map(len, payloads(world["a"]))) < 20 << 20
    assert all(each.taken for each in world["a"].machine.streams)
    assert world.until(lambda: all(len(node.events) == 16 * GENERATIONS for node in world.nodes), 10)


def test_a_source_that_answers_just_before_it_would_stall_is_not_asked_for_long():
    world = honest_group("bracha", "byzantine:2", "abcdefg")
    world["g"].stop()
    send(world, "a", range(200), 600)

    def dawdle(sender, receiver, section):
        if sender == "a" and isinstance(section, Chunk):
            world.at(world.now + 2.8, World.send, world, sender, receiver, encode([section]))
            return []
        return [section]

    tamper(world, dawdle)
    world["g"].start()
    world.run(8)
    assert numbers(world["g"]) == list(range(200))


def test_a_stream_that_waits_for_ever_and_grows_keeps_nobody_recovering():
    world, liar = group()
    liar.offer("abc", 0, 0, replace(value(0, b"first"), after=((stream("d", 7), 1),)))
    slots = iter(range(1, 1000))
    repeat(world, 2, lambda: liar.offer("abc", 0, slot := next(slots), value(slot, b"more")))
    world.run(1)
    world["a"].stop()
    world["a"].start()
    assert world.until(lambda: own_state(world["a"]) == "up", 10)


@pytest.mark.parametrize("count", [15, 40])
def test_nor_is_a_member_behind_that_has_no_room_for_the_payloads_there(count):
    """d serves them only to a and b, each of which gets a smaller quota at c than the origin does."""
    world, liar = group()
    data = bytes(200_000)
    world.delay = lambda sender, receiver, frame: 0.02 if {sender, receiver} == {"b", "c"} else 0.001
    liar.on_want = lambda peer, want: liar.serve(peer, want, b"" if peer == "c" else data)
    first = replace(value(0, b"first"), after=((stream("d", 7), 1),))
    for slot in range(count):
        for kind in A, B, C:
            liar.vote("abc", stream("d"), slot, kind, encode(value(slot, data) if slot else first))
    world.run(30)
    assert world["a"].machine.streams.by_id[stream("d")].taken == count
    assert [(own_state(node), node.machine.health().warnings) for node in world.nodes] == [("up", [])] * 3
    liar.offer("abc", 7, 0, value(100, b"awaited"))
    world.run(10)
    assert [len(payloads(node)) for node in world.nodes] == [count + 1] * 3


def test_a_source_that_has_been_quick_is_not_left_for_one_that_has_not_been_tried():
    world = honest_group("bracha", "byzantine:1", "abcd")
    world["d"].stop()
    send(world, "b", range(100), 600)
    tamper(
        world, lambda sender, _, section: [] if sender != "b" and isinstance(section, Chunk) else [section]
    )
    world["d"].start()
    world.run(1)
    assert numbers(world["d"]) == list(range(100))


def test_nor_for_a_silent_one_whose_stall_has_faded():
    world = honest_group("bracha", "byzantine:1", "abcd")
    tamper(
        world, lambda sender, _, section: [] if sender == "a" and isinstance(section, Chunk) else [section]
    )
    for first in range(0, 300, 100):
        world.isolate("d")
        send(world, "b", range(first, first + 100), 600)
        world.partition([])
        world.run(1.5)
        assert numbers(world["d"]) == list(range(first + 100))
        world.run(200)


def test_a_source_that_was_left_for_a_quick_one_is_asked_again_before_any_is_given_up():
    """Only a can serve the later payloads, and it takes a second."""
    world = honest_group("bracha", "byzantine:1", "abcd")
    world["d"].stop()
    send(world, "b", range(20), 600)

    def alter(sender, receiver, section):
        if sender == "d" and isinstance(section, Want) and section.request and section.slot >= 10:
            if receiver != "a":
                World.send(world, receiver, "d", encode([Chunk(section.request, b"")]))
                return []
        elif sender == "a" and isinstance(section, Chunk):
            world.at(world.now + 1, World.send, world, sender, receiver, encode([section]))
            return []
        return [section]

    def has_given_up():
        each = world["d"].machine.streams.by_id.get(stream("b"))
        return each and any(one.unobtainable for slot in range(20) for one in each.candidates(slot))

    tamper(world, alter)
    world["d"].start()
    assert not world.until(has_given_up, 10, step=0.01)
    assert numbers(world["d"]) == list(range(20))
