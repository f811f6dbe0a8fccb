"""A member that returns gets what its peers hold, in order, and says truly what it lacks."""

import pytest

from rbfoundry.controller.config import Limits
from rbfoundry.controller.events import Delivery, Missed
from rbfoundry.controller.machine import catchup, log
from rbfoundry.controller.machine.health import HELD
from rbfoundry.controller.machine.wire import (
    Ask,
    Chunk,
    Past,
    Report,
    StreamName,
    Summary,
    Votes,
    Vouch,
    Witness,
    digest,
    encode,
    read_frame,
)
from rbfoundry.core.errors import InputError
from testbed.controller.world import World
from testbed.known import source
from tests.controller.epochs_rig import change, come_back
from tests.controller.test_scenarios import TWO_MBIT, payloads, stream

SMALL, LARGE = 20_000, 1 << 30


def group(protocol, fault, names, history=LARGE, **histories):
    world = World(0, source(protocol), fault, names, Limits(history_bytes=history))
    for name, size in histories.items():
        world[name].limits = Limits(history_bytes=size)
    assert world.start().settle()
    return world


def send(world, name, numbers, size=0, urgent=lambda number: False):
    for number in numbers:
        assert world[name].broadcast((b"%d" % number).ljust(size), urgent=urgent(number))
        if number % 100 == 99:
            world.run(0.15)
    world.run(1)


def numbers(node):
    return [int(payload) for payload in payloads(node)]


def misses(node):
    return [event.count for event in node.events if isinstance(event, Missed)]


def has(node, number):
    return lambda: number in numbers(node)[-20:]


def tamper(world, alter):
    """`alter(sender, receiver, section)` returns the sections that travel instead."""

    def send(sender, receiver, frame):
        for section in read_frame(frame):
            for each in alter(sender, receiver, section):
                World.send(world, sender, receiver, encode([each]))

    world.send = send


def repeat(world, seconds, action):
    action()
    world.at(world.now + seconds, repeat, world, seconds, action)


def own_state(node):
    return node.machine.health().members[node.name]


# Skips.


def test_a_liars_rising_reports_do_not_put_off_a_skip():
    world = group("bracha", "byzantine:1", "abcd", SMALL)
    send(world, "a", range(100))
    world["c"].stop()
    send(world, "a", range(100, 1700))
    tamper(world, lambda sender, receiver, section: [] if sender == "d" else [section])
    world["c"].start()
    claims = iter(range(1, 1000))
    repeat(
        world, 0.5, lambda: World.send(world, "d", "c", encode([Report([(stream("a"), 0, next(claims))])]))
    )
    send(world, "a", [1700])
    assert world.until(has(world["c"], 1700), 15)
    assert len(misses(world["c"])) == 1


@pytest.mark.parametrize("claims_to_hold", [False, True])
def test_a_liar_that_witnesses_every_second_slot_does_not_make_a_skip_crawl(claims_to_hold):
    world = group("bracha", "byzantine:1", "abcd", SMALL, d=LARGE)
    world["c"].stop()
    send(world, "a", range(500))

    def lie(sender, receiver, section):
        if sender == "d" and isinstance(section, Witness):
            items = list(enumerate(section.items, section.start))[:8]
            return [Witness(section.stream, slot, [raw]) for slot, raw in items if slot % 2]
        if sender == "d" and isinstance(section, Report) and not claims_to_hold:
            return [Report([(stream("a"), 0, 1)])]
        return [] if sender == "d" and isinstance(section, Past) else [section]

    tamper(world, lie)
    world["c"].start()
    assert world.until(has(world["c"], 499), 15)
    assert len(misses(world["c"])) <= 2


def test_a_liar_that_alone_holds_old_values_cannot_trickle_them():
    world = group("bracha", "byzantine:1", "abcd", SMALL, d=LARGE)
    world["c"].stop()
    send(world, "a", range(500))

    def trickle(sender, receiver, section):
        is_answer = sender == "d" and isinstance(section, Witness)
        return [Witness(section.stream, section.start, section.items[:1]) if is_answer else section]

    tamper(world, trickle)
    world["c"].start()
    assert world.until(has(world["c"], 499), 15)


