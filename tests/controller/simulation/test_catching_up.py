"""A member that returns gets what its peers hold, in order, and is told truly what it lacks."""

from itertools import count

import pytest

from rbfoundry.controller.config import Limits
from rbfoundry.controller.machine import wire
from testbed.controller.network import Throttle
from testbed.controller.world import World
from tests.controller.simulation.situations import is_a, liar_in, rounds, short

TWO_MBIT = 250_000


def lagging(design="liar-4", keepers="d", lines=100, size=600, origins="a", share=20_000):
    """c lacks those lines, and of its peers only the keepers have more of them than a share."""
    world = short(design, keepers + "c", share)
    world.stop("c")
    sent = [line for origin in origins for line in world.send(origin, lines, size, gap=0.02 + size / 1e7)]
    world.run(4)
    return world, sent


def slow_down(world, senders, bytes_per_second):
    for sender in senders:
        world.throttle(sender, None, Throttle(bytes_per_second))


def distance(world, label, seconds):
    for other in world.members:
        world.network.route(label, other).latency = world.network.route(other, label).latency = seconds


def gets_all(world, lines, seconds=200):
    if not world["c"].is_running:
        world.start("c")
    world.run_until(lambda: world.missed("c") or len(world.got("c")) >= len(lines), seconds, step=0.5)
    assert (sorted(world.got("c")), world.missed("c")) == (sorted(lines), [])
    world.judge()


def gets_the_last(world, lines, seconds):
    world.run_until(lambda: lines[-1] in world.got("c"), seconds, step=0.1)
    world.judge()
    assert sum(count for _, count in world.missed("c")) + len(world.got("c")) == len(lines)


@pytest.mark.parametrize("design", ["crash-4", "liar-4", "liar-5"])
@pytest.mark.parametrize("dead", ["", "d"])
def test_it_skips_what_all_have_pruned_in_one_jump(design, dead):
    world, lines = lagging(design, keepers="")
    world.crash(dead)
    world.start("c")
    lines += world.send("a")
    gets_the_last(world, lines, 15)
    assert len(world.missed("c")) == 1
    world.rest(dead)


@pytest.mark.parametrize("design", ["crash-4", "liar-4"])
@pytest.mark.parametrize("dead", ["", "b"])
def test_one_holder_is_enough_for_what_the_rest_have_pruned(design, dead):
    world, lines = lagging(design, lines=300)
    world.crash(dead)
    gets_all(world, lines, 15)


@pytest.mark.parametrize(("distant", "seconds"), [("c", 0.15), ("d", 0.07)])
def test_the_only_holder_is_not_charged_for_round_trips(distant, seconds):
    world, lines = lagging(lines=1500)
    distance(world, distant, seconds)
    gets_all(world, lines)


@pytest.mark.parametrize("design", ["crash-4", "liar-4"])
@pytest.mark.parametrize("fault", ["silent links to", "silent links from", "resets", "restarts"])
@pytest.mark.parametrize("seconds", [4, 60])
def test_a_fault_of_its_own_makes_it_skip_nothing_that_a_peer_holds(design, fault, seconds):
    world, lines = lagging(design, lines=400)
    slow_down(world, "abd", TWO_MBIT)
    world.start("c")
    world.run(0.5)
    assert len(world.got("c")) < len(lines)
    {
        "silent links to": lambda: world.hold("abd", "c"),
        "silent links from": lambda: world.hold("c"),
        "resets": lambda: world.cut("c"),
        "restarts": lambda: world.crash("c"),
    }[fault]()
    world.run(seconds)
    world.mend()
    gets_all(world, lines)


@pytest.mark.parametrize("away", ["at first", "halfway"])
def test_the_only_holder_may_be_away_for_a_moment(away):
    world, lines = lagging("crash-4", lines=400)
    slow_down(world, "d", TWO_MBIT)
    world.start("c")
    world.run(0.5 * (away == "halfway"))
    world.stop("d")
    world.run(6 if away == "halfway" else 2.4)
    world.start("d")
    gets_all(world, lines)


