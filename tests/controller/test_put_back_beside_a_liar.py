"""A member that is put back to before a change is one fault, and a liar is the second."""

import pytest

from rbfoundry.controller.machine.wire import Report, StreamName, read_frame
from tests.controller.epochs_rig import BRACHA, RING, TWO, begin, change, turn
from tests.controller.test_scenarios import SEVEN, payloads


@pytest.mark.parametrize("lies", [False, True])
def test_it_is_heard_again_though_a_liar_claims_to_hold_its_old_line(lies):
    world = begin(RING, "crash:6", SEVEN)
    node, copy = world["d"], world["d"].copy_disk()
    change(world, BRACHA, TWO, SEVEN)
    liar, heard = turn(world, "c", 1, 2), []
    answer = liar.on_frame

    def listen(peer, frame):
        reports = (section for section in read_frame(frame) if isinstance(section, Report))
        heard.extend(item for report in reports for item in report.items if peer == "d")
        answer(peer, frame)

    liar.on_frame = listen
    world.run(2)
    node.crash()
    node.put_disk_back(copy)
    node.epoch = 1
    node.start()
    node.broadcast(b"alone")
    world.run(5)
    node.move()
    world.run(2)
    if lies:
        liar.say("d", Report([item for item in heard if StreamName.read(item[0]).epoch == 1]))
    world.run(1)
    node.broadcast(b"later")
    world.run(400)
    assert all(payloads(each) == [b"alone", b"later"] for each in world.nodes)
