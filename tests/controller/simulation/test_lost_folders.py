"""A member comes back on an empty folder or an old copy, and nobody is told."""

import pytest

from rbfoundry.controller.machine import wire
from testbed.controller.world import World
from tests.controller.simulation.situations import (
    ECHO,
    INIT,
    a_signs_a_slot_twice,
    delay,
    is_a,
    liar_in,
    payloads,
    rounds,
    short,
    vouches,
)

DESIGNS = ["pair", "crash-3", "uniform-3", "liar-4", "liar-5", "hub-4", "outage-4"]


@pytest.mark.parametrize("design", DESIGNS)
@pytest.mark.parametrize("copy", ["none", "before the first line", "halfway", "of the last moment"])
@pytest.mark.parametrize("changes", [0, 2])
def test_it_rejoins_by_itself_and_repeats_no_delivery(design, copy, changes):
    world = World.running(design)
    copies = {"none": None, "before the first line": world["b"].backup()}
    lines = world.send("a", 2) + world.send("b", 2, confirm=True)
    copies["halfway"] = world["b"].backup()
    for _ in range(changes):
        world.change()
    lines += world.send("b", 2, confirm=True) + world.send("a")
    copies["of the last moment"] = world["b"].backup()
    lines += world.send("a")
    world.lose_folder("b", copies[copy])
    world.start("b")
    lines += world.send("b", 2)
    world.rest()
    lines += world.send("a")
    world.rest()
    assert [world.got(label, kind="delivery") for label in world.roster] == [lines] * len(world.roster)
    assert rounds(world) == 0


def test_a_group_of_one_repeats_no_delivery_from_a_copy():
    world = World.running("alone")
    world["a"].program.paused = True
    lines = world.send("a", 2)
    copy = world["a"].backup()
    world.rest()
    world["a"].lose_folder(copy)
    world.start("a", gives_position=False)
    world.run(3)
    world.judge()
    assert world.got("a", kind="delivery") == lines


@pytest.mark.parametrize("design", ["pair", "two-crashes-3", "uniform-3", "uniform-5", "liar-4", "liar-5"])
@pytest.mark.parametrize("length", [1, 6])
@pytest.mark.parametrize("clock_error", [0, -3600])
def test_an_origin_that_signs_a_slot_twice_is_heard_by_all(design, length, clock_error):
    """Only b has the first line, and is away while a signs the second."""
    world = short(design)
    image = world["a"].backup()
    world.cut("ab", "cde")
    world.send("a", length, gap=0.01)
    world.stop("b")
    world.lose_folder("a", image)
    world["a"].clock_error = clock_error
    world.mend()
    world.start("a")
    world.run(3)
    lines = world.send("a", gap=0.0015)
    assert world.rest() < 20
    lines += world.send("a")
    world.rest()
    assert all(lines[-1] in world.got(label) for label in world.roster)


@pytest.mark.parametrize("restarts", [False, True])
def test_an_origin_asks_for_a_round_when_only_it_knows_that_its_slot_is_stuck(restarts):
    world = World.running("mixed-6")
    liar = liar_in(world, "f", quiet=False)
    liar.manners.votes = liar.manners.serves = ()
    lines = a_signs_a_slot_twice(world, "bc")
    if restarts:  # the next run has signed no fork, so it has no other reason to ask
        world.stop("a")
        world.start("a")
    world.rest()
    assert all(set(world.got(label)) == set(lines) for label in "abcde")
    assert rounds(world) == 1


@pytest.mark.parametrize("design", ["pair", "liar-4"])
def test_what_it_accepts_in_an_epoch_that_the_rest_have_left_reaches_all_in_order(design):
    world = World.running("pair" if design == "pair" else "three-crashes-4")
    copy, files = world["b"].backup(), world.files
    world.change(design)
    world.rest()
    world.lose_folder("b", copy)
    world["b"].files = files
    world.cut("b")
    world.start("b")
    world.run(3)
    lines = world.send("b", 3)
    world.crash("b")
    world.start("b")
    world.mend()
    lines += world.send("b", 3, gap=0.004)
    world.rest()
    world.change("liar-5", "abcde")
    world.rest()
    assert world.got("a", kind="delivery") == world.got("e") == lines


@pytest.mark.parametrize("fetcher", ["", "c"])
def test_such_lines_arrive_beside_a_liar_that_claims_them_and_though_their_origin_dies(fetcher):
    world = World.running("three-crashes-4")
    copy, files = world["b"].backup(), world.files
    world.change("mixed-6", "abcdef")
    world.rest()
    liar_in(world, "f", quiet=False).manners.serves = ()
    world.lose_folder("b", copy)
    world["b"].files = files
    world.cut("b")
    world.start("b")
    world.run(3)
    lines = world.send("b", 3)
    world.mend("b", fetcher or None)
    world.run(2)
    world.rest(dead="b" * bool(fetcher))
    assert [world.got(label) for label in "acde"] == [lines] * 4


