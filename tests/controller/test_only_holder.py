"""In a group with liars, one peer alone has what a member lacks. It is waited for if it does its part."""

import pytest

from rbfoundry.controller.config import Limits
from rbfoundry.controller.machine.wire import Chunk, Want, encode, read_frame
from testbed.controller.world import Node, World
from testbed.known import source
from tests.controller.test_catching_up import LARGE, SMALL, group, has, misses, numbers, repeat, send, tamper


def lagging(count, size):
    """c lacks that many lines of a, and only d still has the first."""
    world = World(0, source("bracha"), "byzantine:1", "abcd")
    for name in "ab":  # they lend little room
        world[name].limits = Limits(history_bytes=SMALL, payload_bytes=100_000)
    assert world.start().settle()
    world["c"].stop()
    send(world, "a", range(count), size)
    return world


def distance(world, name, seconds):
    world.delay = lambda sender, receiver, frame: seconds if name in (sender, receiver) else 0.001


def test_it_is_not_charged_for_the_round_trips_of_a_distant_member():
    world = lagging(1500, 600)
    distance(world, "c", 0.15)
    world["c"].start()
    assert world.until(has(world["c"], 1499), 200)
    assert numbers(world["c"]) == list(range(1500))


def test_nor_for_those_of_its_own_long_path():
    world = lagging(1500, 600)
    distance(world, "d", 0.07)
    world["c"].start()
    assert world.until(has(world["c"], 1499), 200)
    assert numbers(world["c"]) == list(range(1500))


def test_nor_for_what_the_others_prune_while_the_member_is_paused():
    world = lagging(300, 2000)
    world.uplinks = {"d": 150_000}
    world["c"].start()
    assert world.until(lambda: world["c"].events, step=0.01)
    world["c"].stall(30, paused=True)
    world.uplinks = {}
    send(world, "a", range(300, 1800), 2000)
    world.uplinks = {"d": 150_000}
    assert world.until(has(world["c"], 1799), 200)
    assert numbers(world["c"]) == list(range(1800))


def test_it_is_asked_before_an_origin_that_has_pruned_the_payload():
    world, asked = lagging(50, 2000), set()

    def note(sender, receiver, section):
        asked.update([receiver] * (isinstance(section, Want) and section.slot < 20))
        return [section]

    tamper(world, note)
    world["c"].start()
    assert world.until(has(world["c"], 49))
    assert asked == {"d"}


def test_one_that_serves_less_than_the_origin_sends_does_not_keep_the_member_behind_for_ever():
    world = lagging(100, 20_000)
    counter = iter(range(100, 1 << 20))
    repeat(world, 0.1, lambda: world["a"].broadcast((b"%d" % next(counter)).ljust(20_000)))
    world.uplinks = {"d": 120_000}
    world["c"].start()
    assert world.until(lambda: misses(world["c"]), 120, step=1)
    world.run(5)
    assert numbers(world["c"])[-1] > numbers(world["b"])[-1] - 20


def test_the_time_for_which_it_was_away_does_not_count_once_it_is_back():
    world = lagging(50, 2000)
    world.partition(["cd"])
    world["c"].start()
    assert world.until(lambda: world["c"].machine.catch_up.busy)
    world.run(2.4)
    world.partition([])
    assert world.until(lambda: world["c"].machine.peers["d"].listed, step=0.001)
    distance(world, "d", 1.5)
    world.run(5)
    del world.delay
    assert world.until(has(world["c"], 49))
    assert numbers(world["c"]) == list(range(50))


@pytest.mark.parametrize("count", [100, 600])
def test_a_skip_ends_where_its_values_have_witnesses_again(count):
    """a and b have skipped the first lines, so nobody can vouch for those. They have pruned the next."""
    world = group("bracha", "byzantine:1", "abcd", SMALL, d=LARGE)
    send(world, "d", range(count), 400)
    for name in "ab":
        world.partition([name + "d"])
        world[name].crash()
        world[name].put_disk_back()
        world[name].start()
        assert world.until(lambda name=name: misses(world[name]))
        world.partition([])
        assert world.settle()
    send(world, "d", range(count, count + 100), 400)
    skipped = max(sum(misses(world[name])) for name in "ab")
    world["c"].crash()
    world["c"].put_disk_back()
    world["c"].events.clear()
    world["c"].start()
    assert world.until(has(world["c"], count + 99))
    assert len(misses(world["c"])) == 1
    assert numbers(world["c"])[0] <= skipped


def lagging_in_files(holders, origins, count, size):
    """e lacks that many files of each origin, and only the holders still have the first."""
    world = World(0, source("bracha"), "byzantine:1", "abcde")
    for name in set("abcd") - set(holders):
        world[name].limits = Limits(history_bytes=SMALL)
    assert world.start().settle()
    world["e"].stop()
    for name in origins:
        send(world, name, range(count), size)
    world.run(5)
    return world


def gets_all(world, count):
    world["e"].start()
    world.until(lambda: misses(world["e"]) or len(world["e"].events) == count, 2000, step=1)
    return not misses(world["e"]) and len(world["e"].events) == count


@pytest.mark.parametrize("holders", ["d", "cd"])
@pytest.mark.parametrize("origins", ["a", "abc"])
@pytest.mark.parametrize(("count", "size"), [(12, 100_000), (8, 300_000), (4, 1_000_000)])
def test_it_is_not_given_up_because_the_files_that_it_serves_take_turns(holders, origins, count, size):
    world = lagging_in_files(holders, origins, count, size)
    world.uplinks = dict.fromkeys(holders, 80_000)
    assert gets_all(world, count * len(origins))