@pytest.mark.parametrize(
    ("protocol", "fault", "pruners", "seconds"),
    [("ring", "crash:1", "a", 4), ("ring", "crash:1", "a", 60), ("bracha", "byzantine:1", "ab", 60)],
)
def test_silent_links_make_a_member_skip_nothing_that_a_peer_holds(protocol, fault, pruners, seconds):
    world = group(protocol, fault, "abcd", **dict.fromkeys(pruners, SMALL))
    world["c"].stop()
    send(world, "d", range(800), 400)
    world.uplinks = dict.fromkeys("abd", TWO_MBIT)
    world["c"].start()
    assert world.until(lambda: world["c"].events, step=0.01)
    until = world.now + seconds
    world.delay = lambda sender, receiver, frame: max(until - world.now, 0.001) if receiver == "c" else 0.001
    assert world.until(has(world["c"], 799))
    assert numbers(world["c"]) == list(range(800))


def test_the_only_holder_may_restart_while_a_member_fetches_from_it():
    world = group("ring", "crash:1", "abcd", a=SMALL, b=SMALL)
    world["c"].stop()
    send(world, "a", range(800), 400)
    world.uplinks = {"d": TWO_MBIT}
    world["c"].start()
    assert world.until(lambda: world["c"].events, step=0.01)
    world["d"].stop()
    world.run(6)
    world["d"].start()
    assert world.until(has(world["c"], 799))
    assert numbers(world["c"]) == list(range(800))


def test_payloads_that_were_pruned_after_they_were_witnessed_are_skipped_in_one_jump():
    world = group("ring", "crash:2", "abcde", 200_000)
    world["c"].stop()
    for number in range(60):
        world["a"].broadcast((b"%d" % number).ljust(4000 * (number % 2)))
    world.run(1)
    tamper(
        world,
        lambda sender, receiver, section: [] if receiver == "c" and isinstance(section, Chunk) else [section],
    )
    world["c"].start()
    world.run(0.5)
    world["e"].crash()
    send(world, "a", range(60, 700))
    del world.send
    assert world.until(has(world["c"], 699), 15)
    assert len(misses(world["c"])) <= 2


def test_a_distant_member_does_not_chase_the_oldest_values_of_a_busy_origin():
    world = group("bracha", "byzantine:1", "abcd", 400_000)
    world["d"].stop()
    counter = iter(range(1 << 20))
    repeat(world, 0.025, lambda: world["a"].broadcast((b"%d" % next(counter)).ljust(2000)))
    world.run(10)
    world.delay = lambda sender, receiver, frame: 0.02 if "d" in (sender, receiver) else 0.001
    world["d"].start()
    assert world.until(lambda: payloads(world["d"]), step=0.005)
    until = world.now + 10  # it is paused
    world.delay = lambda sender, receiver, frame: max(until - world.now, 0.02) if receiver == "d" else 0.001
    world.run(20)
    assert numbers(world["d"])[-1] > numbers(world["b"])[-1] - 20
    assert len(misses(world["d"])) <= 6


def test_a_liar_that_asks_for_pruned_values_enlarges_the_history_only_by_what_is_lent():
    world = World(0, source("bracha"), "byzantine:1", "abcd", Limits(SMALL, payload_bytes=50_000)).start()
    tamper(world, lambda sender, receiver, section: [] if sender == "d" else [section])
    repeat(world, 0.1, lambda: World.send(world, "d", "b", encode([Ask(stream("a"), 0, 1)])))
    sizes = []
    for number in range(1000):
        world["a"].broadcast(b"%d" % number)
        world.run(0.05)
        sizes.append(sum(each.size for each in world["b"].machine.streams))
    assert SMALL + 45_000 < max(sizes) < SMALL + 55_000
    assert min(sizes[-200:]) <= SMALL + 1000


@pytest.mark.parametrize("slow", ["to", "from"])
def test_a_holder_is_not_charged_for_the_time_that_the_members_own_link_takes(slow):
    world = group("bracha", "byzantine:1", "abcd", a=SMALL, b=SMALL)
    world["c"].stop()
    send(world, "d", range(800), 400)
    world.uplinks = dict.fromkeys("abd", TWO_MBIT)
    world["c"].start()
    assert world.until(lambda: world["c"].events, step=0.01)
    until, end = world.now + 30, slow == "to"
    world.delay = lambda *link: max(until - world.now, 0.001) if link[end] == "c" else 0.001
    assert world.until(has(world["c"], 799))
    assert numbers(world["c"]) == list(range(800))


# Values that few hold.


