"""What a liar, or a lost disk beside a wrong clock, can still do to ids, versions and slots."""

import pytest
from msgspec.structs import replace

from rbfoundry.controller.events import Delivery, Missed
from rbfoundry.controller.machine.wire import LAST_TIME, Hello, Status, Votes, Witness, read_value
from testbed.controller.judge import settings_of
from tests.controller.epochs_rig import BRACHA, ONE, RING, TWO, begin, change, come_back, is_sealed, turn
from tests.controller.test_catching_up import tamper
from tests.controller.test_scenarios import SEVEN, A, group, payloads, stream, value


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@open_bug("an id is given out before its version is final, so it cannot cover the version")
def test_a_liars_id_comes_once_with_one_version():
    world = group(BRACHA, ONE, "d", names="abcd")
    for generation in range(2):
        world["d"].vote(
            "abc", stream("d", generation), 0, A, replace(read_value(value(1, b"")), time=generation)
        )
        world.run(1)
    assert len(world["a"].events) == 1


@open_bug("members have no agreed time to hold a liar's clock against")
def test_a_liars_version_does_not_outrank_every_later_one():
    world = group(BRACHA, ONE, "d", names="abcd")
    world["d"].vote("abc", stream("d"), 0, A, replace(read_value(value(1, b"k=liar")), time=LAST_TIME))
    world.run(3600)
    world["a"].broadcast(b"k=later")
    world.run(1)
    assert max(world["b"].events, key=lambda event: event.version).origin == "a"


NO_REFERENCE = open_bug("two broadcasts that share no disk and no peer have only clocks to order them")


@pytest.mark.parametrize("was_ahead", [0, pytest.param(300, marks=NO_REFERENCE)])
def test_a_setting_from_an_old_disk_does_not_win_because_the_clock_went_back(was_ahead):
    world = group(BRACHA, ONE, names="abcd")
    origin = world["a"]
    origin.clock_offset = was_ahead
    world.isolate("a")
    origin.broadcast(b"k=old")
    world.run(1)
    copy, origin.clock_offset = origin.copy_disk(), was_ahead - 300
    origin.crash()
    world.partition([])
    origin.put_disk_back()
    origin.start()
    origin.broadcast(b"k=new")
    world.run(5)
    origin.crash()
    origin.put_disk_back(copy)
    origin.start()
    world.run(30)
    assert settings_of(world["b"].events) == {("a", b"k"): b"new"}


@pytest.mark.parametrize(
    ("text", "fault", "names", "down"),
    [
        (BRACHA, ONE, "abcd", ""),
        (RING, "crash:1", "ab", ""),
        (RING, "crash:1", "abc", "c"),
        (RING, "crash:3", "abcdefg", "efg"),
    ],
    ids=["liars", "pair", "one down", "three down"],
)
def test_one_peers_clock_does_not_raise_a_version_and_nor_does_a_late_answer(text, fault, names, down):
    world = group(text, fault, names=names)
    for name in down:
        world[name].crash()
    origin, world["b"].clock_offset = world["a"], 10**6
    world.isolate("a")
    origin.crash()
    origin.start()
    world.run(1)
    accepted_at = int(world.now * 1e9)
    origin.broadcast(b"k=v")
    world.run(0.5 if names == "ab" else 60)  # one of a pair does not wait for the other
    world.partition([])
    world.run(5)
    assert int(world["b"].events[0].version[:16], 16) == accepted_at


@pytest.mark.parametrize(
    ("text", "fault", "names", "down", "wrong"),
    [
        (RING, "crash:3", "abcdefg", "", "bcd"),
        (RING, "crash:3", "abcdefg", "efg", "bc"),
        (BRACHA, ONE, "abcd", "d", "bc"),
        (BRACHA, TWO, "abcdefg", "fg", "bcd"),
    ],
    ids=["three of seven", "two of four", "a liar and one", "two liars and one"],
)
def test_nor_do_half_of_the_clocks_in_reach_or_the_liars_with_one_more(text, fault, names, down, wrong):
    world = group(text, fault, names=names)
    for name in down:
        world[name].crash()
    for name in wrong:
        world[name].clock_offset = 10**6
    world["a"].crash()
    world["a"].start()
    world.run(20)
    accepted_at = int(world.now * 1e9)
    world["a"].broadcast(b"k=v")
    world.run(5)
    assert int(world["b"].events[0].version[:16], 16) == accepted_at


def deceived_sleeper():
    """Member a boots with its old files, and reaches only b and c, which were removed and give any time."""
    world = group(RING, "crash:2", names="abcde")
    for name in "abc":
        world[name].crash()
    world.add_epoch(RING, "crash:2", "adefg")
    for name in "bc":
        world[name].clock_offset = 1e10
    for name in "de":
        world[name].crash()
    for name in "bca":
        world[name].start()
    world.run(10)
    return world


def wake(world):
    for name in "bc":
        world[name].crash()
    for name in "de":
        come_back(world[name])
    for name in "fg":
        world[name].start(first_start=True)
    world["a"].move()
    world.run(30)
    world["a"].broadcast(b"k=later")
    world.run(5)
    return [event.version for event in world["d"].events if event.origin == "a"]


@pytest.mark.parametrize(
    "sends", [False, pytest.param(True, marks=open_bug("what it has sent fixes its lowest version"))]
)
def test_removed_members_do_not_set_a_sleepers_clock(sends):
    world = deceived_sleeper()
    if sends:
        world["a"].broadcast(b"k=deceived")
    assert int(wake(world)[-1][:16], 16) <= world.now * 1e9


def test_nor_can_they_use_up_its_versions():
    world = deceived_sleeper()
    world["a"].broadcast(b"k=deceived")
    first, second = (int(version[:16], 16) for version in wake(world))
    assert first < second < LAST_TIME - 2**60


