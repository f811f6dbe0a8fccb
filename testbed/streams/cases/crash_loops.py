"""Members that open many streams. The allowances are scaled, so that a few starts stand for hundreds."""

from unittest.mock import patch

from rbfoundry.controller.streams import listing
from testbed.streams.cases.stage import A_WHILE, SHARE, feign_a_blank_folder
from testbed.streams.world import World


def _restart_often(world, times, sends=False):
    for _ in range(times):
        world.restart("a")
        if sends:
            world.send("a", urgent=True)
        world.run(1.1)


def a_crash_loop_leaves_streams_for_alarms():
    with patch.object(listing, "BURST", 8):
        world = World.running("liar-4")
        _restart_often(world, 40)
        for _ in range(2):
            world.restart("a")
            assert world.who_has(world.send("a", urgent=True, wait=1.1).payload) == "abcd"
        world.restart("a")
        world.run(listing.SECONDS_PER_STREAM + 1)
        assert world["a"].health().states["a"] == "up"


def a_start_whose_stream_is_paced_gets_its_turn():
    """Each start has had something to send. Then its connections are reset, or it has too many streams."""
    for starts, is_reset in (7, True), (20, False):
        with patch.multiple(listing, BURST=4, MOST_HEARSAY=8):
            world = World.running("liar-4")
            _restart_often(world, starts, sends=True)
            alarm = world.send("a", urgent=True, wait=0.1)
            assert not alarm.id
            if is_reset:
                world.run(5)
                world.network.reset(lambda pipe: pipe.sender.label == "a")
            world.run(listing.SECONDS_PER_STREAM + A_WHILE)
            assert world.who_has(alarm.payload) == "abcd"


def a_feigned_blank_folder_has_no_broadcast_refused():
    world = World.running("liar-4", liars="d", share=SHARE)
    world.send("a", wait=1)
    world.slow_down("a", "bcd", 3 * SHARE)
    settings = [world.send("a", SHARE // 8) for _ in range(30)]
    alarm = world.send("a", urgent=True, wait=0.2)
    assert alarm.id and not settings[-1].id
    feign_a_blank_folder(world, world["d"])
    world.run(A_WHILE)
    assert all(call.id for call in settings)
    assert world["a"].machine.opening.stream.signed.blanks