@pytest.mark.parametrize("origins", ["a", "abd"])
@pytest.mark.parametrize(("lines", "size"), [(12, 100_000), (4, 1_000_000)])
@pytest.mark.parametrize("keepers", ["d", "bd"])
def test_a_holder_is_not_given_up_because_its_files_take_turns(origins, lines, size, keepers):
    world, sent = lagging(keepers=keepers, lines=lines, size=size, origins=origins)
    slow_down(world, keepers, 80_000)
    gets_all(world, sent, 2000)


@pytest.mark.parametrize(
    ("keepers", "origins", "seconds"),
    [("d", "a", 20), ("d", "a", 7), ("bd", "a", 3), ("d", "ab", 20), ("abd", "ab", 7)],
)
def test_files_arrive_over_links_that_never_last_for_a_whole_one(keepers, origins, seconds):
    world, lines = lagging(keepers=keepers, lines=4, size=1_000_000, origins=origins)
    slow_down(world, keepers, 130_000)
    world.every(seconds, lambda: world.reset("c"))
    gets_all(world, lines, 2000)


def test_a_link_that_keeps_being_reset_wastes_few_bytes():
    world = World.running("three-crashes-4")
    world.crash("bcd")
    lines = world.send("a", 5, 1_000_000)
    slow_down(world, "a", 500_000)
    world.every(0.8, lambda: world.reset("c"))
    gets_all(world, lines, 30)


@pytest.mark.parametrize("rate", [2000, 20_000])
def test_within_a_share_the_only_holder_is_waited_for_however_slow_it_is(rate):
    world = World.running("three-crashes-4")
    world.crash("abc")
    lines = world.send("d", 10, 20_000)
    world.certify("liar-4")
    world.give_files("d")
    slow_down(world, "d", rate)
    world.start("abc")
    gets_all(world, lines, 2 * 3 * 200_000 / rate)


@pytest.mark.parametrize("design", ["crash-4", "liar-4"])
@pytest.mark.parametrize(("rate", "size"), [(8_000, 20_000), (4_000, 20_000), (16_000, 200_000)])
def test_over_slow_links_it_needs_twice_the_time_that_one_link_does(design, rate, size):
    world = World.running(design)
    world.crash("c")
    lines = [
        line
        for origin in "abd"
        for urgent in (False, True)
        for line in world.send(origin, 5, size, urgent=urgent)
    ]
    slow_down(world, "abd", rate)
    gets_all(world, lines, 2 * len(lines) * size / rate)


@pytest.mark.parametrize("liar_does", ["nothing", "trickle", "dawdle", "spoil", "refuse"])
@pytest.mark.parametrize(("lines", "size"), [(200, 600), (4, 1_000_000)])
def test_a_liar_among_the_sources_costs_seconds_and_no_line(liar_does, lines, size):
    world, sent = lagging(lines=lines, size=size)
    for hash, header in world.tap.headers.items():
        world.tap.bodies.setdefault(hash, bytes(header.size))
    manners = liar_in(world, "a", quiet=False).manners
    manners.spoils = liar_does == "spoil"
    manners.serves = manners.serves if liar_does in ("trickle", "dawdle", "spoil") else ()
    manners.refuses = manners.refuses if liar_does == "refuse" else ()
    manners.piece_bytes, manners.piece_seconds = {"trickle": (2000, 1), "dawdle": (16_000, 2.8)}.get(
        liar_does, (16_000, 0)
    )
    gets_all(world, sent, 8)


@pytest.mark.parametrize("liar_does", ["trickle", "raise its claims"])
def test_a_liar_that_alone_has_old_lines_cannot_put_off_a_skip(liar_does):
    world, lines = lagging(keepers="", lines=500)
    liar = liar_in(world, "d", quiet=False)
    liar.manners.piece_seconds = 1
    if liar_does == "raise its claims":
        batches = iter(world.record.lane(("a", False)))
        world.every(0.5, lambda: liar.vouch("c", liar.batch(next(batches).hash)))
    world.start("c")
    gets_the_last(world, lines, 15)
    assert len(world.missed("c")) == 1


