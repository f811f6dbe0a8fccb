"""What removed members, stolen keys and too many liars in an earlier epoch can and cannot do."""

import pytest

from rbfoundry.controller.machine import health, wire
from testbed.controller.network import Throttle
from testbed.controller.world import World
from tests.controller.simulation.situations import (
    INIT,
    SHARE,
    delay,
    liar_in,
    only_b_hears_a,
    payloads,
    short,
)


def overrun(world):
    """c sleeps while d and then b are replaced. Both turn liar, and c wakes alone with them."""
    world.stop("c")
    world.change("liar-4", "abce")
    world.rest(dead="c")
    world.change("liar-4", "acef")
    world.rest(dead="c")
    liars = [liar_in(world, label, quiet=False) for label in "bd"]
    world.cut("c", "aef")
    world.start("c")
    world.run(3)
    assert world["c"].machine.epoch == (1, 0)
    return liars


def decide(liars, peers, *signed):
    for batch in signed:
        liars[0].broadcast(peers, batch)
        liars[1].vote(peers, batch)
        for liar in liars:
            liar.vouch(peers, batch)


@pytest.mark.parametrize("design", ["crash-4", "liar-4"])
@pytest.mark.parametrize("has_the_files", [False, True])
def test_no_number_of_removed_members_can_forge_a_line_at_a_lagging_member(design, has_the_files):
    world = World.running(design)
    [line] = world.send("a")
    liars = overrun(world)
    if has_the_files:
        world.give_files("c")
    [genuine] = world.record.lane(("a", False))
    for parent in (None, liars[0].batch(genuine.hash)):
        forged = liars[0].sign(parent, (1, 0), lane=world.tap.lane("a"))
        decide(liars, "c", forged)
        liars[0].name("c", forged)
        world.run(1)
        world.reset("c")
        world.run(1)
    world.rest()
    assert [world.got(label) for label in "acef"] == [[line]] * 4


@pytest.mark.parametrize("length", [1, 3])
@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("pruned", [False, True])
def test_all_deliver_both_sides_of_a_fork_that_removed_members_gave_a_lagging_member(
    length, restarts, pruned
):
    world = short("liar-4") if pruned else World.running("liar-4")
    world.stop("c")
    first = world.send("b", 12 if pruned else 2)
    world.start("c")
    world.cut("c")
    liars = overrun(world)
    other = liars[0].chain(length, None, (1, 0))
    decide(liars, "c", *other)
    world.run(1)
    assert world.got("c") == payloads(world, *other)
    if restarts:
        world.crash("c")
    world.rest()
    assert world.got("c")[-2:] == first[-2:]
    for label in "aef":
        assert not set(payloads(world, *other)) & set(world.got(label, kind="delivery"))
        assert set(payloads(world, *other)) <= set(world.got(label)) or (pruned and world.missed(label))


def test_removed_members_cannot_make_a_lagging_member_skip_lines_that_the_group_has():
    world = World.running("liar-4")
    world.cut("c")
    lines = world.send("a", 10)
    liars = overrun(world)
    last = liars[0].batch(world.record.lane(("a", False))[-1].hash)
    for liar in liars:
        liar.manners.serves = ()
        liar.vote("c", last)
        liar.vouch("c", last)
    world.run(60)
    world.rest()
    assert (world.got("c"), world.missed("c")) == (lines, [])


def test_removed_members_do_not_set_a_lagging_members_clock_or_use_up_its_versions():
    world = World.running("liar-4")
    liars = overrun(world)
    decide(liars, "c", liars[0].sign(None, (1, 0), time=1 << 61))
    world.send("c")
    world.rest()
    world.send("c")
    world.rest()
    events = world.record.programs["a"].events
    first, second = (event for event in events if event.origin == "c")
    assert len(events) == 3
    assert first.version < second.version
    assert f"{second.time:016x}" in second.version


