"""What the members that are left after a forced closing hand on, and what is reported as missed."""

from msgspec.structs import replace

from rbfoundry.controller.streams import wire
from testbed.streams import lies
from testbed.streams.cases.stage import (
    A_WHILE,
    CRAMPED,
    SHARE,
    all_vote,
    is_confirmed,
    listed_stream,
    payloads,
    set_moods,
)
from testbed.streams.liar import payload_of
from testbed.streams.tap import is_data, is_offer
from testbed.streams.world import World


def _force(world, roster="abef", gone="cd"):
    world.kill(label for label in gone if not world[label].is_lying)
    world.record.broken.add(1)
    world.change(roster, gone=gone, force=True, via="ab")


def _behind_b(size, count, **settings):
    """Only a is left with what a and c have had confirmed while b was down."""
    world = World.running("liar-4", **settings)
    world.send("a", wait=1)
    world.crash("b")
    calls = [world.send(origin, size, wait=0.1) for _ in range(count) for origin in "ac"]
    world.run(A_WHILE)
    assert all(is_confirmed(world, call) for call in calls)
    world.kill("cd")
    world.start("b")
    world.run(A_WHILE)
    return world, calls


def a_lone_holder_hands_on_after_a_forced_closing():
    world, calls = _behind_b(2000, 150)
    _force(world)
    world.send("a")
    world.rest()
    world.run(3 * A_WHILE)
    assert {world.who_has(call.payload) for call in calls} == {"abcdef"}
    assert not any(map(world.missed, "abef"))


def a_survivors_counts_cross_the_closing():
    """b deletes the stream as empty at the closing, while a's first count in it is on its way."""
    world = World.running("liar-4")
    world.run(A_WHILE)
    world.drop(lambda _sender, receiver, message: receiver == "b" and is_data(message))
    call = world.send("a", confirm=True, wait=0.05)
    assert is_confirmed(world, call)
    world.network.drop = None
    world.network.route(world["a"], world["b"]).latency = 0.1
    world.kill("cd")
    world.record.broken.add(1)
    world.change("abef", gone="cd", force=True, via="ab")
    world.crash("f")  # so that a quorum needs b
    world.run(2 * A_WHILE)
    assert world.who_has(call.payload) == "abcde"
    world.rest()


