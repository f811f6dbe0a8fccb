"""New files arrive between a payload and the step that would act on it."""

from rbfoundry.controller.machine.wire import Chunk, Witness, read_frame
from tests.controller.epochs_rig import RING, begin, change, come_back
from tests.controller.test_scenarios import payloads


def test_a_payload_that_is_dropped_with_its_instance_is_fetched_again():
    world = begin(RING, "crash:3", "abcd")
    node, line, witnesses = world["d"], bytes(600), []
    node.stop()
    world["a"].broadcast(line)
    change(world, RING, "crash:3", "abcd")
    receive = node.on_frame

    def move_after_the_chunk(peer, frame):
        receive(peer, frame)
        kinds = set(map(type, read_frame(frame)))
        witnesses.extend([(peer, frame)] * (Witness in kinds))
        if Chunk in kinds:
            node.on_frame = receive
            world.add_epoch(RING, "crash:3", "abcd")
            node.move()
            receive(*witnesses[-1])

    node.on_frame = move_after_the_chunk
    come_back(node)
    world.run(30)
    assert (node.epoch, payloads(node)) == (3, [line])