def test_a_removed_member_stops_and_what_it_accepts_afterwards_is_no_command():
    world = World.running("crash-4")
    world.stop("c")
    world.cut("d")
    world.change("crash-3", "abc")
    world.cut("c", "ab")
    world.mend("c", "d")
    world.start("c")
    world.run(3)
    world.reset("d")
    world["d"].send(b"command")
    world.run(5)
    world.rest()
    world.run(5)
    assert [world.got(label, kind="delivery") for label in "ab"] == [[], []]
    assert not world["d"].is_running


def test_a_removed_liars_votes_do_not_add_to_the_next_liars():
    world = World.running("liar-4")
    first = liar_in(world, "d")
    batch = first.sign()
    first.broadcast("a", batch)
    world.run(0.1)
    world.change("liar-4", "abce")
    second = liar_in(world, "c")
    second.epochs = dict.fromkeys("abe", (1, 0))
    second.vote("abe", batch)
    second.vouch("abe", batch)
    world.rest()
    assert [world.got(label, kind="delivery") for label in "abe"] == [[]] * 3


def test_a_removed_liar_cannot_leave_a_line_for_later():
    """It leaves a batch whose parent nobody has, and its successor supplies that long afterwards."""
    world = World.running("liar-4")
    liar = liar_in(world, "d")
    parent, child = liar.chain(2)
    liar.broadcast("abc", child)
    world.run(5)
    world.change("liar-4", "abce")
    world.rest()
    liar_in(world, "c", quiet=False).name("abe", child, parent)
    world.run(5)
    world.rest()
    assert [world.got(label, kind="delivery") for label in "abe"] == [[]] * 3


def test_a_stolen_keys_lines_are_replayed_after_its_removal_and_end_at_closing():
    world = World.running("liar-4")
    thief = liar_in(world, "d")
    world.change("liar-4", ["a", "b", "c", "d2"])
    world.rest()
    accomplice = liar_in(world, "c", quiet=False)
    accomplice.name("a", early := thief.sign(None, (1, 0)))
    world.run(5)
    world.rest()
    world.change(close=True)
    world.rest()
    for parent in (early, None):
        accomplice.name(["a", "b", "d2"], thief.sign(parent, (1, 0)))
    world.run(15)
    lines = world.send("d2")
    world.rest()
    for label in "a", "b", "d2":
        assert world.got(label, kind="replayed") == payloads(world, early)
        assert world.got(label, kind="delivery") == lines


def test_a_certificate_may_close_as_soon_as_all_are_up():
    """Only b has a line when it wakes, and its uplink is slow."""
    world = World.running("three-crashes-4")
    lines = only_b_hears_a(world, size=100_000)
    world.crash("a")
    world.change("liar-4", "bcde", via="c")
    world.run(5)
    world.throttle("b", None, Throttle(200_000))
    world.mend()
    world.run_until(world.all_are_up, step=0.001)
    world.certify(close=True)
    world.give_files("bcde")
    world.rest()
    assert [world.got(label) for label in "bcde"] == [lines] * 4


def test_closing_frees_the_hashes_and_nothing_comes_again():
    world = short("liar-4")
    world.send("a", 300, gap=0.006)
    world.change()
    world.rest()
    before = world["b"].store.size
    world.change(close=True)
    world.rest()
    world.run(10)
    assert world["b"].store.size < before - 1500
    world.lose_folder("c")
    world.change()
    world.rest()
    world.send("a", 2)
    world.rest()
    assert (len(world.got("b")), world.missed("b")) == (302, [])


@pytest.mark.parametrize("parent", ["delivered", "a fork"])
def test_a_liar_that_builds_on_a_place_whose_hash_was_dropped_repeats_nothing_and_hides_nothing(parent):
    world = short("liar-4")
    liar = liar_in(world, "d", quiet=False)
    old = liar.chain(40)
    for batch in old:
        liar.broadcast("abc", batch)
        world.run(0.02)
    world.change()
    world.rest()
    world.change(close=True)
    world.rest()
    world.run(10)
    for batch in old[1], old[20]:
        batch = batch if parent == "delivered" else liar.sign(batch, (1, 0))
        liar.broadcast("abc", liar.sign(batch, size=SHARE))
        world.run(5)
        world.change()
    world.rest()
    assert len(set(world.got("a"))) == len(world.got("a"))


