"""What a liar that has not handed over can do with parcels that hold its own old values."""

import pytest

from rbfoundry.controller.config import Limits
from rbfoundry.controller.events import Missed
from rbfoundry.controller.machine.signatures import Parcel
from rbfoundry.controller.machine.wire import CARRY, TAG, Report, Status, StreamName, Value, Votes, read_value
from testbed.controller.changes import ChangingRun
from testbed.controller.scenario import simulate
from tests.controller.epochs_rig import BRACHA, ONE, TWO, begin, change, come_back, is_sealed, turn
from tests.controller.rig import value
from tests.controller.test_catching_up import tamper
from tests.controller.test_scenarios import SEVEN, A, B, C, payloads, stream


def lane(liar):
    return StreamName(2, 0, CARRY, liar.name).id


def parcel(world, source, slot, raw, number=0, doubled=False):
    raw = world.signed(source, slot, raw)
    packed = Parcel(source, slot, raw, read_value(raw), b"", doubled=doubled).packed()
    return Value.of(TAG.pack(1, b"liarlife", number), 1, packed)


def missed(node, origins):
    return sum(each.count for each in node.events if isinstance(each, Missed) and each.origin in origins)


def accounted(node):
    """For g's lines. A mark has no proof, so what it says is missed has no origin."""
    return missed(node, ("g", None)) + len(payloads(node))


def test_a_second_value_for_a_slot_that_one_member_has_taken_lands_at_all_or_none():
    world = begin(BRACHA, ONE, "abcd")
    world["c"].crash()
    liar = turn(world, "d", 1, 2)
    world.run(1)
    never = ((stream("d", 1), 1),)
    for kind, told in (A, "ab"), (B, "ab"), (C, "a"):
        liar.vote(told, stream("d"), 0, kind, value(1, b"one", never))
    world.run(1)
    assert world["a"].machine.streams.by_id[stream("d")].taken
    change(world, BRACHA, ONE, "abcd", seconds=0)
    liar.status = Status(2, False, ["c"], b"", 1, 2)
    world.drop_connections("d")
    assert world.until(lambda: is_sealed(world, "ab"), 400)
    come_back(world["c"])
    world.run(30)
    liar.vote("abc", lane(liar), 0, A, parcel(world, stream("d"), 0, value(2, b"other", never)))
    world.run(30)
    assert len({frozenset(payloads(node)) for node in world.nodes}) == 1


def flood(world, liar, names, count, size):
    for slot in range(count):
        liar.vote(names, stream(liar.name), slot, A, value(slot + 1, bytes(size)))
        world.run(0.005)
    world.run(5)


def test_it_reaches_members_that_have_pruned_even_the_digest_of_the_first():
    world = begin(BRACHA, ONE, "abcd")
    for name in "bc":
        world[name].stop()
        world[name].limits = Limits(history_bytes=2000)
        world[name].start()
    liar = turn(world, "d", 1, 2)
    world.run(3)
    flood(world, liar, "abc", 1400, 1)
    assert not world["b"].machine.streams.digests(world["b"].machine.streams.by_id[stream("d")], 0, 1)
    change(world, BRACHA, ONE, "abcd")
    liar.vote("abc", lane(liar), 0, A, parcel(world, stream("d"), 0, value(2000, b"other")))
    world.run(30)
    assert [payloads(node).count(b"other") for node in world.nodes] == [1] * 3


@pytest.mark.parametrize("doubled", [False, True])
def test_it_reaches_a_member_that_has_missed_the_first_though_nobody_has_that_any_more(doubled):
    world = begin(BRACHA, TWO, SEVEN, history_bytes=20_000)
    world["f"].stop()
    liar = turn(world, "g", 1, 2)
    world.run(1)
    flood(world, liar, "abcde", 100, 1)
    world["f"].start()
    world.run(30)
    change(world, BRACHA, TWO, SEVEN)
    liar.vote("abcdef", lane(liar), 0, A, parcel(world, stream("g"), 0, value(2000, b"other"), 0, doubled))
    world.run(30)
    assert missed(world["f"], ("g",))
    assert [accounted(node) for node in world.nodes] == [101] * 6


def skip_the_first(history):
    """f has skipped the liar g's first slot, and the others keep that much history."""
    world = begin(BRACHA, TWO, SEVEN, history_bytes=history)
    world["f"].stop()
    liar = turn(world, "g", 1, 2)
    world.run(1)
    flood(world, liar, "abcde", 100, 1)
    return world, liar


