"""A start learns its own past before it confirms anything."""

import pytest

from rbfoundry.controller.config import Limits
from rbfoundry.controller.events import NotConfirmed
from rbfoundry.controller.machine import batches, wire
from rbfoundry.controller.machine.health import SUSPECT, UNHELD, UNSETTLED
from rbfoundry.controller.machine.origin import leave_unsent
from rbfoundry.core.errors import InputError
from testbed.controller import hardship
from testbed.controller.designs import DESIGNS, EAGER, Design
from testbed.controller.network import Throttle
from testbed.controller.world import World
from tests.controller.simulation.situations import SHARE, is_a, liar_in, short


@pytest.fixture(autouse=True)
def larger_groups(monkeypatch):
    for n, f in (7, 2), (7, 3), (10, 3):
        monkeypatch.setitem(DESIGNS, f"{f}-of-{n}", Design(n, (EAGER,), (f"crash:{f}",)))


def sent(world, label, payload):
    return next(each for each in world.record.programs[label].sent if each.payload == payload)


def fate(world, payload):
    """Of a line of a."""
    line = sent(world, "a", payload)
    fates = {"refused": line.refused, "confirmed": line.confirmed_at, "failed": line.failed_at}
    return next((name for name, holds in fates.items() if holds), "accepted" if line.line else "waits")


def id_of(world, payload):
    line = sent(world, "a", payload).line
    return f"{line.batch.hex()}{line.index:03x}"


def by_version(world, label):
    versions = {event.payload: event.version for event in world.record.programs[label].events if event.line}
    return sorted(versions, key=versions.get)


def restart(world, labels):
    world.crash(labels)
    world.start(labels)
    world.run(3)


def a_forgets_beside_c(world, folder, count=1, set_back="ac"):
    """Only b, which is cut off, has the lines that a has confirmed. a comes back without them."""
    image = world["a"].backup() if folder == "image" else None
    world.stop("c")
    restart(world, "a")  # so that c has not heard of that run either
    world["a"].machine.attest()
    lines = world.send("a", count, confirm=True)
    assert fate(world, lines[-1]) == "confirmed"
    world.lose_folder("a", image)
    for label in set_back:
        world[label].clock_error = -3600
    world.cut("b")
    world.start("ca")
    world.run(3)
    return lines


@pytest.mark.parametrize("urgent", [False, True])
def test_nothing_is_signed_in_an_epoch_that_is_known_to_be_closed(urgent):
    world = World.running("pair")
    world.send("a", urgent=urgent)
    copy = world["a"].backup()
    world.send("a", 5, urgent=urgent)
    world.change("crash-3", "abc")
    world.rest()
    world.change(close=True)
    world.rest()
    world.lose_folder("a", copy)
    world.cut("a")
    world.start("a")
    [line] = world.send("a", urgent=urgent, gap=6)
    assert sent(world, "a", line).line is None
    world.rest()
    assert all(line in world.got(label) for label in "abc")


@pytest.mark.parametrize("restarts", [0, 1])
def test_an_empty_folder_does_not_count_itself_and_says_for_whom_it_waits(restarts):
    world = World.running("crash-3")
    lines = a_forgets_beside_c(world, "empty")
    restart(world, "a" * restarts)
    lines += world.send("a", confirm=True, gap=60)
    assert fate(world, lines[-1]) == "waits"
    assert SUSPECT + "b" in world["a"].health().warnings
    assert world.shows("c", "a") == "recovering"
    world.rest()
    assert by_version(world, "c") == lines


@pytest.mark.parametrize(("folder", "urgent"), [("image", False), ("image", True), ("empty", True)])
def test_a_line_that_went_out_below_a_lost_one_is_never_confirmed(folder, urgent):
    world = World.running("crash-3")
    lines = a_forgets_beside_c(world, folder)
    [early] = world.send("a", urgent=urgent, confirm=True, gap=30)
    assert (fate(world, early), world.got("c")) == ("accepted", [early])
    world.rest()
    assert fate(world, early) == "failed"
    restart(world, "a")
    with pytest.raises(NotConfirmed, match="lost its folder"):
        world["a"].machine.is_confirmed(id_of(world, early))
    assert world["a"].machine.is_confirmed(id_of(world, lines[0])) or not urgent
    lines += world.send("a")
    world.rest()
    assert by_version(world, "c") == [early, *lines]


