"""A member is put back to an epoch in which it is a quorum, confirms lines there, and gets new files."""

import msgspec
import pytest

from rbfoundry.controller.config import Limits
from rbfoundry.controller.events import Delivery
from rbfoundry.controller.machine.store import NOTE, STREAM
from rbfoundry.controller.machine.streams import StreamRow
from rbfoundry.controller.machine.wire import Hello, Report, Status, Witness, encode
from testbed.controller.world import World
from tests.controller.epochs_rig import (
    BRACHA,
    ONE,
    RING,
    TWO,
    begin,
    change,
    come_back,
    is_sealed,
    turn,
    warnings,
)
from tests.controller.test_catching_up import numbers, send, tamper
from tests.controller.test_scenarios import SEVEN, payloads, stream, value

GROUPS = pytest.mark.parametrize("upgraded", [False, True])


def put_back(upgraded, count, **limits):
    """Either the new epoch has liars, or the old one had no signers."""
    names, fault = ("ab", "crash:1") if upgraded else ("abcd", "crash:3")
    world = World(0, RING, fault, names, Limits(**limits), signs=not upgraded).start()
    world.run(1)
    node, copy, world.signs = world["a"], world["a"].copy_disk(), True
    change(world, *((RING, fault) if upgraded else (BRACHA, ONE)), names)
    node.crash()
    node.put_disk_back(copy)
    node.epoch = 1
    node.start()
    world.run(5)
    for number in range(count):
        key = node.broadcast((b"%d" % number).ljust(1000 * (number % 2)))
        assert world.until(lambda: key in node.confirmed)  # noqa: B023
    return world, node


def assert_all_have(world, count):
    assert all(numbers(each) == list(range(count)) for each in world.nodes)
    assert all(isinstance(event, Delivery) and not event.late for event in world["b"].events)
    health = world["a"].machine.health()
    assert (health.unconfirmed, set(health.members.values()), health.warnings) == (0, {"up"}, [])


@GROUPS
@pytest.mark.parametrize("pause", [0, 0.05, 0.1, 0.2, 0.4, 2, 20])
def test_its_lines_arrive_in_order_whenever_it_sends_the_next(upgraded, pause):
    world, node = put_back(upgraded, 10, window=4)
    node.move()
    world.run(pause)
    node.broadcast(b"10")
    world.run(30)
    assert_all_have(world, 11)


@GROUPS
def test_it_goes_on_with_them_after_any_crash(upgraded):
    world, node = put_back(upgraded, 30, window=4)
    node.move()
    assert world.until(lambda: payloads(world["b"]), step=0.001)
    for count in range(1, 30, 5):
        assert world.until(lambda: len(payloads(world["b"])) >= count, step=0.001)  # noqa: B023
        node.crash()
        node.start()
    assert world.until(lambda: node.broadcast(b"30"))
    world.run(30)
    assert numbers(world["b"]) == list(range(31))


def test_its_lines_arrive_though_too_few_peers_say_that_it_has_handed_over():
    world, node = put_back(False, 3)

    def hide(sender, receiver, section):
        is_hidden = isinstance(section, Hello) and sender != "b"
        return [Hello(section.life, section.recall, section.mark) if is_hidden else section]

    tamper(world, hide)
    node.move()
    world.run(2)
    node.broadcast(b"3")
    world.run(30)
    assert all(numbers(each) == [0, 1, 2, 3] for each in world.nodes)


def test_a_later_change_delivers_none_of_them_again():
    world, node = put_back(False, 3)
    node.move()
    world.run(30)
    change(world, BRACHA, ONE, "abcd", seconds=30)
    node.broadcast(b"3")
    world.run(5)
    assert_all_have(world, 4)


