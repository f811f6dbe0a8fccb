"""An origin that has lost its disk learns its highest version even from values that it cannot fetch yet."""

from rbfoundry.controller.config import Limits
from rbfoundry.controller.events import Missed
from rbfoundry.controller.machine.wire import Ask, encode, read_frame
from testbed.controller.world import World
from tests.controller.epochs_rig import BRACHA, ONE, RING, begin, change, come_back, turn
from tests.controller.test_scenarios import stream, value


def test_its_versions_rise_though_most_clocks_went_back_and_the_holder_of_its_lines_is_slow():
    world = World(0, BRACHA, ONE, "abcd")
    world["a"].limits = world["d"].limits = Limits(history_bytes=3000)
    assert world.start().settle()
    for number in range(20):
        world["c"].broadcast(b"%d" % number)
        world.run(0.05)
    world.run(2)
    world["c"].crash()
    world["c"].put_disk_back()
    for node in world.nodes:
        node.clock_offset = -300
    send = world.send

    def ask_only_for_last_values(sender, receiver, frame):
        kept = [each for each in read_frame(frame) if not (isinstance(each, Ask) and each.stop)]
        send(sender, receiver, encode(kept))

    world.send = ask_only_for_last_values
    world["c"].start()
    world["c"].broadcast(b"newest")
    world.run(8)
    world.send = send
    world.run(30)
    assert max(world["b"].events, key=lambda event: event.version).payload == b"newest"


def test_they_rise_without_signatures_though_it_must_first_wait_for_a_skip():
    world = World(0, RING, "crash:2", "abcd", Limits(history_bytes=3000), signs=False).start()
    assert world.settle()
    for number in range(20):
        world["c"].broadcast(b"%d" % number)
        world.run(0.05)
    for name in "ab":  # they skip too, and then have no digests to answer with
        world.run(2)
        world[name].crash()
        world[name].put_disk_back()
        world[name].start()
    world.run(5)
    world["d"].crash()
    world["c"].crash()
    world["c"].put_disk_back()
    for node in world.nodes:
        node.clock_offset = -300
    world["c"].start()
    world["c"].broadcast(b"newest")
    world.run(30)
    lines = [event for event in world["b"].events if not isinstance(event, Missed)]
    assert max(lines, key=lambda event: event.version).payload == b"newest"


def test_a_value_that_void_keys_make_up_in_its_name_does_not_raise_them():
    world = begin(RING, "crash:3", "abcd")
    world["d"].stop()
    change(world, BRACHA, ONE, "abde", seconds=400)
    turn(world, "c", 1).claims[stream("d", 5)] = value(1 << 62, b"made up")
    world.partition(("d", name) for name in "abe")
    come_back(world["d"])
    world.run(30)
    world.partition([])
    world.run(30)
    world["d"].broadcast(b"line")
    world.run(5)
    (event,) = world["a"].events
    assert int(event.version[:16], 16) <= world.now * 1e9