def test_a_line_that_waits_across_a_removal_is_not_older_than_the_one_before():
    world = group(RING, "crash:1", names="abcde")
    node = world["a"]
    node.stop()
    node.clock_offset = world["b"].clock_offset = -300
    node.start()
    node.broadcast(b"k=old")
    read_at = node.machine.origin.next_time()  # as for a line behind a full window
    world.run(5)
    change(world, RING, "crash:1", "ab")
    node.machine.accept(b"k=new", False, read_at)
    node.wake()
    world.run(5)
    old, new = (event.version for event in world["b"].events)
    assert old < new


@pytest.mark.parametrize("names", ["abd", "abde"], ids=["removal", "replacement"])
def test_a_removal_leaves_the_time_that_the_others_have_shown(names):
    world = group(RING, "crash:1", names="abcd")
    origin = world["a"]
    world.partition((one, other) for one in "ad" for other in "bc")
    origin.broadcast(b"k=old")
    world.run(1)
    for name in "ad":
        world[name].crash()
    world.partition([])
    origin.put_disk_back()
    origin.clock_offset = -3600
    origin.start()
    world.run(10)
    world.add_epoch(RING, "crash:1", names)
    for name in "ab":
        world[name].move()
    world.run(1)
    origin.broadcast(b"k=new")
    world.run(1)
    come_back(world["d"])
    world.run(60)
    assert settings_of(world["d"].events) == {("a", b"k"): b"new"}


def pulses(node):
    return [
        isinstance(event, Delivery)
        for event in node.events
        if not isinstance(event, Missed) and event.payload == b"pulse"
    ]


@pytest.mark.parametrize("restarts", [False, True])
def test_a_liars_old_id_is_no_second_delivery_after_a_lost_disk(restarts):
    world = group(BRACHA, TWO, "g", history_bytes=20_000)
    liar, node, pulse = world["g"], world["f"], replace(read_value(value(1, b"pulse")), tag=b"\xff" * 24)
    for slot in range(200):
        liar.vote("abcdef", stream("g"), slot, A, value(slot, bytes(500)) if slot else pulse)
        world.run(0.02)
    node.crash()
    node.put_disk_back()
    node.start()
    world.run(30)
    if restarts:
        node.crash()
        node.start()
        world.run(5)
    liar.vote("abcdef", stream("g"), 200, A, replace(pulse, greets=(node.machine.life,)))
    world.run(5)
    assert pulses(node) == [True, False]


def test_a_liar_cannot_make_a_correct_origins_ids_look_old():
    world = group(BRACHA, TWO, "g", history_bytes=20_000)
    liar, node = world["g"], world["f"]
    for _ in range(100):
        world["a"].broadcast(bytes(500))
        world.run(0.02)
    node.crash()
    node.put_disk_back()
    liar.on_connect = lambda peer, _: liar.say(peer, Hello(b"", False, highest=[(b"\0a", b"\xff" * 44)]))
    node.start()
    world.run(30)
    assert any(isinstance(event, Missed) for event in node.events)
    world["a"].broadcast(b"pulse")
    world.run(5)
    assert pulses(node) == [True]


@open_bug("nothing is left anywhere of the first copy")
def test_nor_is_one_that_only_the_lost_disk_had():
    world = group(RING, "crash:3", "g")
    liar, node, pulse = world["g"], world["f"], read_value(value(1, b"pulse"))
    world.partition([("f", other) for other in "abcde"])
    liar.vote("f", stream("g"), 0, A, pulse)
    world.run(1)
    node.crash()
    world.partition([])
    change(world, BRACHA, TWO, SEVEN, seconds=400)
    node.put_disk_back()
    come_back(node)
    world.run(30)
    liar.vote("abcdef", stream("g", epoch=2), 0, A, replace(pulse, greets=(node.machine.life,)))
    world.run(5)
    assert pulses(node) != [True, True]


@pytest.mark.parametrize("down", ["fg", "efg"])
def test_a_setting_from_an_old_disk_does_not_win_while_members_are_down(down):
    world = group(RING, "crash:3", names="abcdefg")
    origin = world["a"]
    for name in down:
        world[name].crash()
    world.isolate("a")
    origin.broadcast(b"k=old")
    world.run(1)
    copy, origin.clock_offset = origin.copy_disk(), -300
    origin.crash()
    world.partition([])
    origin.put_disk_back()
    origin.start()
    world.run(20)
    origin.broadcast(b"k=new")
    world.run(5)
    origin.crash()
    origin.put_disk_back(copy)
    origin.start()
    world.run(30)
    assert list(settings_of(world["b"].events).values()) == [b"new"]


def test_void_keys_split_nothing_in_the_first_seconds_after_a_seal():
    world = begin(RING, "crash:3", "abcd")
    world["c"].broadcast(b"first")
    world.run(1)
    (used,) = world["a"].machine.streams

    def is_news(section):
        is_ready = isinstance(section, Status) and max(section.ready, section.oldest_open) > 1
        return is_ready or isinstance(section, Votes | Witness)

    tamper(world, lambda _, receiver, section: [] if receiver == "d" and is_news(section) else [section])
    world["c"].broadcast(b"second")
    world.run(1)
    change(world, BRACHA, ONE, "abde", seconds=0)
    world.until(lambda: is_sealed(world, "ab"), step=0.01)
    liar = turn(world, "c", 1)
    world.until(lambda: world.connected("c", "d"), step=0.01)
    world.partition(["da", "db", "de"])
    del world.send
    liar.vote("d", used.id, 1, 0, value(1 << 62, b"other"))
    world.run(0.2)
    world.partition([])
    world.run(60)
    assert len({frozenset(payloads(node)) for node in world.nodes}) == 1