@pytest.mark.parametrize("holders", ["d", "cd"])
@pytest.mark.parametrize("fault", ["reset", "pause"])
def test_nor_because_a_fault_makes_it_send_the_same_bytes_again(holders, fault):
    world = lagging_in_files(holders, "a", 4, 1_000_000)
    world.uplinks = dict.fromkeys(holders, 80_000)
    faults = {"reset": lambda: world.reset("e", "d"), "pause": lambda: world["e"].stall(20, paused=True)}
    world.at(world.now + 25, faults[fault])
    assert gets_all(world, 4)


@pytest.mark.parametrize("origins", ["a", "abc"])
def test_nor_by_a_tick_that_comes_between_a_files_last_bytes_and_their_use(origins):
    world = lagging_in_files("d", origins, 2, 1_000_000)
    world.uplinks, node = {"d": 80_000}, world["e"]

    def on_frame(peer, frame):
        Node.on_frame(node, peer, frame)
        node.machine.tick()

    node.on_frame = on_frame
    assert gets_all(world, 2 * len(origins))


def test_one_that_keeps_breaking_off_its_files_is_given_up():
    world = lagging_in_files("d", "a", 4, 300_000)
    world.uplinks = {"d": 80_000}
    repeat(world, 8, lambda: world.reset("e", "d"))
    world["e"].start()
    assert world.until(has(world["e"], 3), 60)


def gets_all_despite_resets(holders, origins, seconds):
    world = lagging_in_files(holders, origins, 6, 1_000_000)
    world.uplinks = dict.fromkeys(holders, 130_000)
    repeat(world, seconds, lambda: [world.reset("e", name) for name in "abcd"])
    return gets_all(world, 6 * len(origins))


@pytest.mark.parametrize(
    ("holders", "origins", "seconds"),
    [("d", "a", 20), ("d", "a", 7), ("cd", "a", 7), ("abcd", "a", 7), ("abcd", "ab", 7)],
)
def test_files_arrive_over_links_that_never_last_for_a_whole_one(holders, origins, seconds):
    assert gets_all_despite_resets(holders, origins, seconds)


def test_a_peer_that_has_pruned_a_file_costs_none_of_the_bytes_that_have_come():
    world = group("eager", "crash:2", "abcde", **dict.fromkeys("abc", SMALL))
    world["e"].stop()
    send(world, "a", range(4), 1_000_000)
    world.run(5)
    world.uplinks = {"d": 130_000}
    repeat(world, 3, lambda: world.reset("e", "d"))
    assert gets_all(world, 4)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it looks like a liar that starts over for ever"
)
def test_the_only_holder_is_waited_for_though_most_of_its_bytes_are_lost_to_resets():
    assert gets_all_despite_resets("d", "ab", 20)


def test_wrong_bytes_from_a_link_that_was_reset_spoil_no_file():
    world = lagging_in_files("cd", "a", 4, 1_000_000)
    world.uplinks = dict.fromkeys("cd", 130_000)

    def spoil(sender, receiver, section):
        is_spoilt = sender == "c" and isinstance(section, Chunk)
        return [Chunk(section.request, bytes(~byte & 255 for byte in section.data)) if is_spoilt else section]

    tamper(world, spoil)
    repeat(world, 2, lambda: world.reset("e", "c"))
    assert gets_all(world, 4)


def trickle(world, liar):
    """It serves 2,000 bytes a second."""
    due = [0.0]

    def alter(sender, receiver, section):
        if sender != liar or not isinstance(section, Chunk):
            return [section]
        for start in range(0, len(section.data), 2000):
            due[0], part = max(due[0], world.now) + 1, Chunk(section.request, section.data[start:][:2000])
            world.at(due[0], World.send, world, sender, receiver, encode([part]))
        return []

    tamper(world, alter)


@pytest.mark.parametrize("liar", ["c", "d"])
def test_it_is_not_charged_while_the_member_asks_a_liar_for_a_file(liar):
    world = lagging_in_files("cd", "a", 4, 1_000_000)
    trickle(world, liar)
    assert gets_all(world, 4)


def test_a_liar_that_trickles_a_file_is_given_up_though_another_peer_reports_that_slot():
    """c refuses the payload, as a correct member does that has another value there."""
    world = lagging_in_files("cd", "a", 2, 1_000_000)
    trickle(world, "d")
    trickling = world.send

    def refuse(sender, receiver, frame):
        for section in read_frame(frame):
            is_refused = sender == "c" and isinstance(section, Chunk)
            trickling(sender, receiver, encode([Chunk(section.request, b"") if is_refused else section]))

    world.send = refuse
    world["e"].start()
    assert world.until(has(world["e"], 1), 60)


def test_one_that_trickles_its_files_is_given_up_as_soon_as_any():
    world = lagging_in_files("d", "abc", 4, 1_000_000)
    trickle(world, "d")
    world["e"].start()
    assert world.until(lambda: numbers(world["e"]).count(3) == 3, 15)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a liar that trickles")
def test_a_correct_one_is_waited_for_though_its_uplink_is_slow():
    world = lagging(100, 20_000)
    world.uplinks = {"d": 20_000}
    world["c"].start()
    world.run(300)
    assert numbers(world["c"]) == list(range(100))