def test_it_is_accounted_for_though_only_two_members_have_the_digest_of_the_first():
    world, liar = skip_the_first(20_000)
    world["f"].start()
    for name in "cde":
        world.run(30)
        world[name].crash()
        world[name].put_disk_back()
        world[name].start()
    world.run(30)
    change(world, BRACHA, TWO, SEVEN)
    liar.vote("abcdef", lane(liar), 0, A, parcel(world, stream("g"), 0, value(2000, b"other")))
    world.run(30)
    assert b"other" in payloads(world["a"])
    assert accounted(world["f"]) == 101


def test_nobody_delivers_it_if_all_have_skipped_the_first():
    world, liar = skip_the_first(20_000)
    world["f"].start()
    for name in "abcde":
        world.run(30)
        world[name].crash()
        world[name].put_disk_back()
        world[name].start()
    world.run(30)
    change(world, BRACHA, TWO, SEVEN)
    liar.vote("abcdef", lane(liar), 0, A, parcel(world, stream("g"), 0, value(2000, b"other")))
    world.run(30)
    assert all(node.machine.streams.by_id[lane(liar)].delivered for node in world.nodes)
    assert not any(b"other" in payloads(node) for node in world.nodes)
    assert accounted(world["f"]) == 100


def test_it_is_accounted_for_though_the_others_have_pruned_the_digest_of_the_first():
    world = begin(BRACHA, ONE, "abcd", history_bytes=2000)
    liar = turn(world, "d", 1, 2)
    world.run(3)
    flood(world, liar, "abc", 1400, 1)
    world["c"].crash()
    world["c"].put_disk_back()
    world["c"].events.clear()
    world["c"].start()
    world.run(30)
    assert not any(n.machine.streams.digests(n.machine.streams.by_id[stream("d")], 0, 1) for n in world.nodes)
    change(world, BRACHA, ONE, "abcd")
    liar.vote("abc", lane(liar), 0, A, parcel(world, stream("d"), 0, value(2000, b"other")))
    world.run(30)
    assert b"other" in payloads(world["a"])
    assert missed(world["c"], ("d", None)) + len(payloads(world["c"])) == 1401


def test_so_are_a_third_and_a_fourth_value_where_the_others_still_have_the_first():
    world, liar = skip_the_first(1 << 30)
    for name in "abcde":
        world[name].stop()
        world[name].limits = Limits(history_bytes=20_000 if name in "cde" else 1 << 30)
        world[name].start()
    world.run(5)
    world.partition(["fa", "fb"])
    world["f"].start()
    world.run(30)
    assert missed(world["f"], ("g",))
    world.partition([])
    change(world, BRACHA, TWO, SEVEN)
    tamper(world, lambda _, __, section: [] if is_mark(section) else [section])
    for slot in range(3):
        other = parcel(world, stream("g"), 0, value(2000 + slot, b"other"), slot)
        liar.vote("abcdef", lane(liar), slot, A, other)
    world.run(30)
    assert accounted(world["a"]) == 103
    assert accounted(world["f"]) >= 103


def is_mark(section):
    """Whether it has votes in the carry lane of a member that has pruned the first."""
    name = StreamName.read(section.stream) if isinstance(section, Votes) else None
    return name is not None and name.lane == CARRY and name.origin in "cde"


def test_the_answers_to_it_take_nothing_of_a_correct_origins_history():
    world = begin(BRACHA, TWO, SEVEN, history_bytes=80_000)
    world["f"].stop()
    liar = turn(world, "g", 1, 2)
    lines = [b"%b%d" % (name.encode(), number) for name in "abcde" for number in range(3)]
    for line in lines:
        world[chr(line[0])].broadcast(line)
    world.run(1)
    flood(world, liar, "abcde", 60, 500)
    change(world, BRACHA, TWO, SEVEN)
    for slot in range(60):
        other = parcel(world, stream("g"), slot, value(slot + 100, b"other"), slot)
        liar.vote("abcde", lane(liar), slot, A, other)
    world.run(30)
    come_back(world["f"])
    world.run(60)
    assert b"other" in payloads(world["a"])
    assert set(lines) <= set(payloads(world["f"]))
    assert sum(each.size for each in world["a"].machine.streams) <= 80_000 * 9 / 8


