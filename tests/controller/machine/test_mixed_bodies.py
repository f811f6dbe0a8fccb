"""A body that several sources have sent parts of."""

import pytest

from rbfoundry.controller.machine import wire
from tests.controller.machine.rig import ECHO, Rig

PAYLOAD = b"file".ljust(100_000)


@pytest.mark.parametrize("length", [50_000, 200_000])
def test_a_source_that_finishes_a_liars_wrong_bytes_is_not_blamed(length):
    rig = Rig("abcd", "byzantine:1", "bracha")
    rig.cut("c", "abd")
    rig["a"].broadcast(PAYLOAD)
    rig.run(5)
    state = rig["a"].context.own_lane(False).state
    rig.puppets.add("d")
    rig.connect("cd")
    proof = rig["a"].epochs.proof
    hello = wire.Hello(*proof.epoch, proof.bundle, proof.signatures, [], wire.Folder(b"", b""), None)
    rig.say("d", "c", hello, wire.Vote(0, 0, ECHO, state.highest.hash))
    rig.run(1)
    rig.say("d", "c", wire.Batch(state.highest_header, 300_000, 0, bytes(length)))
    rig.connect("abc")
    rig.run(10)
    assert rig.got("c") == [PAYLOAD]
    assert not any("has sent" in alarm for alarm in rig["c"].health().alarms)