def test_a_second_member_that_was_put_back_and_got_such_a_line_holds_nobody_to_be_behind():
    world = begin(RING, "crash:6", SEVEN)
    copies = {node: node.copy_disk() for node in world.nodes[:2]}
    change(world, BRACHA, TWO, SEVEN)
    for node, copy in copies.items():
        node.crash()
        node.put_disk_back(copy)
        node.epoch = 1
        node.start()
    world["a"].broadcast(b"0")
    assert world.until(lambda: payloads(world["b"]))
    for node in copies:
        node.move()
    world.run(30)
    assert all(numbers(node) == [0] for node in world.nodes)
    assert set(world["b"].machine.health().members.values()) == {"up"}


def test_its_lines_of_an_epoch_without_signers_arrive_though_that_epoch_has_not_been_closed():
    world = World(0, RING, "crash:3", "abcd", signs=False).start()
    world.run(1)
    node, copy, world.signs = world["a"], world["a"].copy_disk(), True
    change(world, BRACHA, ONE, "abcd", seconds=1)
    node.crash()
    node.put_disk_back(copy)
    node.epoch = 1
    node.start()
    node.broadcast(b"0")
    world.run(5)
    node.move()
    world.run(1)
    node.broadcast(b"1")
    world.run(30)
    assert_all_have(world, 2)


def test_a_liar_that_reports_nothing_makes_a_restarted_origin_repeat_nothing():
    world = World(0, RING, "crash:1", "abcd", signs=False).start()
    node, world.signs = world["a"], True
    for number in range(3):
        node.broadcast(b"%d" % number)
    change(world, RING, "crash:1", "abcd")
    change(world, BRACHA, ONE, "abcd")
    tamper(
        world, lambda sender, _, section: [] if sender == "d" and isinstance(section, Report) else [section]
    )
    for name in "ac":
        world[name].crash()
    node.start()
    world.run(8)
    world["c"].start()
    world.run(30)
    assert numbers(world["b"]) == [0, 1, 2]
    assert not any(stream.taken for stream in world["b"].machine.streams if stream.name.epoch == 3)


def as_of_release_3(rows, stream):
    """The stream as `migration` leaves one of an earlier life: in epoch 0, and not known to be stable."""
    converted = stream.name._replace(epoch=0).id
    rows = {key.replace(stream.id, converted): row.replace(stream.id, converted) for key, row in rows.items()}
    for note in b"epochs", b"rosters", b"seals":
        del rows[NOTE + note]
    counts = msgspec.msgpack.decode(rows[STREAM + converted], type=StreamRow)
    return rows | {STREAM + converted: encode(msgspec.structs.replace(counts, stable=0))}


def test_what_it_confirmed_alone_in_any_life_of_release_3_reaches_a_group_with_liars():
    world = World(0, RING, "crash:3", "abcd", signs=False).start()
    world.run(1)
    node, world.signs = world["a"], True
    world.isolate("a")
    node.broadcast(b"0")
    world.run(3)
    (stream,) = node.machine.streams
    node.stop()
    node.put_disk_back(as_of_release_3(node.copy_disk(), stream))
    world.partition([])
    change(world, RING, "crash:3", "abcd")
    change(world, BRACHA, ONE, "abcd")
    come_back(node)
    world.run(5)
    node.broadcast(b"1")
    world.run(30)
    assert [numbers(world[name]) for name in "bcd"] == [[0, 1]] * 3


@pytest.mark.parametrize("count", [0, 1])
def test_a_member_that_joins_later_holds_nobody_to_be_behind(count):
    world, node = put_back(True, count)
    node.move()
    world.run(30)
    change(world, RING, "crash:1", "abe")
    world.run(30)
    assert_all_have(world, count)
    assert set(world["e"].machine.health().members.values()) == {"up"}


def test_nor_does_it_once_the_stranded_lines_are_pruned():
    world, node = put_back(True, 3, history_bytes=20_000)
    node.move()
    world.run(30)
    send(world, "a", range(3, 100))
    change(world, RING, "crash:1", "abe", seconds=30)
    assert all(set(each.machine.health().members.values()) == {"up"} for each in world.nodes)


def strand_beside_a_joiner():
    """b has closed the epoch without signers, and is off. e has never met it, and fetches a's line there."""
    world, node = put_back(True, 1)
    world["b"].stop()
    change(world, RING, "crash:1", "abe")
    assert numbers(world["e"]) == [0]
    return world, node