@pytest.mark.parametrize("folder", ["empty", "image"])
def test_nothing_is_confirmed_at_an_old_place(folder):
    world = short("crash-3")
    a_forgets_beside_c(world, folder, count=10, set_back="")
    [line] = world.send("a", confirm=True, gap=8)
    assert fate(world, line) != "confirmed"
    world.rest()
    assert fate(world, line) == ("failed" if folder == "image" else "confirmed")
    assert folder == "image" or all(line in world.got(label) for label in "abc")


def test_a_waiting_line_is_refused_if_it_could_only_outrank_the_alarm_that_passed_it():
    world = World.running("crash-3")
    a_forgets_beside_c(world, "empty")
    lines = world.send("a") + world.send("a", urgent=True) + world.send("a")
    world.rest()
    assert [fate(world, line) for line in lines] == ["refused", "failed", "confirmed"]


def test_early_alarms_come_once_and_are_confirmed_when_the_absent_return():
    world = World.running("3-of-7")
    world.crash("efg")
    restart(world, "abcd")
    lines = world.send("a", 2, urgent=True, confirm=True, gap=20)
    assert (world.got("b"), fate(world, lines[0])) == (lines, "accepted")
    world.rest()
    assert world.got("b") == world.got("g") == by_version(world, "g") == lines
    assert fate(world, lines[0]) == "confirmed"


@pytest.mark.parametrize("clock_error", [0, -1e9])
def test_a_sound_folder_sends_beside_three_dead_of_seven_and_confirms_once_attested(clock_error):
    world = World.running("3-of-7")
    lines = world.send("a")
    world.crash("efg")
    world["a"].clock_error = clock_error
    for _ in range(2):  # an attestation holds for one run
        restart(world, "a")
        lines += world.send("a", confirm=True, gap=20)
        assert (by_version(world, "b"), fate(world, lines[-1])) == (lines, "accepted")
        assert world.shows("b", "a") == "up"
        assert UNSETTLED + "e, f, g" in world["a"].health().warnings
        world["a"].machine.attest()
        world.run(3)
        assert fate(world, lines[-1]) == "confirmed"


@pytest.mark.parametrize(("restarted", "outcome"), [("a", "confirmed"), ("abcdef", "accepted")])
def test_witnesses_let_a_start_confirm_beside_a_dead_member(restarted, outcome):
    world = World.running("3-of-7")
    world.send("a")
    world.crash("g")
    restart(world, restarted)
    assert fate(world, *world.send("a", confirm=True, gap=20)) == outcome


def test_a_peer_is_no_witness_until_it_holds_what_it_may_have_forgotten():
    world = World.running("two-crashes-5")
    world.cut("de")
    lines = world.send("a", size=2000, confirm=True)
    world.cut("c")
    world.lose_folder("b")
    world.hold("a", "b", trap=is_a(wire.Batch))
    world.start("b")
    world.run(3)
    world.lose_folder("a")
    world.mend()
    world.cut("c")
    world.start("a")
    lines += world.send("a", gap=20)
    assert fate(world, lines[-1]) == "waits"
    world.rest()
    assert world.got("e") == lines


def test_an_alarm_from_an_empty_folder_outranks_what_its_peers_show():
    world = World.running("3-of-7")
    lines = world.send("a", urgent=True)
    world.crash("abcdefg")
    world.lose_folder("a")
    world["a"].clock_error = -1e9
    world.start("abcdef")
    lines += world.send("a", urgent=True, gap=5)
    assert by_version(world, "b") == lines