def test_a_liar_in_an_epoch_that_allowed_none_splits_nothing_once_it_is_allowed():
    world = World.running("crash-4")
    liar = liar_in(world, "d")
    sides = [liar.sign() for _ in "abc"]
    world.hold("abc")
    for label, batch in zip("abc", sides, strict=True):
        liar.broadcast(label, batch, types=[INIT])
    world.run(0.1)
    liar.say("a", wire.Ask(1, 1))
    world.change("liar-4")
    world.rest()
    assert [sorted(world.got(label)) for label in "abc"] == [sorted(payloads(world, *sides))] * 3
    assert delay(world, "a") < 0.1


def b_alone_has_confirmed_lines(design, count=5, **settings):
    """The operator has replaced b by d, and the last member has been away."""
    world = World.running(design, **settings)
    holder, away = ("a", "c") if design == "crash-3" else ("", "a")
    world.stop(away)
    lines = world.send("b", count, 600, confirm=True)
    world.run(1)
    world.crash(holder)
    world.certify(design, holder + away + "d")
    world.give_files(away)
    return world, lines, away


@pytest.mark.parametrize("design", ["crash-3", "pair"])
@pytest.mark.parametrize("count", [5, 200])
def test_a_removed_member_hands_over_before_it_stops(design, count):
    world, lines, away = b_alone_has_confirmed_lines(design, count, share=20_000)
    world.start(away + "d")
    world.run_until(lambda: not world["b"].is_running)
    assert [(world.got(label), world.missed(label)) for label in away + "d"] == [(lines, [])] * 2
    world.rest()


@pytest.mark.parametrize("fault", ["cut", "crash"])
def test_a_fault_in_the_middle_of_a_removed_members_handover_costs_only_time(fault):
    world, lines, _ = b_alone_has_confirmed_lines("pair", 400, share=20_000)
    world.throttle("b", None, Throttle(250_000))
    world.start("ad")
    world.run_until(lambda: world.got("a"))
    getattr(world, fault)("b")
    world.run(60)
    world.mend()
    world.start("b" * (fault == "crash"))
    world.run_until(lambda: not world["b"].is_running)
    assert [(world.got(label), world.missed(label)) for label in "ad"] == [(lines, [])] * 2
    world.start("b")
    assert world["b"].machine.removed


def test_a_removed_member_that_cannot_dial_is_dialled_again():
    world, lines, _ = b_alone_has_confirmed_lines("pair", 400, share=20_000)
    world["b"].dials = lambda _: False
    world.throttle("b", None, Throttle(250_000))
    world.start("ad")
    world.run_until(lambda: world.got("a"))
    world.reset("b")
    world.run_until(lambda: not world["b"].is_running)
    assert world.got("a") == world.got("d") == lines


def test_a_removed_member_stays_until_a_holder_must_survive_and_says_for_whom():
    world, lines, _ = b_alone_has_confirmed_lines("pair")
    world.start("a")
    world.run(30)
    assert world.got("a") == lines
    assert any(each.endswith("waits to hand its broadcasts over to d") for each in world["b"].alarms)
    world.crash("a")
    world.start("d")
    world.run_until(lambda: not world["b"].is_running)
    assert world.got("d") == lines


def test_a_replaced_key_does_not_wait_for_its_successor():
    world = World.running("pair")
    world.send("b")
    world.certify("pair", ["a", "b2"])
    world.give_files("a")
    world.run_until(lambda: not world["b"].is_running, 1)


def test_a_stolen_key_has_one_say_at_each_member_and_is_served_nothing():
    world = World.running("liar-4")
    thief = liar_in(world, "d", quiet=False)
    world.change("liar-4", "abce")
    world.send("a", size=2000)
    [secret] = world.record.lane(("a", False))
    first, second = thief.chain(2, None, (1, 0))
    for batch in first, second:
        thief.name("a", batch)
        thief.say("a", wire.Fetch(world.tap.lane("a"), thief.batch(secret.hash).ref, 0, wire.NOWHERE))
        sent = world.network.route("a", "d").bytes
        world.run(2)
        assert "a" in thief.links
        assert world.network.route("a", "d").bytes - sent < 2000
        world.crash("a")
        thief.dialled.clear()
        world.rest()
    assert [world.got(label, "d") for label in "abce"] == [payloads(world, first)] * 4
    world.change(close=True)
    assert not thief.links