@pytest.mark.parametrize("restart", [False, True])
def test_its_lines_reach_a_member_that_has_closed_their_epoch_though_another_has_fetched_them(restart):
    world, node = strand_beside_a_joiner()
    if restart:
        node.stop()
        node.start()
    come_back(world["b"])
    world.run(30)
    node.broadcast(b"1")
    world.run(30)
    assert [numbers(each) for each in world.nodes] == [[0, 1]] * 3
    assert all(set(each.machine.health().members.values()) == {"up"} for each in world.nodes)


def outlive_such_an_origin():
    world, node = strand_beside_a_joiner()
    node.crash()
    come_back(world["b"])
    world.run(30)
    return world


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="e looks like a removed member that forges")
def test_they_do_though_the_origin_dies_before_it_has_sent_them_again():
    assert numbers(outlive_such_an_origin()["b"]) == [0]


def test_a_member_is_behind_until_such_a_line_has_come_again():
    world = outlive_such_an_origin()
    assert (numbers(world["b"]), world["e"].machine.health().members["b"]) == ([], "behind")


@pytest.mark.parametrize("sleeper", "ae")
def test_those_that_hold_stranded_lines_still_close_their_epoch_to_forgeries(sleeper):
    world, node = put_back(True, 1)
    node.move()
    world.run(30)
    change(world, RING, "crash:3", "abef", seconds=30)
    world[sleeper].stop()
    change(world, RING, "crash:2", "aef")
    turn(world, "b", 3).claims[stream("a", 5)] = value(1, b"OPEN")
    world[sleeper].start()
    world.run(30)
    assert payloads(world[sleeper]) == [b"0"]


@GROUPS
def test_it_shows_no_peer_as_up_while_it_is_still_sending_its_lines_again(upgraded):
    world, node = put_back(upgraded, 30, window=2)
    world.delay = lambda *_: 0.05
    node.move()
    assert world.until(lambda: payloads(world["b"]), step=0.01)
    while len(payloads(world["b"])) < 28:
        assert node.machine.health().members["b"] == "behind"
        world.run(0.05)
    world.run(30)
    assert_all_have(world, 30)


def strand_among_four():
    """The pair has grown to three before a is put back. d joins once its line has come again."""
    world = World(0, RING, "crash:1", "ab", signs=False).start()
    world.run(1)
    node, copy, world.signs = world["a"], world["a"].copy_disk(), True
    change(world, RING, "crash:1", "ab")
    change(world, RING, "crash:1", "abc")
    node.crash()
    node.put_disk_back(copy)
    node.epoch = 1
    node.start()
    node.broadcast(b"0")
    world.run(5)
    node.move()
    world.run(30)
    change(world, RING, "crash:1", "abcd", seconds=0)
    world.partition(["db", "dc"])
    world.run(2)
    world.partition([])
    world.run(60)
    return world


def test_a_member_that_has_fetched_a_stranded_line_does_not_warn_of_it_once_it_has_come_again():
    world = strand_among_four()
    assert any(each.delivered < each.taken for each in world["d"].machine.streams)
    assert (numbers(world["d"]), warnings(world, "abcd")) == ([0], [])


@pytest.mark.parametrize("down", "bd")
def test_a_stranded_line_holds_up_no_change_to_liars(down):
    world = strand_among_four()
    world[down].stop()
    change(world, BRACHA, ONE, "abcd", seconds=30)
    assert is_sealed(world, "ac")


def upgrade_without_a_line_of(origin):
    """b and g are down at the upgrade, and only they have the line. g is removed, and liars are allowed."""
    world = World(0, RING, "crash:3", "abcdg", signs=False).start()
    world.run(3)
    world.partition((one, other) for one in "bg" for other in "acd")
    world[origin].broadcast(b"alone")
    world.run(3)
    for name in "bg":
        world[name].crash()
    world.partition([])
    world.signs = True
    change(world, RING, "crash:3", "abcd")
    change(world, BRACHA, ONE, "abcd")
    return world