@pytest.mark.parametrize("set_back", ["", "a", "c"])
def test_an_image_beside_a_right_clock_outranks_its_lost_runs_while_their_holder_is_away(set_back):
    world = World.running("crash-3")
    lines = a_forgets_beside_c(world, "image", set_back=set_back)
    lines += world.send("a", urgent=True)
    world.rest()
    assert (by_version(world, "c"), fate(world, lines[-1])) == (lines, "confirmed")


def test_a_larger_group_does_not_skip_what_the_smaller_one_confirmed():
    world = World.running("crash-3", share=SHARE)
    world.stop("c")
    lines = world.send("a", 8, confirm=True)
    world.hold("ab", "cdefg", trap=lambda message: type(message) is wire.Batch and message.header.slot < 4)
    world.start("c")
    world.change("2-of-7", "abcdefg")
    world.run(2)
    world.cut("ab")
    world.run(60)
    world.rest()
    assert world.got("c") == world.got("g") == lines


def test_a_start_does_not_wait_for_a_dead_member_of_a_group_that_has_since_grown():
    world = World.running("crash-3")
    world.change("3-of-10", "abcdefghij")
    world.rest()
    world.crash("c")
    world.lose_folder("a")
    world.start("a")
    assert fate(world, *world.send("a", confirm=True, gap=5)) == "confirmed"


def test_a_liar_that_holds_a_change_up_does_not_hold_up_a_start():
    world = World.running("liar-4")
    liar_in(world, "d")
    world.certify("liar-5", "abcde")
    world.give_files("a")
    world.run(1)
    restart(world, "a")
    assert fate(world, *world.send("a", confirm=True)) == "confirmed"
    assert world["a"].machine.epoch == (1, 0)


def test_nothing_is_confirmed_under_a_change_that_the_earlier_group_could_deny():
    world = World.running("pair")
    world.stop("b")
    world.change("crash-3", "abc")
    [line] = world.send("a", confirm=True, gap=20)
    assert (world.got("c"), fate(world, line)) == ([line], "accepted")
    assert UNSETTLED + "b" in world["a"].health().warnings
    world.rest()
    assert fate(world, line) == "confirmed"


def test_an_early_line_is_not_confirmed_by_a_later_run():
    world = World.running("crash-3")
    world.stop("c")
    restart(world, "a")
    [line] = world.send("a", confirm=True)
    for lose in False, True:
        world.lose_folder("a") if lose else world.crash("a")
        world.rest()
        with pytest.raises(InputError, match="lost folder knew" if lose else "stopped before") as caught:
            world["a"].machine.is_confirmed(id_of(world, line))
        assert isinstance(caught.value, NotConfirmed) != lose
    assert (fate(world, line), world.got("c")) == ("failed", [line])


def test_a_pair_confirms_only_with_both_also_across_a_restart():
    world = World.running("pair")
    world.stop("b")
    [line] = world.send("a", confirm=True, gap=20)
    assert UNHELD + "b" in world["a"].health().warnings
    restart(world, "a")
    assert not world["a"].machine.is_confirmed(id_of(world, line))
    world.rest()
    assert fate(world, line) == "confirmed"


@pytest.mark.parametrize("limits", [Limits(history_bytes=1), Limits(window=1)], ids=["disk", "memory"])
def test_a_pair_with_one_dead_goes_on_within_its_bounds_and_gives_up_the_oldest(limits):
    world = short("pair", limits=limits)
    world.stop("b")
    lines = world.send("a", 200)
    world.run(10)
    assert world.got("a") == lines
    assert world["a"].health().unconfirmed <= 32
    assert world["a"].machine.context.own_lane(False).state.kept_bytes <= max(SHARE, limits.history_bytes)
    world.rest()
    assert (fate(world, lines[0]), fate(world, lines[-1])) == ("failed", "confirmed")


def test_a_line_that_all_hold_is_not_confirmed_until_it_is_stable():
    world = World.running("uniform-5")
    world.cut("bcde", "bcde")
    world.hold("a", "cde", trap=is_a(wire.Status))
    [line] = world.send("a", confirm=True, gap=7)
    world.judge()
    assert (world.got("a"), fate(world, line)) == ([line], "accepted")