def test_one_holder_and_one_pruner_prove_values_whose_digests_are_gone():
    world = group("bracha", "byzantine:1", "abcd", b=SMALL)
    send(world, "a", range(50))
    world["c"].stop()
    send(world, "a", range(50, 2000))
    world["d"].crash()
    world["c"].start()
    send(world, "a", [2000])
    assert world.until(has(world["c"], 2000), 15)
    assert numbers(world["c"]) == list(range(2001))


def test_a_summary_proves_no_list_but_the_true_one():
    """The liar is the only holder, and swaps two values. Its own summary of them would make two witnesses."""
    world = group("bracha", "byzantine:1", "abcd", SMALL, d=LARGE)
    world["c"].stop()
    send(world, "a", range(1600))
    summaries = []

    def swap(sender, receiver, section):
        summaries.extend([section] * isinstance(section, Summary))
        if sender == "d" and isinstance(section, Witness | Vouch) and section.start == 0:
            section.items[:2] = section.items[1::-1]
            listed = [digest(raw) for raw in section.items] if isinstance(section, Witness) else section.items
            return [section, Summary(section.stream, 0, len(listed), digest(encode(listed)))]
        return [section]

    tamper(world, swap)
    world["c"].start()
    assert world.until(has(world["c"], 1599), 30)
    assert summaries
    assert numbers(world["c"]) == list(range(sum(misses(world["c"])), 1600))
    assert misses(world["c"])


def test_a_holder_that_has_skipped_into_a_block_leaves_nobody_stuck_there():
    world = group("bracha", "byzantine:1", "abcd", SMALL, a=LARGE)
    world["a"].stop()
    send(world, "b", range(100))
    world["a"].start()
    assert world.until(has(world["a"], 99))
    world["c"].stop()
    send(world, "b", range(100, 1700))
    world["d"].crash()
    world["c"].limits = Limits()
    world["c"].put_disk_back()
    world["c"].events.clear()
    world["c"].start()
    assert world.until(has(world["c"], 1699), 40)
    assert numbers(world["c"])[-1444:] == list(range(256, 1700))


def test_members_prune_two_lanes_alike_in_whatever_order_they_got_them():
    world = group("bracha", "byzantine:1", "abcd", 600_000)
    world["c"].stop()
    send(world, "a", range(1000), urgent=lambda number: number % 5 == 0)
    world["c"].start()
    assert world.settle()
    send(world, "a", range(1000, 1600))
    kept = [
        {event.payload for event in node.machine.read(0)[0] if isinstance(event, Delivery)}
        for node in world.nodes
    ]
    oldest_alarms = [min(int(payload) for payload in each if int(payload) % 5 == 0) for each in kept]
    assert max(oldest_alarms) - min(oldest_alarms) < 200


@pytest.mark.parametrize("restarts", [1, 6])
def test_a_skip_keeps_an_origins_streams_in_order(restarts):
    world = group("ring", "crash:2", "abcxy", 300_000)
    send(world, "a", [0])
    world["x"].stop()
    send(world, "a", range(1, 400))
    world["y"].stop()
    for life in range(restarts):
        world["a"].stop()
        world["a"].start()
        send(world, "a", range(400 + life * 100, 500 + life * 100))
    send(world, "a", range(400 + restarts * 100, 1700))
    world["y"].limits, world.uplinks = Limits(), {"y": 10_000}
    for name in "yx":
        world[name].start()
    assert world.until(lambda: {399, 1699} <= set(numbers(world["x"])))
    assert numbers(world["x"]) == sorted(numbers(world["x"]))
    assert numbers(world["x"])[:400] == list(range(400))
    assert all(isinstance(event, Delivery | Missed) for event in world["x"].events)


@pytest.mark.parametrize("restarts", [False, True])
def test_after_a_skip_it_waits_for_what_no_peer_has_pruned_of_an_earlier_stream(restarts):
    world = group("ring", "crash:2", "abxy")
    world["x"].stop()
    send(world, "a", range(50))
    world["a"].stop()
    world["a"].start()
    send(world, "a", range(50, 100))
    world.run(3)
    old, new = sorted(world["b"].machine.streams.by_origin["a"], key=lambda each: each.latest)

    def delay_the_old(sender, receiver, section):
        if receiver == "x" and isinstance(section, Report):
            return [Report([(each, 10 * (each == new.id), taken) for each, _, taken in section.items])]
        if receiver == "x" and isinstance(section, Witness):
            return [section] * (section.stream == new.id and section.start >= 10)
        return [section]

    tamper(world, delay_the_old)
    world["x"].start()
    assert world.until(lambda: misses(world["x"]))
    world.run(1)
    if restarts:
        world["x"].stop()
        world["x"].start()
    world.run(20)
    assert HELD in world["x"].machine.health().warnings
    del world.send
    world.run(5)
    assert numbers(world["x"]) == [*range(old.taken), *range(60, 100)]
    assert HELD not in world["x"].machine.health().warnings


