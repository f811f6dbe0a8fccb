"""What a liar can hand back to a member as the member's own."""

from msgspec.structs import replace

from rbfoundry.controller.machine.wire import SEAL_BYTES, Recall, encode, read_value
from testbed.known import source
from tests.controller.test_scenarios import group, payloads, stream


def test_a_values_seal_is_no_receipt():
    world = group(source("bracha"), "byzantine:1", "d", names="abcd")
    origin = world["a"]
    origin.crash()
    origin.start()
    world.run(3)
    world.partition(["ab", "ac"])
    origin.broadcast(b"alarm")
    world.run(0.1)
    value = read_value(origin.machine.streams.by_id[stream("a")].instances[0].broadcast.raw)
    origin.machine.peers["d"].answered = 0  # it withholds the end of its answer
    bare = encode(replace(value, seal=b""))
    world["d"].say("a", Recall(stream("a"), [(0, 0, bare, value.seal[:SEAL_BYTES])]))
    world.run(0.1)
    world.partition([])
    assert world.until(lambda: all(payloads(node) == [b"alarm"] for node in world.nodes))
