"""An origin that has lost its disk learns its highest version even from values that it cannot fetch yet."""

from rbfoundry.controller.config import Limits
from rbfoundry.controller.machine.wire import Ask, encode, read_frame
from testbed.controller.world import World
from tests.controller.epochs_rig import BRACHA, ONE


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