NEVER_LEVEL = pytest.mark.xfail(strict=True, raises=AssertionError, reason="nobody can send the line again")


@pytest.mark.parametrize("origin", ["b", pytest.param("g", marks=NEVER_LEVEL)])
def test_a_member_that_brings_a_line_to_a_group_with_liars_leaves_its_epoch_closed_to_forgeries(origin):
    world = upgrade_without_a_line_of(origin)
    come_back(world["b"])
    world.run(60)
    world["d"].stop()
    for names in "bcde", "bdef":
        change(world, BRACHA, ONE, names)
    for name in "ac":
        turn(world, name, 3, flatters=True).claims[stream("a", 5)] = value(1, b"OPEN")
    world["d"].start()
    world.run(30)
    assert payloads(world["d"]) == [b"alone"] * (origin == "b")


def test_a_line_with_one_holder_reaches_all_once_a_liar_has_been_its_second_witness_to_one_member():
    """So such a line must keep its epoch open. The liar c tells a nothing until then, and d nothing new."""
    world = upgrade_without_a_line_of("g")
    tamper(world, lambda by, to, section: [section] * ((by, to) != ("c", "a") or type(section) is not Status))
    world.drop_connections("c")
    come_back(world["b"])
    world.run(60)
    assert not payloads(world["a"])
    streams, liar = world["b"].machine.streams, world["c"]
    (used,) = streams.by_origin["g"]
    for section in Report([(used.id, 0, 1)]), Witness(used.id, 0, [streams.value(used, 0)]):
        liar.machine.say("a", section)
        liar.wake()
        world.run(2)
    world.run(30)
    assert [payloads(world[name]) for name in "abd"] == [[b"alone"]] * 3


def strand_at_the_seal(fault, absent=""):
    """a has just been given the newest files. A member that is `absent` has been down since the upgrade."""
    world = World(0, RING, f"crash:{1 + len(absent)}", "ab" + absent, signs=False).start()
    world.run(1)
    node, copy, world.signs = world["a"], world["a"].copy_disk(), True
    for name in absent:
        world[name].crash()
    change(world, RING, f"crash:{1 + len(absent)}", "ab" + absent)
    change(world, RING, fault, "abc" + absent)
    node.crash()
    node.put_disk_back(copy)
    node.epoch = 1
    node.start()
    node.broadcast(b"0")
    world.run(5)
    world.delay = lambda *_: 0.05
    return world, node


def send_on(world, node):
    for number in range(1, 100):
        node.broadcast(b"%d" % number)
        world.run(0.02)


ABSENT = pytest.mark.parametrize("absent", ["", "g"], ids=["closed", "paused"])


@ABSENT
@pytest.mark.parametrize("links", ["stay", "are reset", "are cut"])
def test_no_line_overtakes_a_stranded_one_while_the_peers_are_still_listing_what_they_have(links, absent):
    world, node = strand_at_the_seal("crash:1", absent)
    node.move()
    assert world.until(lambda: is_sealed(world, "a"), step=0.001)
    if links == "are reset":
        world.run(0.5)
        world.drop_connections("a")
    elif links == "are cut":
        world.isolate("a")
    send_on(world, node)
    world.partition([])
    world.run(30)
    change(world, RING, "crash:1", "abcd" + absent, seconds=30)
    assert [numbers(world[name]) for name in "abcd"] == [list(range(100))] * 4


@ABSENT
@pytest.mark.parametrize("listed", [False, True])
def test_nor_if_its_origin_restarts_and_must_go_on_alone(listed, absent):
    world, node = strand_at_the_seal(f"crash:{2 + len(absent)}", absent)
    node.move()
    peer = node.machine.peers["b"]
    assert world.until(lambda: is_sealed(world, "a") and peer.listed >= listed, step=0.001)
    assert peer.listed == listed
    node.stop()
    world.isolate("a")
    node.start()
    send_on(world, node)
    world.run(10)
    assert (numbers(node), node.machine.health().unconfirmed) == (list(range(100)), 0)
    world.partition([])
    world.run(30)
    assert [numbers(world[name]) for name in "bc"] == [list(range(100))] * 2


