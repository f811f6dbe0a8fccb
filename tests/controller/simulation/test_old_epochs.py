"""An epoch's keys, votes and weaker fault model, at members that leave it early or late."""

import pytest

from rbfoundry.controller.machine import wire
from testbed.controller.world import World
from tests.controller.simulation.situations import ECHO, INIT, READY, delay, liar_in, payloads


def forged(world, liar):
    """A first batch in a's lane of the first epoch, with a time that outranks all. Any liar serves it."""
    batch = liar.sign(None, (1, 0), lane=world.tap.lane("a"), time=1 << 61)
    world.tap.headers[batch.ref.hash], world.tap.bodies[batch.ref.hash] = batch.header, batch.body
    world.tap.refs[batch.header.signature] = batch.ref
    return batch


def back(liar, peers, batch):
    """In every way that there is, whichever epoch the peers are in."""
    known, liar.epochs = liar.epochs, dict.fromkeys(peers, batch.ref.epoch)
    liar.manners.serves = peers
    liar.vote(peers, batch, types=[INIT])
    liar.vote(peers, batch, types=[READY])
    liar.vouch(peers, batch)
    liar.name(peers, batch)
    liar.epochs = known


@pytest.mark.parametrize("sleeps", [False, True])
@pytest.mark.parametrize("way", ["vote", "vouch", "name"])
@pytest.mark.parametrize(
    ("before", "after", "lying"), [("crash-4", "liar-4", "d"), ("three-crashes-7", "two-liars-7", "bd")]
)
def test_a_liar_forges_nothing_in_an_earlier_epoch_that_allowed_none(before, after, lying, way, sleeps):
    world = World.running(before)
    world.stop("c" * sleeps)
    world.change(after)
    liars = [liar_in(world, label) for label in lying]
    if sleeps:
        world.cut("c", world.honest)
        world.give_files("c")
        world.start("c")
        world.run(1)
    batch = forged(world, liars[0])
    for liar in liars:
        assert "c" in liar.links
        liar.epochs, liar.manners.serves = dict.fromkeys(world.honest, (1, 0)), world.honest
        getattr(liar, way)(world.honest, batch, *[[INIT]] * (way == "vote"))
    world.run(15)
    world.rest()
    lines = world.send("a")
    world.rest()
    assert all(world.got(label) == lines for label in world.honest)
    [event] = world.record.programs["c"].events
    assert f"{event.time:016x}" in event.version


@pytest.mark.parametrize("pause", [2, 30, 330])
def test_a_removed_liars_vote_and_its_successors_forge_nothing(pause):
    """The first also leaves a batch that can never be delivered, and comes back with its old key."""
    world = World.running("liar-4")
    first = liar_in(world, "d")
    batch = forged(world, first)
    first.broadcast("abc", first.chain(2)[1])
    first.vote("abc", batch._replace(body=None), types=[READY])
    world.run(1)
    world.change("liar-4", "abce")
    world.run(pause)
    for liar in liar_in(world, "c"), first:
        back(liar, "abe", batch)
    world.run(15)
    world.rest()
    assert [world.got(label, "a") for label in "abe"] == [[]] * 3


def test_a_removed_liar_and_a_present_one_forge_nothing_at_a_member_that_starts_with_the_new_files():
    world = World.running("liar-4")
    world.stop("c")
    lines = world.send("a", confirm=True)
    world.run(1)
    world.change("liar-4", "abce")
    world.rest(dead="c")
    liars = [liar_in(world, label, quiet=False) for label in "db"]
    world.cut("c", "ae")
    world.give_files("c")
    world.start("c")
    world.run(1)
    batch = forged(world, liars[0])
    for liar in liars:
        assert "c" in liar.links
        back(liar, "c", batch)
    world.run(15)
    world.rest()
    assert [world.got(label) for label in "ace"] == [lines] * 3


def a_leaked_old_key_meets_a_member_that_starts_with_the_new_files():
    world = World.running("crash-4")
    world.stop("c")
    world.change("crash-4", ["a2", "b", "c", "d"])
    world.rest(dead="c")
    thief = liar_in(world, "a", quiet=False)
    world.cut("c", ["a2", "b", "d"])
    world.give_files("c")
    world.start("c")
    world.run(1)
    assert "c" in thief.links
    thief.epochs["c"] = 1, 0
    thief.broadcast("c", batch := thief.sign(None, (1, 0)), types=[INIT])
    thief.name("c", batch)
    world.run(15)
    world.rest()
    return world


def a_removed_member_meets_one_that_starts_with_the_old_files():
    """g never reaches the others, so only c can pass its command on."""
    world = World.running("three-crashes-7")
    world.stop("c")
    world.cut("g")
    world.change("two-crashes-5", "abcde")
    world.run(10)
    world.send("g", gap=5)
    world.cut("c", "abde")
    world.mend("c", "g")
    world.start("c")
    world.run(15)
    assert "c" in world["g"].links
    world.crash("g")
    world.give_files("c")
    world.rest()
    return world


