"""The shares of a small group, in which one member's history is all that another can catch up from."""

from testbed.streams.cases.stage import A_WHILE, CRAMPED, SHARE, is_confirmed, payloads
from testbed.streams.tap import is_offer
from testbed.streams.world import World


def an_origin_sends_a_little_in_each_of_many_runs():
    """No run sends the eighth of a share by which a mark moves. Together they overflow the history."""
    share = 1 << 20
    world = World.running("pair", **CRAMPED | {"share": share})
    for _ in range(40):
        world.restart("ab")
        call = world.send("a", share // 8 - 1000, wait=1)
    assert world.who_has(call.payload) == "ab"
    assert world["a"].machine.history.kept < 2 * share
    world.rest()


def silent_peers_are_waited_for_until_their_connections_would_have_timed_out():
    """They show old batches that they still have, and then pause. Skipping those sooner would lose them."""
    world = World.running("liar-4", share=SHARE)
    world.crash("a")
    calls = [world.send("b", SHARE // 4, wait=0.1) for _ in range(12)]
    world.drop(lambda _sender, _receiver, message: is_offer(message))
    world.start("a")
    world.run(world.limits.silence_seconds + 1)
    world.rest()
    assert payloads(world, "a") == [call.payload for call in calls]


def a_correct_partner_on_a_slow_link_misses_no_file():
    world = World.running("pair", **CRAMPED)
    world.send("a", wait=1)
    world.slow_down("a", "b", 70_000)
    calls = [world.send("a", SHARE // 2, confirm=True) for _ in range(40)]
    world.run(2 * A_WHILE)
    assert not world.missed("b") and all(is_confirmed(world, call) for call in calls)
    world.rest()


def a_disk_that_cannot_hold_the_shares_is_never_filled():
    """c's files wait, its alarms go on, and it catches up once it has room."""
    world, room = World.running("crash-3"), [20 << 20]

    def send(origin, *size, **options):
        call = world.send(origin, *size, **options)
        for _ in range(10):
            world["c"].store.spare_bytes = room[0] - world["c"].store.size
            world.run(0.05)
        return call

    files = [send(origin, 1_000_000) for origin in "ac" * 11]
    assert world["c"].store.spare_bytes > 8 << 20
    assert [world.who_has(send(origin, urgent=True).payload) for origin in "ac"] == ["abc"] * 2
    room[0] = 1 << 30
    send("a")
    world.rest()
    assert {world.who_has(call.payload) for call in files} == {"abc"}
