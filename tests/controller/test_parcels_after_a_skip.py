"""A line that comes in a parcel keeps its place among those that a member is still fetching."""

import pytest

from rbfoundry.controller.machine.signatures import Parcel
from rbfoundry.controller.machine.wire import (
    CARRY,
    TAG,
    Report,
    StreamName,
    Value,
    Witness,
    read_value,
)
from tests.controller.epochs_rig import BRACHA, ONE, change, come_back, turn
from tests.controller.test_catching_up import group, misses, numbers, send, tamper
from tests.controller.test_scenarios import A, stream


@pytest.mark.parametrize("meanwhile", ["nothing", "restart", "pause", "silence", "all report it"])
@pytest.mark.parametrize("older", ["repeats", "first copies"])
def test_it_waits_for_older_lines_of_another_stream(older, meanwhile):
    """x skips ten slots of one stream, the next is carried, and the other stream is slow to come."""
    world = group("bracha", ONE, "abdx")
    world["x"].stop()
    if older == "repeats":  # a never hears that they are confirmed
        tamper(world, lambda _, to, section: [section] * (to != "a" or not isinstance(section, Report)))
    send(world, "a", range(50))
    change(world, BRACHA, ONE, "abdx")
    tamper(world, lambda _, to, section: [section])
    world.drop_connections("a")
    send(world, "a", range(50, 100))
    first, second = stream("a"), stream("a", epoch=2)
    skipped, slow = (first, second) if older == "repeats" else (second, first)
    raw = world["b"].machine.streams.value(world["b"].machine.streams.by_id[skipped], 10)
    change(world, BRACHA, ONE, "abdx", seconds=0)
    liar = turn(world, "d", 3)
    withheld = [slow]

    def alter(sender, receiver, section):
        if receiver == "x" and isinstance(section, Report):
            return [Report([(each, 10 * (each == skipped), taken) for each, _, taken in section.items])]
        if isinstance(section, Witness):
            return [section] * (section.start >= 10 if section.stream == skipped else slow not in withheld)
        return [section]

    tamper(world, alter)
    come_back(world["x"])
    assert world.until(lambda: misses(world["x"]))
    packed = Parcel(skipped, 10, raw, read_value(raw), b"").packed()
    lane = StreamName(3, 0, CARRY, "d").id
    liar.vote("abx", lane, 0, A, Value.of(bytes(TAG.size), 1, packed))
    world.run(1)
    assert world["x"].machine.streams.by_id[lane].stable
    if meanwhile == "restart":
        world["x"].crash()
        world["x"].start()
    elif meanwhile in ("pause", "silence"):
        world["x"].stall(30, paused=meanwhile == "pause")
        world.run(30)
    elif meanwhile == "all report it":
        liar.say("x", Report([(slow, 0, 50)]))
        world.run(30)
    world.run(5)
    withheld.clear()
    world.run(20)
    assert numbers(world["x"]) == [*range(50), *range(50 if older == "repeats" else 60, 100)]
    assert world["x"].machine.streams.by_id[lane].delivered