def test_a_start_keeps_to_the_past_that_it_was_shown_though_its_links_break():
    world = World.running("liar-4")
    lines = world.send("a", size=50_000, confirm=True, gap=1)
    world.lose_folder("a")
    world["a"].clock_error = -3600
    world.hold("bcd", "a", trap=is_a(wire.Batch))
    world.start("a")
    lines += world.send("a", gap=5)
    world.cut("a")
    world.run(30)
    world.rest()
    assert by_version(world, "b") == lines
    assert len(world.record.heads(("a", False))) == 1


def test_an_empty_folder_does_not_vote_until_it_has_caught_up():
    world = World.running("uniform-3")
    world.stop("c")
    world.send("b", confirm=True)
    world.lose_folder("a")
    world.cut("b")
    world.start("ac")
    began = world.now
    lines = world.send("c", gap=8)
    assert not [vote for vote in world.record.votes if vote.sender == "a" and vote.at >= began]
    world.rest()
    assert world.got("b", "c") == lines


def test_a_false_first_start_repeats_no_delivery_while_those_that_know_it_are_away():
    world = World()
    world.certify("crash-3", "abc")
    world.start("ab")
    world.run(5)
    lines = world.send("b")
    world.lose_folder("a")
    world.start("c")
    world.run(5)
    world.cut("b")
    world["a"].start(gives_position=False, first_start=True)
    world.run(10)
    assert (world.got("a", kind="delivery"), world.got("a", kind="replayed")) == (lines, lines)


@pytest.mark.parametrize("design", ["crash-4", "liar-4"])
def test_a_new_keys_lines_come_after_the_old_keys(design):
    world = World.running(design)
    world.stop("c")
    lines = world.send("d", 20, 50_000, confirm=True)
    world.change(design, ["a", "b", "c", "d2"])
    world.run(10)
    lines += world.send("d2", gap=5)
    world.hold(["a", "b", "d2"], "c", trap=is_a(wire.Batch))
    world.start("c")
    world.run(1)
    world.rest()
    assert world.got("c") == lines


@pytest.mark.parametrize("urgent", [False, True])
def test_a_new_keys_lines_come_after_those_that_only_its_folder_holds(urgent):
    world = World.running("liar-4")
    world.cut("d")
    lines = world.send("d", 20, urgent=urgent)
    world.stop("d")
    world.certify(roster=["a", "b", "c", "d2"])
    world.give_files("abc")
    world.run(5)
    world.mend()
    world["d2"].take_folder_of(world["d"])
    world.hold(["d2"], "abc", trap=is_a(wire.Batch))
    world.start(["d2"])
    lines += world.send("d2", urgent=urgent, gap=1)
    world.rest()
    assert world.got("a") == world.got("b") == world.got("c") == lines


@pytest.mark.parametrize("away", [0, 30])
def test_a_break_in_its_links_does_not_let_a_new_keys_lines_pass_the_old_keys(away):
    world = World.running("liar-4")
    world.stop("c")
    lines = world.send("d", 20, 50_000, confirm=True)
    world.change(roster=["a", "b", "c", "d2"])
    world.run(10)
    lines += world.send("d2", gap=5)
    world.throttle(["a", "b", "d2"], "c", Throttle(200_000))
    world.start("c")
    world.run(3)
    world.cut("c")
    world.run(away)
    world.rest()
    assert world.got("c") == lines


@pytest.mark.parametrize("via", ["a", "b2"])
def test_a_change_of_epoch_does_not_reverse_the_keys_of_a_pair(via):
    world = World.running("pair")
    lines = world.send("b", 20, 50_000, confirm=True)
    world.change(roster=["a", "b2"])
    world.rest()
    lines += world.send("b2", gap=5)
    world.lose_folder("a")
    before = len(world.got("a"))
    world.throttle(["b2"], "a", Throttle(100_000))
    world.start("a")
    lanes = world["a"].machine.context.lanes
    world.run_until(lambda: 4 in lanes and lanes[4].state.highest)  # it holds the new key's line
    world.change(via=[via])
    world.rest()
    assert world.got("a")[before:] == lines


