"""What one peer, or the leftovers of one stream, may cost the others, and what health says of it."""

from hashlib import sha256

import pytest

from rbfoundry.controller.config import Limits
from rbfoundry.controller.events import Delivery
from rbfoundry.controller.machine.wire import ORDINARY, StreamName, Want, encode
from testbed.controller.scenario import simulate
from testbed.controller.world import World
from testbed.known import source

UPLINK = 250_000  # bytes a second


def test_payloads_that_an_origin_left_undecided_do_not_slow_its_next_stream():
    assert simulate(487232)["race"]


def test_health_warns_of_a_value_that_is_taken_and_cannot_be_delivered():
    assert simulate(494143)["partitions"]


@pytest.mark.parametrize("seed", [1022986, 1100990, 1055841, 1117823])
def test_health_is_silent_about_values_that_no_member_will_ever_deliver(seed):
    assert simulate(seed)["epochs"]


def test_a_member_skips_no_value_whose_new_witness_it_has_not_asked_for_the_payload():
    assert simulate(1121175)["lost disks"]


def test_a_member_gets_past_values_that_one_peer_holds_and_the_other_has_skipped():
    """Only a and b pruned them. Then b is silent, and a has lost the digests with its disk."""
    world = World(0, source("bracha"), "byzantine:1", "abcd")
    world["a"].limits = world["b"].limits = Limits(history_bytes=20_000)
    world.start().isolate("c")
    for number in range(100):
        world["d"].broadcast(b"%d" % number)
        world.run(0.02)
    world.partition(["cd"])
    assert world.until(lambda: [event.payload for event in world["c"].events[1:][-1:]] == [b"99"])
    world.partition([])
    assert world.settle()
    world["b"].crash()
    world["a"].crash()
    world["a"].put_disk_back()
    world["a"].events.clear()
    world["a"].start()
    assert world.until(lambda: getattr(world["a"].events and world["a"].events[-1], "payload", b"") == b"99")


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
            free_at = max(free_at, world.now) + len(frame) / UPLINK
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
    world.send("d", "a", encode([Want(1, StreamName(1, 0, ORDINARY, "a").id, 0, sha256(file).digest())]))
    world.run(2)
    before = world.bytes_sent["a", "d"]
    for _ in range(150):
        world.run(0.01)
        queues.append(free_at - world.now)
    assert max(queues) < 0.15
    assert sorted(queues)[len(queues) // 2] < 0.05
    assert world.bytes_sent["a", "d"] - before > 0.6 * 1.5 * UPLINK


def test_a_group_of_one_delivers_nothing_twice_from_a_copy_of_its_disk():
    world = World(0, source("eager"), "crash:0", "a").start()
    node = world["a"]
    node.reading = False
    node.broadcast(b"pulse")
    assert world.settle()
    node.stop()
    copy, node.reading = node.copy_disk(), True
    for _ in range(2):
        node.put_disk_back(copy)
        node.start(resume=False)
        assert world.settle()
        node.stop()
    assert [event.payload for event in node.events] == [b"pulse"] * 2
    assert not isinstance(node.events[1], Delivery)
