"""A member that was ready for a seal compares its last values with its peers', and carries those in doubt."""

import pytest
from msgspec.structs import replace

from rbfoundry.controller.events import Missed
from rbfoundry.controller.machine.store import read_note
from rbfoundry.controller.machine.summaries import BLOCK
from rbfoundry.controller.machine.wire import CARRY, Ask, Status, Votes, Vouch, Witness
from tests.controller.epochs_rig import BRACHA, ONE, RING, begin, change, is_sealed, turn
from tests.controller.test_catching_up import tamper
from tests.controller.test_endorsements import all_up
from tests.controller.test_scenarios import SEVEN, payloads, value


def carries(world):
    return any(each.name.lane == CARRY for node in world.nodes if node.up for each in node.machine.streams)


def deceive(text, fault, names, lines=1, **limits):
    """Just after a and b have sealed, c gives d, which was ready, another value for its last slot."""
    world = begin(RING, "crash:3", "abcd", **limits)
    world["c"].broadcast(b"first")
    world.run(1)
    (used,) = world["a"].machine.streams

    def is_news(section):
        is_ready = isinstance(section, Status) and max(section.ready, section.oldest_open) > 1
        return is_ready or isinstance(section, Votes | Witness)

    tamper(world, lambda _, receiver, section: [] if receiver == "d" and is_news(section) else [section])
    for number in range(lines):
        world["c"].broadcast(b"%d" % number)
    world.run(1)
    genuine = [world["a"].machine.streams.value(used, slot) for slot in range(1, lines)]
    change(world, text, fault, names, seconds=0)
    assert world.until(lambda: is_sealed(world, "ab"), step=0.01)
    liar = turn(world, "c", *((1, 2) if "c" in names else (1,)))
    assert world.until(lambda: world.connected("c", "d"), step=0.01)
    world.partition(("d", other) for other in names if other not in "cd")
    del world.send
    for slot, raw in enumerate([*genuine, value(1 << 62, b"other")], 1):
        liar.vote("d", used.id, slot, 0, raw)
    assert world.until(lambda: b"other" in payloads(world["d"]), step=0.01)
    assert not is_sealed(world, "d")
    return world


def has_both(node, lines=1):
    return {b"other", b"%d" % (lines - 1)} <= set(payloads(node))


@pytest.mark.parametrize("lines", [1, 3 * BLOCK])
@pytest.mark.parametrize(
    ("text", "fault", "names"),
    [(RING, "crash:2", "abde"), (BRACHA, ONE, "abde"), (BRACHA, ONE, "abcd")],
    ids=["crashes", "liars", "the liar stays"],
)
def test_all_deliver_both_values(text, fault, names, lines):
    world = deceive(text, fault, names, lines)
    world.partition([])
    world.run(60)
    assert all(has_both(node, lines) for node in world.nodes)
    assert all_up(world, names.replace("c", ""))


@pytest.mark.parametrize("seconds", [0.01, 0.1, 0.3, 1])
def test_also_if_the_member_restarts_after_its_seal(seconds):
    world = deceive(BRACHA, ONE, "abde")
    world.partition([])
    assert world.until(lambda: is_sealed(world, "d"), step=0.001)
    world.run(seconds)
    world["d"].crash()
    world["d"].start()
    world.run(60)
    assert all(map(has_both, world.nodes))


def test_and_if_it_has_sealed_by_itself():
    world = begin(RING, "crash:3", "abcd")
    world["d"].stop()
    world["c"].broadcast(b"0")
    world.run(1)
    (used,) = world["a"].machine.streams
    change(world, RING, "crash:2", "abd", seconds=30)
    liar = turn(world, "c", 1)
    world.partition(["da", "db"])
    world["d"].start()
    world.run(3)
    liar.vote("d", used.id, 0, 0, value(1 << 62, b"other"))
    world.run(3)
    world["d"].move()
    world.run(30)
    assert is_sealed(world, "d")
    world.partition([])
    world.run(60)
    assert all(map(has_both, world.nodes))