GUESSES = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the one report may be a lie for ever")


@pytest.mark.parametrize(("lies", "seconds"), [(False, 2), (True, 2), pytest.param(True, 20, marks=GUESSES)])
def test_after_a_skip_it_waits_for_an_earlier_stream_that_a_liar_hides_but_not_for_one_made_up(lies, seconds):
    world = group("bracha", "byzantine:1", "abdx")
    world["x"].stop()
    send(world, "a", range(50 * lies))
    change(world, source("bracha"), "byzantine:1", "abdx")
    send(world, "a", range(50, 100))
    old, new = stream("a"), StreamName(2, 0, 0, "a").id

    def hide(sender, receiver, section):
        if receiver == "x" and isinstance(section, Report):
            items = [(each, 10 * (each == new), taken) for each, _, taken in section.items]
            return [Report([item for item in items if sender != "d" or item[0] != old])] + [
                Report([(old, 0, 50)])
            ] * (sender == "d" and not lies)
        is_pruned = isinstance(section, Witness) and section.stream == new and section.start < 10
        return [section] * (not is_pruned)

    tamper(world, hide)
    world.partition(["bx"] * lies)
    come_back(world["x"])
    assert world.until(lambda: misses(world["x"]))
    world.run(seconds)
    assert numbers(world["x"]) == ([] if lies else list(range(60, 100)))
    world.partition([])
    world.run(5)
    assert numbers(world["x"]) == [*range(50 * lies), *range(60, 100)]


@pytest.mark.parametrize("one_time", [False, True])
def test_after_a_skip_it_waits_for_a_later_stream_that_repeats_what_it_has_skipped(one_time):
    world = group("bracha", "byzantine:1", "abdx")
    withheld = {"a": Report, "x": Report | Votes}
    tamper(world, lambda _, to, section: [section] * (not isinstance(section, withheld.get(to, ()))))
    if one_time:  # its clock is behind at a start, so all that it accepts at once is raised to its peers'
        world["a"].stop()
        world["a"].clock_offset = -300
        world["a"].start()
    send(world, "a", range(50))
    world["x"].stop()
    assert (len({event.version[:16] for event in world["b"].events}) == 1) == one_time
    change(world, source("bracha"), "byzantine:1", "abdx")
    old, new = stream("a"), StreamName(2, 0, 0, "a").id
    assert world["b"].machine.streams.by_id[new].taken == 50
    slow_until = world.now + 5

    def prune_the_old(sender, receiver, section):
        if receiver == "x" and isinstance(section, Report):
            return [Report([(each, 10 * (each == old), taken) for each, _, taken in section.items])]
        if isinstance(section, Witness):
            return [section] * (section.start >= 10 if section.stream == old else world.now > slow_until)
        return [section]

    tamper(world, prune_the_old)
    come_back(world["x"])
    world.run(20)
    assert numbers(world["x"]) == list(range(50))


def test_a_member_that_has_skipped_to_the_end_of_a_stream_can_still_show_that_end():
    """Its disk is slow, so it prunes its last value of that stream before the skip is saved."""
    world = group("ring", "crash:1", "abx", 1500)
    for name, sent in ("a", range(2)), ("x", range(2, 20)), ("a", range(20, 40)):
        world[name].stop()
        if name == "a":
            world["a"].start()
        send(world, "a", sent)
        world.run(3)
    world.sync_seconds = lambda name: 1 if name == "x" else 0.001
    world["x"].start()
    world.run(30)
    streams = world["x"].machine.streams
    assert [streams.last(each).slot + 1 for each in streams] == [20, 20]