def test_a_new_keys_first_alarm_does_not_wait_for_a_peer_that_handed_over_before_it_died():
    world = World.running("crash-3")
    world.change(roster=["a", "b2", "c"])
    world.rest()
    world.stop("c")
    world.run(0.1)
    assert world.send("b2", urgent=True, gap=1) == world.got("a")


@pytest.mark.parametrize("delay", [0.3, 0.34, 0.38, 0.42])
def test_an_empty_folder_gets_three_keys_lines_in_order_after_a_closing(delay):
    world = World.running("liar-4")
    lines = world.send("a", 20, 50_000)
    for key in "a2", "a3":
        world.change(roster=[key, *"bcd"])
        world.rest()
        lines += world.send(key, *((20, 50_000) if key == "a2" else ()))
    world.rest()
    world.change(close=True)
    world.rest()
    lines += world.send("a3")
    world.lose_folder("b")
    before = len(world.got("b"))
    world.throttle(["a3", *"cd"], "b", Throttle(round(1e6 / delay)))
    world.start("b")
    world.run(10)
    world.rest()
    assert world.got("b")[before:] == lines


def test_an_empty_folder_gets_the_middle_keys_closed_lines_first_while_the_last_key_sends():
    world = World.running("liar-4")
    lines = world.send("a", 3)
    for key in "a2", "a3":
        world.change(roster=[key, *"bcd"])
        world.rest()
        lines += world.send(key, 3)
    world.rest()
    world.change(close=True)
    world.rest()
    lines += world.send("a3")
    world.lose_folder("b")
    before = len(world.got("b"))
    world.start("b")
    lines += world.send("a3", 100)
    world.rest()
    assert world.got("b")[before:] == lines


def test_the_liar_of_a_pair_cannot_drive_the_other_past_the_last_round():
    world = World.running("lying-pair")
    liar, machine = liar_in(world, "b", quiet=False), world["a"].machine
    last, bundle = (1 << 32) - 1, machine.context.running.bundle
    signature = liar.key.sign(batches.READY, batches.ready_text(machine.chain.latest, last, bundle))
    liar.say("a", wire.Hello(1, last, bundle, [(1, signature)], [], wire.Folder(b"", b""), None))
    world.run(40)
    machine.epochs.ask([machine.context.own_lane(False)])  # as nine forks of the liar would make it
    lines = world.send("a", gap=40)
    assert (machine.epoch, world.got("a")) == ((1, last), lines)


def test_a_new_key_goes_on_without_an_absent_holder_whose_lines_then_come_as_replayed_and_rank_lower():
    world = World.running("two-crashes-3", share=SHARE)
    world.stop("c")
    lines = world.send("b", 8)
    world.hold(
        "ab", ["c", "b2"], trap=lambda message: type(message) is wire.Batch and message.header.slot < 4
    )
    world.change(roster=["a", "b2", "c"])
    world.start("c")
    world.run(2)
    world.cut("ab")
    new = world.send("b2", gap=30)
    assert world.got("c") == new  # for all that it can tell, a and b are dead
    world.rest()
    assert (world.got("c", kind="replayed"), by_version(world, "c")) == (lines, lines + new)


def test_an_alarm_goes_above_a_past_that_cannot_be_fetched_while_the_rest_waits_for_it():
    world = World.running("liar-4")
    [*_, lost] = world.send("a", 3, urgent=True)
    world.send("b", gap=4)
    world.lose_folder("a")
    world.hold("bcd", "a", trap=is_a(wire.Batch))
    world.start("a")
    [line] = world.send("a", urgent=True, gap=90)
    assert world.shows("a", "a") == "recovering"
    world.rest()
    before, after = (world.record.batches[sent(world, "a", each).line.batch].place for each in (lost, line))
    assert before < after
    assert fate(world, line) == "confirmed"