@pytest.mark.parametrize("trouble", ["a slow holder", "a pause"])
def test_it_does_not_chase_a_busy_origin_for_ever(trouble):
    world, _ = lagging(keepers="d" * (trouble == "a slow holder"), lines=50, size=20_000, share=400_000)
    numbers = count()
    world.every(0.1, lambda: world["a"].send((b"%d" % next(numbers)).ljust(20_000)))
    distance(world, "c", 0.02)
    slow_down(world, "d", 120_000)
    world.start("c")
    world.run(0.3)
    if trouble == "a pause":
        world.hold("abd", "c")
        world.run(10)
        world.mend()
    world.run(60 if trouble == "a slow holder" else 10)
    assert world.got("c")[-1] in world.got("b")[-20:]
    assert len(world.missed("c")) <= 6


def test_two_members_that_lack_what_the_rest_have_pruned_do_not_wait_for_each_other():
    world = short("two-liars-7")
    world.cut("ab", "cdefg")
    lines = world.send("c", 20)
    world.run(4)
    world.mend()
    world.run_until(lambda: world.got("a")[-1:] == world.got("b")[-1:] == lines[-1:], 0.8)
    world.rest()


def test_a_body_that_was_pruned_after_it_was_promised_is_skipped():
    world, lines = lagging("two-crashes-5", keepers="", lines=20)
    world.hold("abde", "c", trap=is_a(wire.Batch))
    world.start("c")
    world.run(0.5)
    world.crash("e")
    lines += world.send("a", 200, 600)
    world.mend()
    gets_the_last(world, lines, 15)
    assert len(world.missed("c")) <= 2


def test_a_skip_keeps_the_order_across_restarts_and_changes_of_the_origin():
    world, lines = lagging("two-crashes-5", keepers="", lines=30)
    world.stop("e")
    for turn in range(4):
        world.stop("a")
        world.start("a")
        world.run(3)
        if turn % 2:
            world.change()
        lines += world.send("a", 20, 600)
    slow_down(world, "abde", 60_000)
    world.rest()
    gets_the_last(world, lines, 0)
    assert world.got("c") == world.got("c", kind="delivery")


@pytest.mark.parametrize("reads", [False, True])
def test_counts_of_missed_lines_outlast_the_history(reads):
    world = short("crash-3")
    for _ in range(3):
        world.stop("c")
        world.send("a", 20)
        world["c"].program.paused = not reads
        world.start("c")
        world.run(4)
        world.send("a", 10)
    world.stop("c")
    world.rest()
    assert sum(count for _, count in world.missed("c")) + len(world.got("c")) == 90


def test_a_reader_that_is_a_moment_late_loses_nothing_that_was_just_fetched():
    world = short("crash-3", keepers="ab")
    world.stop("c")
    lines = world.send("a", 100)
    world["c"].sync_seconds = 0.05
    gets_all(world, lines)


def test_votes_for_which_there_was_no_room_come_again():
    world = World.running("liar-4")
    world.stop("d")
    world["d"].limits = Limits(slots=2, vote_bytes=1, payload_bytes=1)
    world.start("d")
    world.crash("c")
    world.run(3)
    world.hold("ab", "d")
    lines = world.send("a", 20)
    world.rest("c")
    assert (world.got("d"), rounds(world)) == (lines, 0)


def test_a_member_that_had_no_room_for_votes_does_not_wait_for_them_once_their_slots_are_stable():
    world = World.running("liar-4")
    world.stop("d")
    world["d"].limits = Limits(slots=32, vote_bytes=1)
    for label in "abc":
        world.network.route("d", label).latency = 0.02
    world.start("d")
    world.run(0.5)
    lines = world.send("a", 8, gap=0)
    world.run_until(lambda: world.got("d") == lines, 0.2)


@pytest.mark.parametrize("design", ["crash-4", "liar-4", "liar-5"])
def test_lines_cross_any_number_of_resets(design):
    world = World.running(design)
    lines = []
    for turn in range(60):
        lines += world.send("a", size=turn % 3 * 900, gap=0.001 * (turn % 4 + 1))
        world.reset(world.roster[turn % 4])
        world.run(0.012)
    world.rest()
    assert world.got("c") == lines