def test_a_member_that_lost_its_folder_after_its_handover_hands_over_again():
    world = World.running("pair")
    files = world.files
    world.change()
    world.rest()
    world.lose_folder("a")
    world["a"].files = files
    world.cut("a")
    world.start("a")
    world.run(3)
    lines = world.send("a", urgent=True)
    world.rest()
    assert world.got("b") == lines


def test_a_voter_that_forgets_beside_a_liar_splits_nothing():
    """One liar and one crasher are allowed. e helps a to decide, and then votes for the other side."""
    world = World.running("mixed-6")
    liar = liar_in(world, "f")
    first, second, image = liar.sign(), liar.sign(), world["e"].backup()
    world.cut("abe", "cd")
    liar.broadcast("abe", first, types=[INIT, ECHO])
    liar.vote("a", first)
    world.run(0.1)
    assert [world.got(label) for label in "abe"] == [payloads(world, first), [], []]
    world.lose_folder("e", image)
    world.cut("ab", "ef")
    world.mend("e", "cd")
    world.start("e")
    world.run(0.1)
    liar.vouch("e")
    world.run(3)
    liar.broadcast("cde", second)
    world.run(3)
    assert world.got("c") == payloads(world, second)
    world.rest()
    assert all(payloads(world, first)[0] in world.got(label) for label in "abcde")


def test_under_a_uniform_model_what_a_lost_folder_delivered_reaches_all():
    world = World.running("uniform-3")
    world.cut("c")
    world.hold("a", "b", trap=vouches)
    lines = world.send("a")
    assert world.got("a") == lines
    world.stop("b")
    world.lose_folder("a")
    world.mend()
    world.start("a")
    world.run(3)
    world.send("a")
    world.rest()
    assert lines[0] in world.got("c")


@pytest.mark.parametrize("dead", ["b", "ab"])
def test_a_member_that_has_only_voted_for_such_a_line_asks_for_a_round(dead):
    """a delivers on the votes of b and c, and loses its folder. b dies, and the rest take a's next line."""
    world = World.running("uniform-5")
    image = world["a"].backup()
    world.cut("abc", "de")
    world.hold("a", "c")
    lines = world.send("a")
    assert (world.got("a"), world.got("c")) == (lines, [])
    world.crash("b")
    world.lose_folder("a", image)
    world.cut("c")
    world.mend("a", "de")
    world.start("a")
    lines += world.send("a", gap=3)
    assert world.got("d") == lines[1:]
    world.rest(dead=dead)
    assert world.got("d") == lines[::-1]


@pytest.mark.parametrize("size", [0, 50_000])
def test_it_recovers_though_what_it_had_voted_for_was_lost_with_its_folder(size):
    world = World.running("liar-4")
    world.hold("bcd", "a")
    world.cut("a", "cd")
    world.send("a", 20, size)
    world.lose_folder("a")
    world.rest()
    assert delay(world, "a") < 0.1


def test_what_only_a_lost_folder_had_holds_up_no_later_line():
    world = short("two-crashes-3")
    world.cut("a")
    world.send("a", 12)
    world.mend()
    world.hold("a", trap=is_a(wire.Batch))
    world.run(1)
    assert not world.got("b")
    world.lose_folder("a")
    world.rest()
    assert delay(world, "a") < 0.1


@pytest.mark.parametrize("clock_error", [-3600, 0])
@pytest.mark.parametrize("holders", ["all", "one is slow"])
def test_its_versions_rise_though_its_clock_went_back_with_its_folder(clock_error, holders):
    world = World.running("liar-4")
    copy = world["a"].backup()
    world["a"].clock_error = 3600
    world.send("a", 3, 3000, confirm=True)
    world.lose_folder("a", copy)
    world["a"].clock_error = clock_error
    if holders != "all":
        world.hold("b", "a", trap=is_a(wire.Batch))
    world.start("a")
    world.send("a")
    world.run(8)
    world.rest()
    versions = [event.version for event in world.record.programs["c"].events]
    assert len(versions) == 4
    assert versions == sorted(versions)