def test_a_receipt_confirms_only_what_its_sender_has():
    world = World.running("pair")
    lines = world.send("a", confirm=True)
    world.hold("a", "b")
    lines += world.send("a", confirm=True, gap=5)
    assert [fate(world, line) for line in lines] == ["confirmed", "accepted"]


def test_a_start_takes_a_line_that_only_its_coming_epoch_allows():
    world = World.running("crash-3")
    world.change(prefixes={"a": (b"z",)})
    world.stop("a")
    world.change()
    world.give_files("a")
    world.start("a")
    assert fate(world, *world.send("a", confirm=True, gap=5)) == "confirmed"


def test_a_witness_stays_one_when_it_is_told_of_a_batch_that_it_never_gets():
    world = World.running("3-of-7")
    world.crash("fg")
    world.cut("a")
    world.send("a")
    world.mend()
    world.hold("bcde", "a")
    world.run(2)
    world.crash("a")
    world.mend()
    world.start("a")
    assert fate(world, *world.send("a", confirm=True, gap=20)) == "confirmed"


@pytest.mark.parametrize("seed", [700194, 700687])
def test_a_new_keys_first_line_may_be_stable_as_soon_as_an_epoch_begins(seed):
    assert hardship.simulate(seed)


@pytest.mark.parametrize("design", ["3-of-7", "crash-3"])
def test_a_new_group_sends_without_first_start_while_one_member_is_absent(design):
    world = World()
    world.certify(design, "abcdefg"[: DESIGNS[design].n])
    for label in world.roster[:-1]:
        world[label].start(gives_position=False)
    assert world.send("a", gap=30) == world.got("b")


def test_confirmed_lines_keep_their_order_around_an_early_alarm():
    world = World.running("crash-3")
    world.cut("c")
    lines = world.send("a", urgent=True, confirm=True)
    world.lose_folder("a")
    world.mend()
    world.cut("b")
    world.start("a")
    world.send("a", urgent=True, gap=5)
    world.rest()
    lines += world.send("a", urgent=True, confirm=True)
    world.change("crash-4", "abcd")
    world.rest()
    assert [line for line in world.got("d") if line in lines] == lines


def test_an_early_alarm_costs_a_later_member_none_of_the_history():
    world = World.running("crash-3", share=SHARE)
    world.cut("c")
    lines = world.send("a", 40, urgent=True, confirm=True)
    world.lose_folder("a")
    world.mend()
    world.cut("b")
    world.start("a")
    world.send("a", urgent=True, gap=5)
    world.rest()
    world.send("a", urgent=True, gap=20)
    world.change("crash-4", "abcd")
    world.rest()
    reader = world["d"].machine.open_reader(0)
    world.run(4)
    kept = {getattr(event, "payload", None) for event in reader.read()}
    assert kept >= set(lines)


@pytest.mark.parametrize("restarts", [0, 1, 3])
def test_an_early_line_is_still_confirmed_after_a_lost_folder(restarts):
    world = World.running("crash-3")
    world.stop("c")
    restart(world, "a")
    [line] = world.send("a", confirm=True)
    world.rest()
    assert fate(world, line) == "confirmed"
    world.lose_folder("a")
    world.rest()
    world.run(3)
    for _ in range(restarts):
        restart(world, "a")
    assert world["a"].machine.is_confirmed(id_of(world, line))


NO_CLOCK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only that disk knew the higher number"
)


@pytest.mark.parametrize("set_back", ["a", pytest.param("ab", marks=NO_CLOCK)])
def test_a_pairs_returning_disk_outranks_no_later_confirmed_line(set_back):
    world = World.running("pair")
    world.cut("a")
    restart(world, "a")
    restart(world, "a")
    lines = world.send("a")
    disk = world["a"].backup()
    world.lose_folder("a")
    for label in set_back:
        world[label].clock_error = -3600
    world.rest()
    lines += world.send("a", confirm=True)
    world.lose_folder("a", disk)
    world.rest()
    world.run(30)
    assert by_version(world, "b") == lines