def a_lone_holder_hands_on_a_trimmed_history():
    world, calls = _behind_b(SHARE // 8, 30, **CRAMPED)
    _force(world)
    world.rest()
    assert {world.who_has(call.payload) for call in calls[-10:]} == {"abcdef"}
    assert {event.origin for event in world.missed("b")} == {"a", "c"}


def what_force_has_lost_is_reported_as_missed():
    """a's next batch names its predecessor. Then a, the only holder, dies before it has handed that on."""
    world, [lost, _] = _behind_b(0, 1)
    old = world.tap.stream_of(lost)
    world.drop(lambda sender, _, message: sender == "a" and is_offer(message) and _is_of(world, message, old))
    _force(world)
    later = world.send("a", wait=3 * A_WHILE)
    assert world.who_has(later.payload) == "abef" and not world.missed("b")
    world.kill("a")
    world.restart("b")
    world.run(3 * A_WHILE)
    world.restart("b")
    world.rest()
    world.run(3 * A_WHILE)
    assert [(event.origin, event.count) for event in world.missed("b")] == [("a", 1)]


def _is_of(world, message, stream):
    return (world.tap.header_of(message) or message).stream == stream


def a_lying_survivor_splits_nobody():
    """It hands each member another batch of its own for one slot."""
    world = World.running("liar-4", liars="a")
    set_moods(world, lies.idle)
    liar = world["a"]
    stream = liar.open_stream()
    rivals = {name: liar.forge(stream) for name in "bef"}

    def bend(name, message):
        if type(message) is wire.Complete and name in rivals:
            liar.offer(name, rivals[name])
        return lies.idle(liar, message)

    liar.set_bend(bend)
    world.run(1)
    _force(world)
    world.run(3 * A_WHILE)
    assert all(rivals[name].digest in b"".join(world[name].store.rows.values()) for name in "bef")
    assert not any(payloads(world, name) for name in "bef")


def a_lying_survivor_adds_nothing_later():
    """The key of a gone member is stolen after the closing."""
    world = World.running("liar-4")
    _force(world)
    world.rest()
    thief, liar = world.corrupt("c"), world.corrupt("a")
    batch = thief.forge(thief.open_stream(1))
    for _ in range(2):
        world.restart("b")
        world.run(2)
        liar.offer("bef", batch)
        world.run(A_WHILE)
    assert not world.who_has(payload_of(batch))
    world.rest()


def a_lying_survivor_makes_nobody_skip():
    """It says that a's old stream goes on far beyond its end, and that it has deleted all of that."""
    world = World.running("liar-4", liars="b")
    calls = [world.send("a", confirm=True, wait=1) for _ in range(3)]
    old = world.tap.stream_of(calls[0])

    def bend(_name, message):
        is_old = type(message) is wire.Counts and message.stream == old
        return replace(message, count=1000, low=1000, tip=b"") if is_old else message

    world["b"].set_bend(bend)
    _force(world)
    world.run(3 * A_WHILE)
    calls.append(world.send("a", wait=3 * A_WHILE))
    assert all(payloads(world, name) == [call.payload for call in calls] for name in "aef")
    assert not any(map(world.missed, "aef"))


def _beside_claimed_junk():
    """The lying survivor b serves e alone megabytes of the closed epoch."""
    world = World.running("liar-4", liars="b", **CRAMPED)
    set_moods(world, lies.idle)
    liar = world["b"]
    stream = liar.open_stream()
    junk = [liar.forge(stream, slot, size=500_000) for slot in range(8)]

    def bend(name, message):
        for batch in junk if type(message) is wire.Complete and name == "e" else ():
            liar.offer(name, batch)
        return lies.idle(liar, message)

    liar.set_bend(bend)
    _force(world)
    world.run(3 * A_WHILE)
    return world


def a_lying_survivors_claims_take_no_room_and_bar_no_later_batch():
    world = _beside_claimed_junk()
    assert any(world["e"].machine.context.pledges.values()) and world["e"].store.size < SHARE
    all_vote(world, batch := world["b"].forge(listed_stream(world, world["b"])), *["aef"] * 3)
    world.run(A_WHILE)
    assert world.who_has(payload_of(batch)) == "aef"


def false_predecessors_cost_bounded_memory():
    world = World.running("liar-4", liars="b")
    _force(world)
    world.run(A_WHILE)
    liar = world["b"]
    stream = listed_stream(world, liar, rank=9)
    for slot in range(20):
        ghost = wire.Place(wire.Order(1, 10 + slot, bytes(wire.STREAM_ID_BYTES)), 1)
        all_vote(world, liar.forge(stream, slot, after=ghost), *["aef"] * 3)
    assert len(payloads(world, "a")) == 20 and len(world["a"].machine.salvaging._given_up_at) <= 8


def _claim_and_serve_nothing(liar, stream):
    """In each status, it says that it has a thousand batches of the stream."""

    def bend(name, message):
        if type(message) is wire.Complete:
            liar.say(name, wire.Counts(stream, False, 1000, 1000))
        is_its = getattr(liar.world.tap.header_of(message) or message, "stream", None) == stream
        return None if is_its else message

    liar.set_bend(bend)


def a_survivor_that_serves_nothing_hides_no_loss():
    """a's next batch names its predecessor, which only the liar claims once a is dead."""
    world = World.running("two-liars-7", liars="g")
    world.crash("b")
    lost = world.send("a", wait=A_WHILE)
    old = world.tap.stream_of(lost)
    _claim_and_serve_nothing(world["g"], old)
    world.kill("cdef")
    world.start("b")
    world.drop(lambda sender, _, message: sender == "a" and is_offer(message) and _is_of(world, message, old))
    _force(world, "abghijk", "cdef")
    later = world.send("a", wait=3 * A_WHILE)
    assert "b" in world.who_has(later.payload) and not world.missed("b")
    world.kill("a")
    world.run(6 * A_WHILE)
    assert [(event.origin, event.count) for event in world.missed("b")] == [("a", 1)]


def a_survivor_that_serves_nothing_hides_no_trimmed_history():
    world = World.running("liar-4", liars="b", **CRAMPED)
    calls = [world.send("a", SHARE // 8, wait=0.1) for _ in range(30)]
    world.run(A_WHILE)
    _claim_and_serve_nothing(world["b"], world.tap.stream_of(calls[0]))
    world["b"].bend = lambda name, message, bend=world["b"].bend: (
        None if type(message) is wire.Mark else bend(name, message)
    )
    _force(world)
    world.run(6 * A_WHILE)
    assert {world.who_has(call.payload) for call in calls[-5:]} == {"acdef"}


def a_lone_holder_that_is_removed_hands_on_first():
    """The next certificate comes before any batch has left a."""
    for name in "liar-4", "crash-4":
        world, calls = _behind_b(0, 2)
        world.drop(lambda sender, _receiver, message: sender == "a" and is_offer(message))
        _force(world)
        world.run(A_WHILE * (name == "liar-4"))
        world.change("befg", name, via="b")
        world.run(A_WHILE)
        world.rest()
        assert {world.who_has(call.payload) for call in calls} == {"abcdefg"} and world["a"].run.exited


def pledges_outlast_a_restart():
    """Each member has been served, and none has heard of another's pledge."""
    world, calls = _behind_b(0, 2)
    world.drop(lambda _sender, _receiver, message: type(message) is wire.Holds)
    _force(world)
    world.run(A_WHILE)
    pledges = world["e"].machine.context.pledges
    world.restart("bef")
    assert any(pledges.values()) and world["e"].machine.context.pledges == pledges
    world.rest()
    assert {world.who_has(call.payload) for call in calls} == {"abcdef"}


def a_slow_survivor_is_waited_for():
    """Its batches take over a minute to arrive. None is reported as missed meanwhile."""
    world, calls = _behind_b(40_000, 5)
    _force(world)
    world.slow_down("a", "bef", 5000)
    world.send("a", wait=15 * A_WHILE)
    assert {world.who_has(call.payload) for call in calls} == {"abcdef"}
    assert not any(map(world.missed, "abef"))


def a_removed_survivor_owes_no_stream_that_it_has_deleted():
    """Nothing is left that would show the others how far a's first stream went."""
    world = World.running("liar-4", **CRAMPED)
    world.crash("b")
    for _ in range(2):
        world.restart("a")
        calls = [world.send("a", SHARE // 4, wait=0.5) for _ in range(12)]
    world.run(A_WHILE)
    world.kill("cd")
    world.start("b")
    _force(world)
    world.run(A_WHILE)
    world.change("befg", via="b")
    world.run(6 * A_WHILE)
    assert world["a"].run.exited and world.who_has(calls[-1].payload) == "abcdefg"


def _has_in_order(world, names, calls):
    sent = [call.payload for call in calls]
    return all([each for each in payloads(world, name) if each in sent] == sent for name in names)


def _emptied_long_after_force(count):
    """f is added later, and d is down, so fewer than a lasting set can show f the closed epoch."""
    world = World.running("liar-4")
    calls = [world.send("a", confirm=True, wait=0.1) for _ in range(count)]
    world.kill("c")
    world.change("abde", gone="c", force=True, via="ab")
    world.rest()
    calls.append(world.send("a", wait=A_WHILE))
    world.change("abdf", via="a")
    world.rest()
    world.crash("d")
    world.restore("f")
    return world, calls


def a_catch_up_long_after_a_forced_closing_keeps_the_order():
    world, calls = _emptied_long_after_force(200)
    world.run(3 * A_WHILE)
    assert _has_in_order(world, "f", calls)


def a_slow_catch_up_after_a_forced_closing_keeps_the_order():
    """An honest set is waited for far longer than a lone claim."""
    world, calls = _emptied_long_after_force(3)
    old = world.tap.stream_of(calls[0])
    world.drop(lambda _sender, _receiver, message: is_offer(message) and _is_of(world, message, old))
    world.run(9 * A_WHILE)
    world.drop(None)
    world.run(3 * A_WHILE)
    assert _has_in_order(world, "f", calls)


def a_lone_holders_batches_come_before_its_later_ones():
    world, calls = _behind_b(2000, 150)
    _force(world)
    later = world.send("a", wait=6 * A_WHILE)
    assert _has_in_order(world, "abef", [*calls[::2], later])


def a_member_that_has_pledged_waits_for_its_slow_peers():
    """b has the body at once, and the two whose pledges it needs take over a minute."""
    world, calls = _behind_b(500_000, 1)
    _force(world)
    world.slow_down("a", "ef", 12_000)
    later = world.send("a", wait=20 * A_WHILE)
    assert not any(map(world.missed, "abef")) and _has_in_order(world, "abef", [calls[0], later])


def what_slow_peers_have_yet_to_pledge_is_not_missed():
    """a hands nothing on until the others have stopped waiting, and have delivered its next batch."""
    world, [held, _] = _behind_b(500_000, 1)
    old = world.tap.stream_of(held)
    world.drop(lambda sender, _, message: sender == "a" and is_offer(message) and _is_of(world, message, old))
    _force(world)
    later = world.send("a")
    for _ in range(6 * A_WHILE):
        if "b" not in world.who_has(later.payload):
            world.run(1)
    assert "b" in world.who_has(later.payload) and "b" not in world.who_has(held.payload)
    world.network.drop = None
    world.slow_down("a", "ef", 6000)
    world.run(20 * A_WHILE)
    assert world.who_has(held.payload) == "abcdef" and not any(map(world.missed, "abef"))


def a_body_that_one_member_is_shown_hides_no_loss():
    """The survivor that has it serves b alone, as a liar might, and stays in reach."""
    world, [lost, _] = _behind_b(100_000, 1)
    old = world.tap.stream_of(lost)
    world.drop(
        lambda sender, receiver, message: (
            sender == "a" and receiver != "b" and is_offer(message) and _is_of(world, message, old)
        )
    )
    _force(world)
    later = world.send("a", wait=20 * A_WHILE)
    assert any(world["b"].machine.context.pledges.values()) and world.who_has(later.payload) == "abef"
    assert [(event.origin, event.count) for event in world.missed("b")] == [("a", 1)]