THROUGH_A_MEMBER_THAT_WAS_DOWN = pytest.mark.parametrize(
    "run",
    [
        a_leaked_old_key_meets_a_member_that_starts_with_the_new_files,
        a_removed_member_meets_one_that_starts_with_the_old_files,
    ],
)


@THROUGH_A_MEMBER_THAT_WAS_DOWN
def test_a_removed_key_gives_no_command_through_a_member_that_was_down(run):
    world = run()
    assert not any(world.got(label, kind="delivery") for label in world.roster)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/straggler-old-keys.md")
@THROUGH_A_MEMBER_THAT_WAS_DOWN
def test_its_line_does_not_come_as_replayed_either(run):
    world = run()
    assert not any(map(world.got, world.roster))


def test_a_member_that_is_a_certificate_ahead_lets_no_removed_member_give_commands():
    world = World.running("two-crashes-5")
    world.cut("e")
    world.certify("three-crashes-4", "abcd", pins=False)
    second = world.files
    world.give_files("a")
    world.certify("crash-4", pins=False)
    world.give_files("a")
    for label in "bcd":
        world[label].give_files(second)
    world.run(25)
    assert [world[label].machine.epoch for label in "bcd"] == [(2, 0)] * 3
    world.send("e")
    world.mend("e", "a")
    world.run(330)
    lines = world.send("a")
    world.run(1)
    assert [world.got(label, kind="delivery") for label in "abcd"] == [lines] * 4
    world.rest()
    assert [world.got(label, kind="delivery") for label in "abcd"] == [lines] * 4


@pytest.mark.parametrize(
    ("before", "after", "roster"),
    [
        ("three-crashes-4", "two-crashes-5", "abcde"),
        ("three-crashes-7", "three-crashes-7", "abcdefh"),
        ("uniform-7", "uniform-7", "abcdefh"),
        ("liar-4", "liar-6", "abcdef"),
        ("two-liars-7", "two-liars-8", "abcdefgh"),
    ],
)
def test_deliveries_go_on_while_new_members_start_first_and_the_rest_get_the_files_in_turn(
    before, after, roster
):
    world = World.running(before)
    old = world.roster
    staying = [label for label in old if label in roster]
    world.crash([label for label in old if label not in roster])
    world.certify(after, roster)
    world.start([label for label in roster if label not in old])
    for moved in staying:
        world.give_files(moved)
        world.run(4)
        assert max(delay(world, label) for label in staying) < 0.1
    world.rest()


def test_a_confirmed_line_survives_a_change_to_more_liars_while_one_of_its_two_holders_is_away():
    world = World.running("liar-4")
    liar = liar_in(world, "d", quiet=False)
    liar.manners.serves = liar.manners.refuses = liar.manners.vouches = ()
    world.stop("c")
    lines = world.send("a", confirm=True)
    liar.vouch("ab", batch := liar.batch(world.record.lane(("a", False))[0].hash))
    liar.say("a", wire.Receipt(False, None, wire.NOWHERE, batch.ref, wire.NOWHERE))
    world.run_until(lambda: world.record.programs["a"].sent[0].confirmed_at)
    world.change("two-liars-7", "abcdefg")
    world.stop("b")
    world.give_files("c")
    world.start("c")
    world.run(15)
    world.start("b")
    lines += world.send("a")
    world.rest()
    assert [world.got(label) for label in world.honest] == [lines] * 6


def test_a_last_vote_that_a_paused_member_gets_after_a_change_to_more_liars_splits_nothing():
    world = World.running("liar-4")
    liar = liar_in(world, "d")
    world.cut("c")
    liar.broadcast("ab", batch := liar.sign(), types=[INIT, ECHO])
    world.run(0.1)
    world.cut("a", "bcefg")
    world.mend("c", "bdefg")
    world.change("two-liars-7", "abcdefg", via="b")
    world.run(15)
    assert (world["a"].machine.epoch, world["b"].machine.epoch[0], world.got("a")) == ((1, 0), 2, [])
    liar.vote("a", batch, types=[READY])
    world.run(0.1)
    assert world.got("a") == payloads(world, batch)
    world.rest()
    assert [world.got(label) for label in world.honest] == [payloads(world, batch)] * 6


@pytest.mark.slow
def test_a_new_member_gets_530_epochs_though_one_member_is_dead_and_one_reaches_it_first():
    """The judge would take minutes over so many epochs."""
    world = World.running("liar-4")
    for _ in range(530):
        for label in "abcd":
            world.send(label, gap=0)
            world.send(label, gap=0, urgent=True)
        world.run(0.02)
        world.change()
    world.crash("d")
    world.cut("e", "bc")
    world.change("liar-5", "abcde")
    world.run(1)
    world.mend()
    alarms = {line for label in "abc" for line in world.send(label, urgent=True)}
    world.run_until(lambda: alarms <= set(world.got("e")), 40, step=1)
    world.run_until(lambda: len(world.got("e")) == 530 * 8 + 3, 40, step=1)
    assert (sorted(world.got("e")), world.missed("e")) == (sorted(world.got("a")), [])