def test_a_removed_member_that_cannot_leave_gives_up_its_lines():
    world = World.running("crash-3")
    world.hold("a", "bc")
    [line] = world.send("a", confirm=True)
    world.change("pair", "bc", via="b")
    world.run(12)
    assert world["a"].is_running
    assert fate(world, line) == "failed"


@pytest.mark.parametrize("trouble", ["reset", "cut", "change", "restart"])
@pytest.mark.parametrize("after", [1, 3])
@pytest.mark.parametrize("design", ["pair", "crash-3", "liar-4"])
def test_an_empty_folder_is_not_up_before_it_has_the_history(design, after, trouble):
    world = World.running(design, share=1_000_000)
    lines = world.send("a", 30, 100_000, confirm=True, gap=0.1)
    world.change()
    world.lose_folder("b")
    before = len(world.got("b"))
    world.throttle("acd", "b", Throttle(500_000))
    world.start("b")
    world.run(after)
    if trouble == "change":
        world.change()
    elif trouble == "restart":
        world.crash("b")
        world.start("b")
    else:
        world.cut("b")
        world.run(5 * (trouble == "cut"))
        world.mend()
    world.run_until(lambda: "up" in (world.shows("a", "b"), world.shows("b", "b")))
    assert len(world.got("b")[before:]) >= len(lines) - 10  # it holds the last share


def test_a_peers_copy_from_before_a_closing_does_not_make_an_origin_doubt_its_own_run():
    world = short("crash-3")
    world.send("a")
    copy = world["c"].backup()
    world.send("a", 20)
    for close in False, True:
        world.change(close=close)
        world.rest()
    world.run(4)
    world.lose_folder("c", copy)
    world.hold("b", "a")
    [line] = world.send("a", confirm=True)
    world.start("c")
    world.run(1)
    world.rest()
    assert fate(world, line) == "confirmed"


@pytest.mark.parametrize("has_left", [False, True])
@pytest.mark.parametrize("reaches_b", [False, True])
def test_a_start_learns_what_only_a_removed_member_knew(has_left, reaches_b):
    world = World.running("crash-3")
    world.stop("c")
    world.run(1)
    restart(world, "a")  # only b has this claim
    world.hold("a", "" if reaches_b else "b")
    lines = world.send("a")
    disk = world["a"].backup()
    world.lose_folder("a")
    world.mend()
    world.cut("" if has_left else "b")
    world.certify(roster="acd")
    world.give_files("ac")
    for label in "acd":
        world[label].clock_error = -3600
    world.start("cd")
    world.run(10)
    assert world["b"].is_running != has_left
    world.start("a")
    lines += world.send("a", confirm=True, gap=20)
    assert fate(world, lines[-1]) == ("confirmed" if has_left else "waits")
    assert has_left or SUSPECT + "b (removed, until closing)" in world["a"].health().warnings
    world.rest()
    world.lose_folder("a", disk)
    world.rest()
    assert by_version(world, "d") == lines


@pytest.mark.parametrize("later", [0, 1])
def test_a_copy_from_before_the_first_start_does_not_resend_what_an_upgrade_left(later):
    world = World()
    world.certify("crash-3", "abc")
    for payload in (lines := [b"open", b"close"]):
        leave_unsent(world["a"].store, payload, urgent=False)
    world["a"].store.commit()
    world["a"].store.sync()
    copy = world["a"].backup()
    world.start("abc")
    world.run(1)
    lines += world.send("a", later)
    world.lose_folder("a", copy)
    world.start("a")
    lines += world.send("a", gap=5)
    assert world.got("b") == lines


def test_a_reset_does_not_make_an_empty_folder_fork_its_lane():
    world = World.running("liar-4")
    world.send("a", 20, 50_000, confirm=True)
    world.change()
    world.lose_folder("a")
    world.throttle("bcd", "a", Throttle(200_000))
    world.start("a")
    world.send("a", confirm=True, gap=3)
    world.reset("a")
    world.run(10)
    world.rest()
    assert len(world.record.heads(("a", False))) == 1