def seal_unaware(absent):
    """a is a quorum, seals while it is cut off, and sends on. Then the group gets a larger quorum."""
    world, node = strand_at_the_seal(f"crash:{2 + len(absent)}", absent)
    world.isolate("a")
    node.move()
    assert world.until(lambda: is_sealed(world, "a"))
    send_on(world, node)
    world.partition([])
    world.run(30)
    change(world, RING, "crash:1", "abc" + absent)
    change(world, RING, "crash:1", "abcd" + absent, seconds=0)
    world.partition(["db", "dc"])  # so that d fetches the stranded line before it can close the epoch
    world.run(3)
    world.partition([])
    world.run(30)
    return world


@ABSENT
def test_a_new_member_does_not_wait_for_a_stranded_line_that_a_later_one_names(absent):
    world = seal_unaware(absent)
    assert [sorted(numbers(world[name])) for name in "abcd"] == [list(range(100))] * 4


def test_a_stranded_line_that_was_overtaken_is_marked_as_late():
    assert [int(event.payload) for event in seal_unaware("")["b"].events if event.late] == [0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no peer has said that it has closed the epoch")
def test_no_line_overtakes_a_stranded_one_if_its_origin_seals_alone():
    assert numbers(seal_unaware("")["b"]) == list(range(100))


@pytest.mark.parametrize("restart", [False, True])
def test_a_member_whose_peer_has_closed_the_epoch_with_all_its_lines_repeats_none_when_alone(restart):
    world = World(0, RING, "crash:1", "ab", signs=False).start()
    node, world.signs = world["a"], True
    send(world, "a", range(3))
    change(world, RING, "crash:1", "ab")
    world["b"].crash()
    if restart:
        node.crash(keep_unsynced=False)
        node.start()
    world.run(30)
    assert [each.name.epoch for each in node.machine.streams if each.taken] == [1]


def test_nor_does_one_whose_arrival_ends_the_pause_that_its_peers_tell_it_of():
    world = World(0, RING, "crash:2", "abc", signs=False).start()
    node, world.signs = world["a"], True
    world.run(1)
    world.isolate("a")
    send(world, "a", range(3))
    node.stop()
    world.partition([])
    change(world, RING, "crash:2", "abc")
    world["c"].stop()  # so that b cannot close the epoch again
    come_back(node)
    world.run(30)
    assert numbers(world["b"]) == [0, 1, 2]
    assert [each.name.epoch for each in node.machine.streams if each.taken] == [1]


def test_nor_does_one_that_refills_its_disk_while_an_arrival_ends_the_pause():
    world = World(0, RING, "crash:2", "abcde", signs=False).start()
    node, world.signs = world["a"], True
    send(world, "a", range(3))
    world["e"].stop()
    change(world, RING, "crash:2", "abcde")
    node.crash()
    node.put_disk_back()
    node.start()
    assert world.until(lambda: node.machine.peers["b"].status, step=0.001)
    world.isolate("a")
    come_back(world["e"])
    world.run(1)
    world["e"].stop()
    world.partition([])
    world.run(30)
    assert numbers(node)[-3:] == [0, 1, 2]
    assert [each.name.epoch for each in node.machine.streams if each.taken] == [1]


def test_nor_one_of_a_pair_that_restarts_alone_halfway_through_its_refill():
    world = World(0, RING, "crash:1", "ab", Limits(slots=32), signs=False).start()
    node, world.signs = world["a"], True
    send(world, "a", range(300))
    change(world, RING, "crash:1", "ab")
    node.crash()
    node.put_disk_back()
    world.delay = lambda *_: 0.1
    node.start()
    assert world.until(lambda: any(each.saved > 100 for each in node.machine.streams))
    assert node.machine.recovering
    for each in world.nodes:
        each.crash()
    node.start()
    world.run(30)
    assert [each.name.epoch for each in node.machine.streams if each.taken] == [1]