@pytest.mark.parametrize("urgent", [True, False])
@pytest.mark.parametrize("slow", ["", "b", "bcd"])
def test_its_versions_rise_above_those_of_its_other_lane(urgent, slow):
    world = World.running("liar-4")
    world.send("a", 8, 200_000, urgent=not urgent, confirm=True)
    world.rest()
    world.lose_folder("a")
    world["a"].clock_error = -3600
    world.hold(slow, "a", trap=is_a(wire.Batch))
    world.start("a")
    [newest] = world.send("a", urgent=urgent, gap=3)
    world.rest()
    assert max(world.record.programs["c"].events, key=lambda event: event.version).payload == newest


def lose_lines_and_an_hour(world, count):
    """a starts on an old image with its clock set back. Only b, which is down, has its lines."""
    image = world["a"].backup()
    world.cut("c")
    lost = world.send("a", count, gap=0.1)
    world.stop("b")
    world.lose_folder("a", image)
    world["a"].clock_error = -3600
    world.mend()
    world.start("a")
    world.run(5)
    return lost


@pytest.mark.parametrize("urgent", [True, False])
@pytest.mark.parametrize("restarts", [True, False])
def test_its_versions_rise_above_a_lost_branch_that_it_meets_after_its_start(urgent, restarts):
    world = World.running("crash-3")
    lost = lose_lines_and_an_hour(world, 2)
    world.send("a", 3, gap=0.1)
    world.rest()
    if restarts:
        world.crash("a")
        world.rest()
    [newest] = world.send("a", urgent=urgent)
    world.rest()
    assert {*lost} <= {*world.got("c")}
    assert max(world.record.programs["c"].events, key=lambda event: event.version).payload == newest


@pytest.mark.parametrize("changes", [False, True])
def test_a_line_that_was_overtaken_stays_lower_though_a_lost_branch_has_come(changes):
    world = World.running("crash-3")
    lose_lines_and_an_hour(world, 3)
    machine = world["a"].machine
    machine.origin._queues[False].sign_at = machine.context.now + 20  # as a full window would hold it up
    sent = world.send("a") + world.send("a", urgent=True)
    world.start("b")
    world.run(10)
    if changes:
        world.change()
    world.run(20)
    sent += world.send("a")
    world.rest()
    versions = {event.payload: event.version for event in world.record.programs["c"].events}
    assert sorted(sent, key=versions.__getitem__) == sent


def test_a_clock_that_ran_ahead_outranks_none_of_its_origins_later_lines():
    world = World.running("liar-4")
    lines = []
    for error in 3e8, 0, -3e8:
        world["a"].clock_error = error
        lines += world.send("a")
        world.crash("a")
        world.start("a")
        lines += world.send("a", urgent=True)
        world.change()
    world.rest()
    events = sorted(world.record.programs["c"].events, key=lambda event: event.version)
    assert [event.payload for event in events] == lines


@pytest.mark.parametrize("withholds", [False, True])
def test_a_liar_cannot_have_a_line_delivered_again_if_a_peer_in_reach_has_it(withholds):
    world = short("mixed-6")
    liar = liar_in(world, "f", quiet=False)
    signed = liar.chain(2)
    liar.broadcast("abcde", *signed)
    world.rest()
    world.lose_folder("e")
    world.cut("e", "f")
    world.start("e")
    world.run(0.05 if withholds else 3)
    world.mend()
    world.run(0.05)
    liar.broadcast("e", *signed)
    world.rest()
    assert world.got("e", kind="delivery") == payloads(world, *signed)


def test_restarts_and_losses_that_have_finished_do_not_add_up():
    world = World.running("uniform-3")
    lines = []
    for label in "abcabc":
        lines += world.send(label, confirm=True)
        world.lose_folder(label)
        world.rest()
    assert sorted(world.got("c", kind="delivery")) == sorted(lines)


@pytest.mark.parametrize("peers", ["run", "restart", "change"])
def test_a_false_first_start_repeats_no_delivery_and_no_position(peers):
    world = World.running("liar-4")
    lines = world.send("a")
    world.lose_folder("d")
    if peers == "restart":
        world.crash("abc")
        world.start("abc")
    elif peers == "change":
        world.change()
    world["d"].start(gives_position=False, first_start=True)
    world.run(5)
    events = world.record.programs["d"].events
    assert world.got("d", kind="delivery") == lines
    assert len({event.position for event in events}) == len(events)


def test_nor_does_it_if_a_peer_that_never_met_the_member_connects_first():
    world = World.running("three-crashes-4")
    lines = world.send("a")
    world.lose_folder("c")
    world.lose_folder("d")
    world.start("c")
    world.run(5)
    world.cut("d", "ab")
    world["d"].start(gives_position=False, first_start=True)
    world.run(1)
    world.mend()
    world.run(5)
    assert world.got("d", kind="delivery") == lines
