"""What one peer, or the leftovers of one stream, may cost the others."""

from hashlib import sha256

import pytest

from rbfoundry.controller.config import Limits
from rbfoundry.controller.machine.wire import TAG, Chunk, Value, Want, encode, read_frame
from testbed.controller.world import World
from testbed.known import source
from tests.controller.test_scenarios import TWO_MBIT, A, B, C, Liar, group, payloads, stream, value


def test_payloads_that_an_origin_left_undecided_do_not_slow_its_next_stream():
    world = group(source("bracha"), "byzantine:1", "b", "abcd", payload_bytes=64_000)
    world.partition(["ac"])
    world["a"].broadcast(bytes(70_000))
    world.run(1)
    world["a"].crash()
    world["a"].put_disk_back()
    world.add_epoch(source("bracha"), "byzantine:1", "abcd")
    for name in "acd":
        world[name].move()
    world.partition([])
    world["a"].start()
    world.run(10)
    for number in range(8):
        world["a"].broadcast(bytes([number]) * 600)
    assert world.until(lambda: len(payloads(world["c"])) == 8, 0.2)


def test_an_origin_that_trickles_a_payload_does_not_keep_it_from_a_member_whose_vote_is_needed():
    file = bytes(1 << 20)

    class Trickler(Liar):
        def on_frame(self, peer, frame):
            super().on_frame(peer, frame)
            for want in (each for each in read_frame(frame) if isinstance(each, Want) and each.request):
                size, pause = (1100, 1) if peer == "d" else (8000, 0)
                for number, start in enumerate(range(want.start, len(file), size)):
                    chunk = Chunk(want.request, file[start : start + size])
                    world.at(world.now + number * pause, self.say, peer, chunk)

    world = World(0, source("bracha"), "byzantine:1", "abcd", parties={"a": Trickler}).start()
    assert world.settle()
    raw = encode(Value.of(TAG.pack(1, b"liarlife", 0), 1, file))
    for told, kind in ("bcd", A), ("bc", B), ("b", C):
        world["a"].vote(told, stream("a"), 0, kind, raw)
    assert world.until(lambda: payloads(world["b"]), 1)
    assert world.until(lambda: payloads(world["c"]) == payloads(world["d"]) == [file], 40)


def test_a_file_goes_on_as_soon_as_its_connection_is_back():
    world = group(source("bracha"), "byzantine:1", names="abcd")
    world.uplinks = {"a": 100 * TWO_MBIT}
    world["a"].broadcast(bytes(1 << 20))
    world.run(0.02)
    world.isolate("a")
    world.run(0.1)
    world.partition([])
    assert world.until(lambda: payloads(world["b"]), 0.5)


@pytest.mark.parametrize("lies", [True, False])
def test_a_distant_peer_cannot_keep_a_long_queue_on_an_uplink_that_all_connections_share(lies):
    """d fetches a file from a. If it lies, its path shrinks as the queue grows, so its pings show none."""
    world = World(0, source("bracha"), "byzantine:2", "abcdefg").start()
    world["a"].broadcast(file := bytes(1 << 20))
    assert world.settle()
    free_at, queues, waits = world.now, [], []

    def delay(sender, receiver, frame):
        nonlocal free_at
        if sender == "a":
            free_at = max(free_at, world.now) + len(frame) / TWO_MBIT
            if receiver == "d":
                waits.append((free_at, free_at - world.now))
            return free_at - world.now + 0.001
        if (sender, receiver) == ("d", "a"):
            waited = max([(0, 0), *(each for each in waits if each[0] <= world.now)])[1]
            return max(0.12 - lies * waited, 0.001)
        return 0.001

    world.delay = delay
    world.reset("a", "d")
    world.run(1)
    world.send("d", "a", encode([Want(1, stream("a"), 0, sha256(file).digest())]))
    world.run(2)
    before = world.bytes_sent["a", "d"]
    for _ in range(150):
        world.run(0.01)
        queues.append(free_at - world.now)
    assert max(queues) < 0.15
    assert sorted(queues)[len(queues) // 2] < 0.05
    assert world.bytes_sent["a", "d"] - before > 0.6 * 1.5 * TWO_MBIT


def test_a_member_that_had_no_room_for_votes_does_not_wait_for_them_once_their_slots_are_stable():
    world = World(0, source("bracha"), "byzantine:1", "abcd")
    world["d"].limits = Limits(slots=32, vote_bytes=1)
    world.delay = lambda sender, receiver, frame: 0.02 if sender == "d" else 0.001
    assert world.start().settle()
    world.run(0.5)
    for number in range(8):
        world["a"].broadcast(b"%d" % number)
    assert world.until(lambda: len(payloads(world["d"])) == 8, 0.2, step=0.01)


def test_two_members_that_lack_what_the_rest_have_pruned_do_not_wait_for_each_other():
    world = group(source("bracha"), "byzantine:2", history_bytes=3000)
    world.partition((one, other) for one in "ab" for other in "cdefg")
    for number in range(20):
        world["c"].broadcast(b"%d" % number)
    world.run(2)
    world.partition([])
    assert world.until(lambda: payloads(world["a"])[-1:] == payloads(world["b"])[-1:] == [b"19"], 0.8)


def test_a_removed_member_stays_connected_for_a_while_if_its_vote_may_yet_be_needed():
    """The liar b makes a alone deliver. c needs the vote of d, which is removed and has a slow disk."""
    world = group(source("bracha"), "byzantine:1", "b", "abcd", overlap_seconds=30)
    world.sync_seconds = lambda name: 12 if name == "d" else 0.001
    for told, kind in ("ac", A), ("ac", B), ("a", C):
        world["b"].vote(told, stream("b"), 0, kind, value(1, b"alarm"))
    world.run(0.1)
    assert (payloads(world["a"]), payloads(world["c"])) == ([b"alarm"], [])
    world.add_epoch(source("bracha"), "byzantine:1", "abce")
    world["e"].start(first_start=True)
    for name in "ac":
        world[name].move()
    world.run(60)
    assert payloads(world["c"]) == payloads(world["e"]) == [b"alarm"]
    assert not world.connected("a", "d")