def test_a_peer_whose_list_of_streams_was_cut_is_asked_for_it_again(monkeypatch):
    monkeypatch.setattr(catchup, "UNKNOWN_STREAMS", 4)
    world = group("bracha", "byzantine:1", "abcd")
    for number in range(4):
        for name in "abc":
            send(world, name, [2 * number, 2 * number + 1], urgent=lambda number: number % 2)
        world.add_epoch(source("bracha"), "byzantine:1", "abcd")
        for node in world.nodes:
            node.move()
        world.run(3)
    world["c"].crash()
    world["d"].crash()
    world["d"].put_disk_back()
    world["d"].events.clear()
    world.partition(["bd"])
    world["d"].start()
    world.run(1)
    world.partition([])
    assert world.until(lambda: len(payloads(world["d"])) == 24, 20)


# Counts and ids.


@pytest.mark.parametrize("kept", [64, 1])
def test_a_count_of_missed_broadcasts_outlasts_the_history(monkeypatch, kept):
    monkeypatch.setattr(log, "_KEPT_MISSES", kept, raising=False)
    world = group("ring", "crash:1", "abc", SMALL)
    for start in 0, 300, 600:
        world["c"].stop()
        send(world, "a", range(start, start + 200))
        world["c"].start()
        world.run(1)
        send(world, "a", range(start + 200, start + 300))
    world["c"].stop()
    world["c"].position, world["c"].events = 0, []
    world["c"].start()
    assert world.settle()
    assert sum(misses(world["c"])) + len(payloads(world["c"])) == 900


def test_only_what_this_disk_accepted_counts_as_confirmed_once_it_is_pruned():
    world = group("ring", "crash:1", "abc", SMALL)
    node = world["a"]
    kept = node.broadcast(b"kept")
    world.run(1)
    copy = node.copy_disk()
    world.isolate("a")
    lost = node.broadcast(b"lost")
    world.run(1)
    node.crash()
    node.put_disk_back(copy)
    node.start()
    world.partition([])
    foreign = world["b"].broadcast(b"another's")
    send(world, "a", range(200))
    node.stop()
    node.start()
    assert node.machine.is_confirmed(kept)
    for unknown in lost, foreign, "00":
        with pytest.raises(InputError):
            node.machine.is_confirmed(unknown)


# Health.


def test_a_member_that_cannot_fetch_says_so_although_nothing_is_stable_without_it():
    world = group("bracha", "byzantine:1", "abcd")
    world["c"].stop()
    send(world, "a", range(10))
    world["d"].crash()
    tamper(world, lambda sender, receiver, section: [] if isinstance(section, Ask) else [section])
    world["c"].start()
    assert not world.until(lambda: own_state(world["c"]) == "up", 20)
    assert any("lacks broadcasts" in text for text in world["c"].alarms)
    del world.send
    world.run(3)
    assert own_state(world["c"]) == "up"
    assert not world["c"].machine.health().warnings


@pytest.mark.parametrize("phase", [0, 1, 2])
def test_a_new_member_is_up_nowhere_until_it_has_the_history(phase):
    world = group("ring", "crash:1", "abc")
    send(world, "a", range(200), 4000)
    world.run(7 + phase)
    world.uplinks = dict.fromkeys("abc", TWO_MBIT // 4)
    world.add_epoch(source("ring"), "crash:1", "abcd")
    world["d"].start(first_start=True)
    for name in "abc":
        world[name].move()
    assert world.until(lambda: any(node.machine.health().members.get("d") == "up" for node in world.nodes))
    assert len(payloads(world["d"])) == 200


def test_a_reader_that_is_a_moment_late_loses_nothing_that_was_just_fetched():
    world = group("ring", "crash:1", "abc", c=SMALL)
    send(world, "a", [0])
    world["c"].stop()
    send(world, "a", range(1, 200))
    world["c"].reading = False
    world["c"].start()
    world.run(0.2)
    assert world["c"].machine.log.durable == 200
    world["c"].reading = True
    world.run(1)
    assert numbers(world["c"]) == list(range(200))


def test_a_peer_whose_report_is_a_moment_late_is_not_passed_over():
    world = group("ring", "crash:1", "abc", a=SMALL)
    send(world, "a", [0])
    world["c"].stop()
    send(world, "a", range(1, 200))

    def report_late(sender, receiver, section):
        if (sender, receiver) == ("b", "c") and isinstance(section, Report):
            world.at(world.now + 0.1, World.send, world, sender, receiver, encode([section]))
            return []
        return [section]

    tamper(world, report_late)
    world["c"].start()
    assert world.until(has(world["c"], 199))
    assert not misses(world["c"])