def test_a_removed_liar_that_serves_none_of_its_heads_cannot_put_off_the_closing():
    world = World.running("liar-4")
    liar = liar_in(world, "d")
    world.change("liar-4", "abce")
    liar.name("abc", *(liar.chain(2, None, (1, 0))[-1] for _ in range(20)))
    world.run(15)
    assert world.all_are_up()


def test_members_that_a_removed_holder_has_yet_to_reach_skip_nothing_that_it_holds():
    world = World.running("three-crashes-4", share=20_000)
    world.cut("b")
    lines = world.send("b", 400, 600)
    world.change("crash-3", "acd")
    world.throttle("b", None, Throttle(100_000))
    world.mend("b", "a")
    world.run(60)
    assert [(world.got(label), world.missed(label)) for label in "acd"] == [(lines, [])] * 3


def test_a_certificate_may_close_as_soon_as_all_are_up_beside_a_removed_holder():
    world, lines, _ = b_alone_has_confirmed_lines("pair", 400, share=20_000)
    world.throttle("b", None, Throttle(250_000))
    world.start("ad")
    world.run_until(lambda: world.got("a"))
    world.run_until(world.all_are_up)
    world.change(close=True)
    world.rest()
    assert [(world.got(label), world.missed(label)) for label in "ad"] == [(lines, [])] * 2


def b_is_replaced_while_it_is_cut_off(design, loses):
    """b's lines are confirmed, and only a has them too."""
    world = World.running(design)
    rest = "c" * (design == "crash-3")
    world.stop(rest)
    lines = world.send("b", 3, confirm=True)
    world.cut("b")
    if loses:
        world.lose_folder("a")
    world.certify(design, f"a{rest}d")
    world.give_files("a" + rest)
    world.start("a" * loses + rest + "d")
    world.run(60)
    return world, lines


@pytest.mark.parametrize("design", ["pair", "crash-3"])
def test_all_are_not_up_while_a_removed_member_may_be_the_last_holder(design):
    world, lines = b_is_replaced_while_it_is_cut_off(design, loses=True)
    assert not world.all_are_up()
    assert health.UNINHERITED + "b" in world["a"].machine.health().warnings
    world.mend()
    world.run_until(world.all_are_up)
    world.change(close=True)
    world.rest()
    assert world.got("d") == lines


@pytest.mark.parametrize("design", ["pair", "crash-3"])
def test_an_absent_removed_member_alone_is_not_waited_for_even_after_a_later_loss(design):
    world, _ = b_is_replaced_while_it_is_cut_off(design, loses=False)
    assert world.all_are_up()
    world.lose_folder("a")
    world.start("a")
    world.run_until(world.all_are_up)


@pytest.mark.parametrize("word", ["attest", "close"])
def test_the_operator_ends_the_wait_for_a_removed_member_that_is_dead(word):
    world, _ = b_is_replaced_while_it_is_cut_off("pair", loses=True)
    world.crash("b")
    world["a"].machine.attest() if word == "attest" else world.change(close=True)
    world.run_until(world.all_are_up)


def test_a_removed_member_that_returns_after_the_closing_stops():
    world, _ = b_is_replaced_while_it_is_cut_off("pair", loses=False)
    world.change(close=True)
    world.mend()
    world.run_until(lambda: not world["b"].is_running)


@pytest.mark.parametrize(("design", "roster"), [("pair", "ae"), ("liar-4", "abce")])
def test_a_removed_member_hands_over_closed_epochs(design, roster):
    """Among four, the new member needs a's word as well as the removed one's."""
    world = World.running(design)
    leaver = world.roster[-1]
    lines = world.send("a", 3, confirm=True)
    for close in False, True:
        world.change(close=close)
        world.rest()
    world.cut(leaver)
    forgetful = "a" if design == "pair" else "bc"
    for label in forgetful:
        world.lose_folder(label)
    world.certify(design, roster)
    world.give_files(roster)
    world.start(forgetful + "e")
    world.run(5)
    world.mend()
    world.run_until(lambda: not world[leaver].is_running)
    world.run(1)
    assert (world.got("e"), world.missed("e")) == (lines, [])


