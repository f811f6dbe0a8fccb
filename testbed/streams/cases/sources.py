"""Peers that serve a fetch slowly, or not at all."""

from msgspec.structs import replace

from rbfoundry.controller.streams import wire
from testbed.streams import lies
from testbed.streams.cases.stage import A_WHILE, CRAMPED, SHARE, payloads, set_moods
from testbed.streams.tap import is_offer
from testbed.streams.world import World


def a_liar_that_offers_one_slot_at_a_time_holds_up_no_alarm():
    """Only a and the liar have the old batches, so b needs the liar's offer for each."""
    world, withheld = World(share=SHARE), []
    world.certify("abcd", "liar-4")
    liar = world.corrupt("d")
    world["c"].limits = CRAMPED["limits"]
    world.rest()
    world.crash("b")
    for _ in range(60):
        world.send("a", SHARE // 8, urgent=True, wait=0.5)
    liar.set_bend(lambda _, message: withheld.append(message) if type(message) is wire.Offers else message)
    world.start("b")
    alarm = world.send("a", urgent=True, wait=1.5 * A_WHILE)
    for _ in range(10):
        liar.say("b", replace(withheld[-1], digests=withheld[-1].digests[:1]))
        world.run(1.5 * A_WHILE)
    assert "b" in world.who_has(alarm.payload)


def a_slow_peer_that_offers_all_it_is_asked_for_is_not_given_up():
    """The liar denies the old batches, so b needs c's offers. Each comes nine seconds late."""
    world = World.running("liar-4", liars="d", share=SHARE)
    world.crash("b")
    calls = [world.send("a", wait=0.05) for _ in range(600)]
    set_moods(world, lies.forgetful)
    world.start("b")
    while len(payloads(world, "b")) < 600 and not world.missed("b"):
        world.network.drop = lambda sender, _, message: sender == "c" and type(message) is wire.Offers
        world.run(9)
        world.network.drop, count = None, len(payloads(world, "b"))
        while len(payloads(world, "b")) == count and not world.missed("b"):
            world.run(0.001)
    world.run(A_WHILE)
    assert payloads(world, "b") == [call.payload for call in calls]


def _with_the_liar_as_source(count, size):
    world = World.running("liar-4", liars="d")
    world.crash("c")
    calls = [world.send("a", size, wait=1) for _ in range(count)]
    set_moods(world, lies.true, c=lies.bare)
    world.drop(lambda sender, _receiver, message: sender in "ab" and is_offer(message))
    world.start("c")
    return world, calls, world["c"].machine.pulling


def _await_the_liars_turn(world, pulling):
    for _ in range(600 * A_WHILE):
        if any(gap.source and gap.source.name == "d" for gap in pulling._gaps.values()):
            return
        world.run(0.1)
    raise TimeoutError


def a_silent_source_is_left_however_slow_the_others_have_been():
    world, calls, pulling = _with_the_liar_as_source(3, 5000)
    world.run(30 * A_WHILE)
    _await_the_liars_turn(world, pulling)
    world.network.drop = None
    world.run(1.5 * A_WHILE)
    assert payloads(world, "c") == [call.payload for call in calls]


def a_slow_source_gets_no_turn_beside_quick_ones():
    """The liar serves in full, and fast enough to count as progress."""
    world = World.running("liar-4", liars="d")
    world.crash("c")
    calls = [world.send("a", 500_000, wait=1) for _ in range(45)]
    world.slow_down("d", "c", 200_000)
    world.start("c")
    world.run(2 * A_WHILE)
    assert payloads(world, "c") == [call.payload for call in calls]


def a_blank_member_gets_alarms_at_once_though_it_abstains():
    """The silent liar keeps e blank, and a keeps its ranked stream."""
    world = World.running("mixed-6", liars="f")
    set_moods(world, lies.mute)
    world.restore("e")
    world.rest()
    assert all(world.who_has(world.send("a", urgent=True, wait=0.5).payload) == "abcde" for _ in range(8))