def hear_late(world, names):
    """The digests of those members do not arrive for half a minute."""
    tamper(
        world, lambda sender, _, section: [] if sender in names and isinstance(section, Vouch) else [section]
    )
    world.partition([])
    world.run(30)
    del world.send
    world.run(60)


@pytest.mark.parametrize(("text", "fault"), [(RING, "crash:2"), (BRACHA, ONE)], ids=["crashes", "liars"])
def test_and_if_the_peers_answer_late(text, fault):
    world = deceive(text, fault, "abde")
    hear_late(world, "abe")
    assert all(map(has_both, world.nodes))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one digest and one silence may both be lies")
def test_and_if_only_one_does_while_the_liar_stays():
    world = deceive(BRACHA, ONE, "abcd")
    hear_late(world, "b")
    assert all(map(has_both, world.nodes))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has nothing left to carry")
@pytest.mark.parametrize("name", "ad", ids=["peer", "sleeper"])
def test_a_member_has_both_or_is_told_though_all_have_pruned_the_slot(name):
    world = begin(RING, "crash:3", "abcd", history_bytes=20_000)
    world["d"].stop()
    genuine = []
    for slot in range(60):
        world["c"].broadcast(b"%d" % slot)
        world.run(0.1)
        (used,) = world["a"].machine.streams
        genuine.append(world["a"].machine.streams.value(used, slot))
    change(world, BRACHA, ONE, "abde")
    liar = turn(world, "c", 1)
    world["d"].start()
    world.run(3)
    for slot, raw in enumerate([value(1, b"other"), *genuine[1:]]):
        liar.vote("d", used.id, slot, 0, raw)
    world.run(3)
    world["d"].move()
    world.run(60)
    missed = sum(event.count for event in world[name].events if isinstance(event, Missed))
    assert missed + len(payloads(world[name])) == 61


def change_under_load(world, text, fault, names):
    for number in range(300):
        if number == 250:
            change(world, text, fault, names, seconds=0)
        world["ab"[number % 2]].broadcast(b"%d" % number)
        world.run(0.02)
    world.run(30)


@pytest.mark.parametrize("history", [1 << 30, 60_000], ids=["kept", "pruned"])
@pytest.mark.parametrize("dead", ["g", "efg"])
def test_an_ordinary_change_carries_nothing_and_its_comparisons_end(dead, history):
    world = begin(RING, "crash:3", SEVEN, history_bytes=history)
    for name in dead:
        world[name].crash()
    change_under_load(world, RING, "crash:3", "abcdefh")
    assert is_sealed(world, "abcdh") and not carries(world)
    assert not any(isinstance(event, Missed) for event in world["c"].events)
    left = read_note(world["c"].disk, "uncompared", dict[str, dict], {})
    assert {name for name in left if left[name]} == set(dead) - {"g"}


@pytest.mark.parametrize("answers", [True, False], ids=["false digests", "silence"])
def test_a_liar_makes_nobody_carry_and_delays_no_handover_for_long(answers):
    world, asked = begin(BRACHA, ONE, "abcd"), []

    def lie(sender, receiver, section):
        if receiver == "d" and isinstance(section, Ask) and section.digests:
            asked.append(sender)
        if sender == "d" and isinstance(section, Vouch):
            return [replace(section, items=[bytes(len(each)) for each in section.items])] if answers else []
        return [section]

    tamper(world, lie)
    world["a"].broadcast(b"line")
    world.run(1)
    change(world, BRACHA, ONE, "abcd", seconds=0)
    assert world.until(lambda: is_sealed(world, "abc"), step=0.01)
    world.run(5)
    assert set(asked) == set("bc")
    assert set(world["a"].machine.epochs.newest.handed_over) == set("abcd")
    world.run(30)
    assert not carries(world)