def test_a_member_that_keeps_a_parcel_in_reserve_has_not_handed_over():
    world = begin(BRACHA, ONE, "abcd")
    liar, finished = turn(world, "d", 1, 2), Status(2, False, [], b"", 2, 2, 0)
    change(world, BRACHA, ONE, "abcd")
    liar.say("c", finished)
    world.run(1)
    for kind, told in (A, "ab"), (B, "ab"), (C, "a"):
        liar.vote(told, lane(liar), 0, kind, parcel(world, stream("d"), 0, value(1, b"harmless")))
    world.run(1)
    liar.say("ab", finished)
    world.run(30)
    assert [node.machine.health().members["d"] for node in world.nodes] == ["behind", "up", "up"]


@pytest.mark.parametrize("disputes", [False, True])
def test_a_trickle_of_parcels_shows_only_its_carrier_as_behind(disputes):
    world = begin(BRACHA, ONE, "abcd")
    liar = turn(world, "d", 1, 2)
    world.run(1)
    flood(world, liar, "abc", 400 * disputes, 1)
    change(world, BRACHA, ONE, "abcd")
    for slot in range(400):
        liar.vote("abc", lane(liar), slot, A, parcel(world, stream("d"), slot, value(slot + 500, b"x"), slot))
        if slot > 5:
            liar.say("abc", Status(2, False, [], b"", 2, 2, slot - 5))
        world.run(0.05)
        assert all(node.machine.health().members[name] == "up" for node in world.nodes for name in "abc")
    assert all(node.machine.health().members["d"] == "behind" for node in world.nodes)


def test_a_member_whose_own_parcels_have_too_few_holders_carries_them_on():
    left_out = frozenset({0, 1, 3, 5, 6, 7, 9, 10, 11, *range(13, 22)})
    assert simulate(300831, left_out, ChangingRun)["epochs"]


@pytest.mark.parametrize("doubled", [False, True])
def test_a_liar_cannot_bring_a_correct_origins_missed_line_after_its_later_ones(doubled):
    world = begin(BRACHA, ONE, "abcd", history_bytes=3000)
    world["c"].stop()
    world["a"].broadcast(b"0")
    world.run(1)
    (source,) = world["a"].machine.streams
    raw = world["a"].machine.streams.value(source, 0)
    for number in range(1, 40):
        world["a"].broadcast(b"%d" % number)
        world.run(0.1)
    world["c"].start()
    world.run(30)
    liar = turn(world, "d", 1, 2)
    change(world, BRACHA, ONE, "abcd")
    packed = Parcel(source.id, 0, raw, read_value(raw), b"", doubled=doubled).packed()
    liar.vote("abc", lane(liar), 0, A, Value.of(bytes(TAG.size), 1, packed))
    world.run(30)
    assert payloads(world["c"]) == [b"%d" % number for number in range(missed(world["c"], ("a",)), 40)]


def test_the_marks_on_a_doubled_value_add_up_across_restarts():
    world = begin(BRACHA, TWO, SEVEN, history_bytes=20_000)
    node = world["f"]
    node.stop()
    liar = turn(world, "g", 1, 2)
    world.run(1)
    flood(world, liar, "abcde", 100, 1)
    node.start()
    world.run(30)
    change(world, BRACHA, TWO, SEVEN)
    node.stop()
    liar.vote("abcde", lane(liar), 0, A, parcel(world, stream("g"), 0, value(2000, b"other")))
    world.run(30)
    for carrier in "abcde":

        def hide_other_lanes(_, receiver, section, shown=carrier):
            if receiver == "f" and isinstance(section, Report):
                return [Report([item for item in section.items if StreamName.read(item[0]).origin == shown])]
            return [section]

        tamper(world, hide_other_lanes)
        node.start()
        world.run(5)
        node.crash()
    del world.send
    node.start()
    world.run(30)
    assert accounted(node) == 101


def test_a_second_value_is_accounted_for_though_nobody_has_the_digest_of_the_first():
    world = begin(BRACHA, TWO, SEVEN, history_bytes=2000)
    world["f"].stop()
    liar = turn(world, "g", 1, 2)
    world.run(1)
    flood(world, liar, "abcde", 1400, 1)
    world["f"].start()
    world.run(30)
    change(world, BRACHA, TWO, SEVEN)
    liar.vote("abcdef", lane(liar), 0, A, parcel(world, stream("g"), 0, value(2000, b"other")))
    world.run(30)
    assert b"other" in payloads(world["a"])
    assert accounted(world["f"]) == 1401
