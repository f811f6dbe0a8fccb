"""Forced closings. They may lose what was unfinished, and must leave a group that works."""

from rbfoundry.controller.streams import wire
from testbed.streams import lies
from testbed.streams.cases.stage import (
    A_WHILE,
    all_data,
    all_vote,
    data_of,
    is_confirmed,
    is_ready,
    listed_stream,
    payloads,
    set_moods,
)
from testbed.streams.liar import payload_of
from testbed.streams.world import World


def a_forced_closing_cuts_off_a_broadcast():
    world = World.running("liar-4")
    world.drop(all_data)
    call = world.send("a", wait=1)
    world.change(force=True, via="abcd")
    world.rest()
    assert call.unconfirmed_at < world.now
    later = world.send("a")
    world.change()
    world.rest()
    assert is_confirmed(world, later) and world.closed == 3


def force_frees_an_epoch_that_has_lost_its_quorum():
    for design, dead, roster in ("liar-4", "cd", "abef"), ("uniform-3", "bc", "ade"):
        world = World.running(design)
        saved = world.send("a", wait=A_WHILE)
        world.kill(dead)
        world.record.broken.add(1)
        stuck = world.send("a", wait=A_WHILE)
        assert stuck.id and not world.who_has(stuck.payload)
        world.change(roster, gone=dead, force=True)
        later = world.send("a")
        world.rest()
        assert is_confirmed(world, later) and {*roster} <= {*world.who_has(saved.payload)}


def force_brings_a_group_back_from_a_split():
    """Two liars of four split a slot. Their names stay, under new keys, and must be heard again."""
    world = World.running("liar-4", liars="d")
    world.corrupt("c")
    world.record.broken.add(1)
    set_moods(world, lies.idle)
    stream = listed_stream(world, world["d"])
    rivals = world["d"].forge(stream), world["d"].forge(stream)
    for batch, name in zip(rivals, "ab", strict=True):
        all_vote(world, batch, name, name, name)
    assert [world.who_has(payload_of(batch)) for batch in rivals] == ["a", "b"]
    world.change(["a", "b", "c2", "d2"], gone="cd", force=True, via="ab")
    world.run(0.1)
    calls = [world.send(label) for label in world.roster]
    world.rest()
    assert all(is_confirmed(world, call) for call in calls)
    world.change()
    world.rest()
    assert world.closed == 3


def a_liar_follows_a_slot_that_force_has_cut_off():
    """Only a has delivered that slot, so only a could deliver what follows it."""
    world = World.running("liar-4", liars="d")
    set_moods(world, lies.idle)
    old = listed_stream(world, world["d"])
    world.drop(lambda _, receiver, message: receiver in "bc" and is_ready(message))
    all_vote(world, lone := world["d"].forge(old), "abc", "abc", "a")
    assert world.who_has(payload_of(lone)) == "a"
    world.change(force=True, via="abc")
    world.run(1)
    world.rest()
    after = wire.Place(wire.Order(1, 1, old), 1)
    all_vote(world, world["d"].forge(listed_stream(world, world["d"]), after=after), "abc", "abc", "abc")
    world.rest()
    world.change("abce", gone="d")
    world.rest()


def an_orderly_closing_follows_a_forced_one():
    """One member is left with the old history, which convinces nobody. It must not owe that for ever."""
    world = World.running("liar-4")
    world.send("a", wait=A_WHILE)
    world.kill("bcd")
    world.record.broken.add(1)
    world.change("aefg", gone="bcd", force=True)
    world.rest()
    world.change("aefh")
    world.rest()
    assert world.closed == 3


def an_emptied_member_keeps_the_order_across_a_forced_closing_while_a_peer_has_yet_to_answer():
    world = World.running("liar-4")
    earlier = world.send("a", confirm=True, wait=A_WHILE)
    [old] = (
        row.stream.id for row in world["a"].machine.context.lanes["a"][False].rows.values() if row.at.count
    )
    world.change(force=True)
    later = world.send("a", wait=A_WHILE)
    world.rest()
    world.cut("b", "d")
    world.drop(data_of(world, old))
    world.restore("b")
    world.run(A_WHILE)
    world.drop(None)
    world.run(A_WHILE)
    assert payloads(world, "b") == [earlier.payload, later.payload]
    world.mend()
    world.rest()