def test_a_removed_member_that_waits_for_a_dead_peer_refuses_its_broadcasts_and_says_why():
    world = World.running("crash-3", share=20_000)
    world.send("c")
    world.crash("a")
    world.certify("pair", "ab")
    world.give_files("b")
    world.run_until(lambda: world["c"].machine.leaving)
    world.send("c", 100, 600)  # more than its window takes
    world.run(11)
    world.send("c", urgent=True)
    world.run(0.1)
    assert [each.refused for each in world.record.programs["c"].sent] == [False] + [True] * 101
    [warning] = world["c"].machine.health().warnings
    assert warning.startswith("this member has been removed")


def test_a_new_member_hears_a_peer_whose_removal_has_yet_to_begin():
    world = World.running("crash-3")
    world.certify("crash-4", "abcd")
    world.give_files("a")
    world.run(1)
    world.certify("liar-4", "bdef")
    world["d"].files = world.files
    world.start("d")
    world.run(10)
    assert world["d"].machine.epoch == (2, 0)
    assert world.shows("d", "a") == "up"
    assert world.send("a", gap=1) == world.got("d", kind="delivery")


NOBODY_IS_LEFT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="they may only be cut off")


@pytest.mark.parametrize("forgetful", ["e", pytest.param("de", marks=NOBODY_IS_LEFT)])
def test_nothing_waits_for_a_handover_that_too_few_attest(forgetful):
    world = World.running("crash-3")
    world.lose_folder("a")
    world.change("crash-3", "ade", via="b")
    world.run_until(lambda: not (world["b"].is_running or world["c"].is_running))
    for label in forgetful:
        world.lose_folder(label)
    world.certify("liar-4", "adef")
    world.give_files("ade")
    world.start("af" + forgetful)
    world.run(1)
    world.lose_folder("a")  # so that its peers know it is not new
    world.start("a")
    lines = world.send("a", confirm=True, gap=30)
    assert [world.got(label) for label in "adef"] == [lines] * 4
    assert world.record.programs["a"].sent[-1].confirmed_at


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like the holder of a lost past")
def test_a_new_group_without_first_start_is_up_once_a_member_that_never_ran_is_replaced():
    world = World()
    world.certify("crash-3", "abc")
    for label in "ab":
        world[label].start(gives_position=False)
    world.run(10)
    world.change("crash-3", "abd")
    world.run(60)
    assert world.all_are_up()


@pytest.mark.parametrize("close", [False, True])
def test_a_names_keys_stay_in_order_when_only_a_removed_member_serves_them(close):
    world = World.running("pair")
    lines = world.send("b", 20, 50_000, confirm=True)
    world.change("pair", ["a", "b2"])
    world.rest()
    world.change(close=close)
    world.rest()
    lines += world.send("b2", confirm=True)
    world.stop("a")
    world.change("pair", "ac", via=["b2"])
    world.run(30)
    assert world.got("c") == lines


def test_no_lane_waits_for_a_removed_origin_that_has_handed_over():
    world = short("liar-4")
    world.change("liar-4", "abce")
    world.rest()
    world.cut("d")
    thief, accomplice = liar_in(world, "d"), liar_in(world, "c", quiet=False)
    accomplice.manners.refuses = ()
    hidden, *chain = thief.chain(6, None, (1, 0))
    del world.tap.bodies[hidden.ref.hash]
    accomplice.name("abe", chain[-1])
    world.run(60)
    assert (world.got("e"), world.missed("e")) == (payloads(world, *chain), [("d", 1)])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nobody is left to tell it")
def test_a_removed_member_stops_though_its_only_neighbour_was_removed_while_it_restarted():
    world = World.running("two-crashes-5")
    world.cut("e", "abc")
    world.stop("e")
    world.change("crash-3", "abc")
    world.start("e")
    world.run(60)
    assert not world["e"].is_running
