"""Nine ways in which version 0.3.0 lost, split or held up broadcasts, and what health must say."""

import re

import pytest

from rbfoundry.controller.config import MAX_PAYLOAD, Limits
from rbfoundry.controller.events import Delivery, Missed, Replayed
from rbfoundry.controller.machine import health
from rbfoundry.controller.machine.wire import (
    GENERATIONS,
    ORDINARY,
    TAG,
    Again,
    Ask,
    Chunk,
    Hello,
    Past,
    Ping,
    Pong,
    Report,
    StreamName,
    Value,
    Votes,
    Witness,
    encode,
    read_frame,
)
from testbed.controller.world import Party, World
from testbed.known import DATA, source

ONE_LIAR = """protocol one-liar
role r1 = 2
role r2 = 4
on broadcast: send A to r2
at r2 on A from origin: send B to all
on B from 3 of r2: deliver
"""
TWO_LIARS = """protocol two-liars
on broadcast: send A to others
at others on A from origin: send B to others
at others on B from 4 of others: send C to all
at others on C from 3 of others: send C to all
on C from 4 of others: deliver
"""
UNIFORM = """protocol uniform
on broadcast: send A to all
at others on A from all: send A to all
on A from 4 of all: deliver
"""
A, B, C = range(3)
SEVEN = "abcdefg"
TWO_MBIT = 250_000


class Liar(Party):
    """It keeps its links flowing, and otherwise says only what a test tells it to."""

    def on_frame(self, peer, frame):
        for section in read_frame(frame):
            if isinstance(section, Ping):
                self.say(peer, Pong(section.token))
            elif isinstance(section, Hello):
                self.say(peer, Past(b"", b"", False))

    def say(self, peers, *sections):
        for peer in peers:
            self.world.send(self.name, peer, encode(sections))

    def vote(self, peers, stream, slot, kind, raw):
        """It has the signing keys of all liars."""
        if isinstance(self.world[StreamName.read(stream).origin], Liar):
            raw = self.world.signed(stream, slot, raw)
        self.say(peers, Votes(stream, [(slot, kind, raw, b"")]))


def group(text, fault, liars="", names=SEVEN, **limits):
    world = World(0, text, fault, names, Limits(**limits), dict.fromkeys(liars, Liar)).start()
    assert world.settle()
    return world


def stream(origin, generation=0, epoch=1):
    return StreamName(epoch, generation, ORDINARY, origin).id


def value(number, payload):
    return encode(Value(TAG.pack(number, b"liarlife", 0), number, payload))


def payloads(node, origin=None):
    events = (event for event in node.events if not isinstance(event, Missed))
    return [event.payload for event in events if origin in (None, event.origin)]


def delay(world, origin, payload, **options):
    """Until every correct member's program has it."""
    began = world.now
    sent = world[origin].broadcast(payload, **options)
    assert world.until(
        lambda: all(any(getattr(each, "id", "") == sent for each in node.events) for node in world.nodes),
        step=0.005,
    )
    return world.now - began


def test_a_liar_cannot_make_a_member_drop_its_own_alarm():
    world = group(ONE_LIAR, "byzantine:1", "a", slots=64)
    world.partition([("d", other) for other in "bcefg"])
    world["d"].broadcast(b"alarm")
    for slot in range(3000):
        world["a"].vote("d", stream("a", slot % GENERATIONS), slot // GENERATIONS, A, value(slot, bytes(512)))
    world["a"].say("d", Report([(stream("d"), 0, 1)]))
    world.run(60)
    world.partition([])
    assert world.settle()
    assert all(payloads(node) == [b"alarm"] for node in world.nodes)


def test_a_liar_that_fills_its_quota_cannot_split_the_sets():
    world = group(ONE_LIAR, "byzantine:1", "a", vote_bytes=20_000)
    for slot in range(1, 200):
        world["a"].vote("def", stream("a"), slot, A, value(slot, b"behind a hole"))
    for slot in range(200):
        world["a"].vote("g", stream("a", 1), slot, A, value(slot, b"to one member"))
    world.run(1)
    world["a"].vote("defg", stream("a", 2), 0, A, value(500, b"next"))
    world["a"].vote("def", stream("a"), 0, A, value(0, b"the hole"))
    assert world.settle()
    sets = [sorted(event.id for event in node.events) for node in world.nodes]
    assert sets == [sets[0]] * 6
    assert {b"next", b"the hole", b"behind a hole"} == set(payloads(world["b"]))


def test_the_manuals_program_ends_with_the_same_settings_after_a_fork():
    manual = (DATA.parents[1] / "docs/controller.md").read_text()
    sample = {}
    exec(
        next(code for code in re.findall("```python\n(.*?)```", manual, re.S) if "def apply" in code), sample
    )
    world = group(TWO_LIARS, "byzantine:2", "a")
    for node in world.nodes:  # the two halves get the forks in opposite orders
        node.machine.order.delivering = False
    for generation, payload in enumerate((b"breaker7=OPEN", b"breaker7=CLOSED")):
        world["a"].vote("bcdefg", stream("a", generation), 0, A, value(1, payload))
    world.run(0.15)
    for node in world.nodes:
        node.machine.order.delivering = True
        for generation in (0, 1) if node.name < "e" else (1, 0):
            node.machine.order.advance(node.machine.streams.by_id[stream("a", generation)])
        node.wake()
    assert world.settle()
    assert payloads(world["b"]) == payloads(world["g"])[::-1] == [b"breaker7=OPEN", b"breaker7=CLOSED"]
    assert len({event.id for node in world.nodes for event in node.events}) == 2
    ends = [{} for _ in world.nodes]
    for node, settings in zip(world.nodes, ends, strict=True):
        for event in node.events:
            sample["apply"](settings, event)
    assert ends == [ends[0]] * 6
    assert len(ends[0]) == 1


@pytest.mark.parametrize("moved_first", ["", "fg", "defg", "cdefg"])
def test_two_liars_cannot_split_a_rolling_change_of_epoch(moved_first):
    world = group(TWO_LIARS, "byzantine:2", "ab")
    world.add_epoch(TWO_LIARS, "byzantine:2", SEVEN)
    for name in moved_first:
        world[name].move()
    world.run(5)
    data = value(1, b"breaker7=OPEN")
    world["a"].vote("cde", stream("a"), 0, A, data)
    world["b"].vote("cde", stream("a"), 0, B, data)
    world["b"].vote("c", stream("a"), 0, C, data)
    world.run(1)
    for node in world.nodes:
        node.move()
        assert delay(world, "g", b"no outage") < 0.1
    assert world.settle()
    was_sealed = len(moved_first) == 5  # before the liars spoke
    assert all(payloads(node, "a") == ([] if was_sealed else [b"breaker7=OPEN"]) for node in world.nodes)


def test_a_liars_broadcasts_push_only_its_own_out_of_the_history():
    world = group(ONE_LIAR, "byzantine:1", "a", history_bytes=100_000)
    slow = world["c"]
    slow.reading = False
    world["b"].broadcast(b"breaker 7 open")
    for slot in range(600):
        world["a"].vote("defg", stream("a"), slot, A, value(slot, bytes(500)))
        world.run(0.01)
    assert world.settle()
    assert slow.disk.size < 150_000
    slow.reading = True
    slow.wake()
    assert world.settle()
    assert payloads(slow, "b") == [b"breaker 7 open"]
    assert 0 < len(payloads(slow, "a")) < 100
    assert health.MISSED in slow.machine.health().warnings


def test_a_liar_that_connects_again_and_again_stalls_nobody():
    world = group(ONE_LIAR, "byzantine:1", "a")
    for turn in range(30):
        for peer in "bcdefg":
            world.reset("a", peer)
        world.run(0.06)
        for slot in range(turn * 100, turn * 100 + 100):
            world["a"].vote("defg", stream("a"), slot + 1, A, value(slot, b""))
        world["a"].say(
            "bcdefg", Hello(bytes([turn]), True), Again(stream("b"), 0, 1 << 40), Ask(stream("b"), 0, 99)
        )
        assert delay(world, "b", b"alarm") < 0.03


def test_a_liar_has_only_a_few_streams():
    world = group(ONE_LIAR, "byzantine:1", "a")
    for generation in range(2000):
        world["a"].vote("defg", stream("a", generation), 0, A, value(generation, b""))
        world["a"].say("bcdefg", Report([(stream("a", generation, epoch=generation % 5), 0, 1)]))
    assert world.settle()
    world["b"].crash()
    world["b"].start()
    assert world.settle()
    assert [len(node.machine.streams.by_id) for node in world.nodes] == [GENERATIONS] * 6
    assert world["b"].disk.size < 10_000


@pytest.mark.parametrize("size", [300, 256 << 10])
def test_restarts_that_have_finished_do_not_add_up(size):
    world = group(UNIFORM, "crash:3,uniform")
    fast, send = {("a", "b"), ("a", "c"), ("a", "d"), ("c", "b"), ("d", "b")}, world.send

    def send_values_only_on_fast_links(sender, receiver, frame):
        slow = () if (sender, receiver) in fast else (Votes, Witness, Chunk)
        send(sender, receiver, encode([each for each in read_frame(frame) if not isinstance(each, slow)]))

    world.send = send_values_only_on_fast_links
    world["a"].broadcast(bytes(size))
    assert world.until(lambda: world["b"].events, step=0.001)
    fast.clear()
    for name in "cd":
        world[name].crash(keep_unsynced=False)
        world[name].start()
        assert world.until(lambda name=name: world[name].machine.voting.recovered, step=0.001)
    for name in "ab":
        world[name].crash()
    del world.send
    for name in "cd":
        world.isolate(name)  # which also ends the connections that lost frames
    world.partition([])
    world.run(5)
    assert [payloads(world[name]) for name in "cdefg"] == [[bytes(size)]] * 5


@pytest.mark.parametrize(("record", "n"), [("byzantine2-n7-49-at-4", 7), ("byzantine2-n16-80-at-3", 16)])
def test_a_file_on_slow_links_is_sent_once_and_holds_up_no_alarm(record, n):
    names = "abcdefghijklmnop"[:n]
    world = group((DATA / f"records/n{n}/{record}.rbp").read_text(), "byzantine:2", names=names)
    world.uplinks = dict.fromkeys(names, TWO_MBIT)
    calm = max(delay(world, name, bytes(300)) for name in names)
    before = sum(world.bytes_sent.values())
    delay(world, "a", bytes(256 << 10))
    assert sum(world.bytes_sent.values()) - before < 1.3 * (n - 1) * (256 << 10)
    world["a"].broadcast(bytes(256 << 10))
    for name in names[1:]:
        world.run(0.05)
        assert delay(world, name, bytes(300)) < calm + 0.2
        assert delay(world, "a", bytes(300), urgent=True) < calm + 0.2
        if world["a"].machine.health().unconfirmed == 0:
            break
    assert name > "d"


def test_links_that_are_down_count_as_faults_at_every_member():
    world = group(TWO_LIARS, "byzantine:2")
    world.partition(["ab", "cd", "ef", "ac", "eg"])
    world.run(16)
    for node in world.nodes:
        state = node.machine.health()
        assert (state.faults_left < 0, state.warnings, node.alarms) == (
            True,
            [health.OUTSIDE],
            [health.OUTSIDE],
        )
    world.partition(["ab", "ac", "ad"])
    world.run(1)
    assert [node.machine.health().faults_left for node in world.nodes] == [-1] + [1] * 6


def test_a_broadcast_that_stays_unconfirmed_raises_an_alarm():
    world = group(source("bracha"), "byzantine:1", names="abcd")
    world.isolate("a")
    sent = world["a"].broadcast(b"alarm")
    world.run(15)
    assert health.OVERDUE in world["a"].alarms
    assert sent not in world["a"].confirmed
    world.partition([])
    assert world.settle()
    assert (list(world["a"].confirmed), world["a"].machine.health().warnings) == ([sent], [])


def test_a_new_member_gets_old_commands_only_as_replayed():
    world = group(source("bracha"), "byzantine:1", names="abcd")
    world["a"].broadcast(b"old command")
    world["b"].broadcast(bytes(MAX_PAYLOAD))
    assert world.settle()
    world.add_epoch(source("bracha"), "byzantine:1", "abcde")
    world["e"].start(first_start=True)
    for name in "abcd":
        world[name].move()
    assert world.settle()
    world["a"].broadcast(b"new command")
    assert world.settle()
    assert [(type(event), event.payload) for event in world["e"].events if event.origin == "a"] == [
        (Replayed, b"old command"),
        (Delivery, b"new command"),
    ]
    assert [type(event) for event in world["e"].events if event.origin == "b"] == [Replayed]


def test_a_returning_member_catches_up_from_peers_that_have_pruned_different_amounts():
    """With d dead, c has two peers. Where one has pruned and the other has not, neither alone is believed."""
    world = World(0, source("bracha"), "byzantine:1", "abcd", Limits(history_bytes=60_000))
    world["a"].limits = Limits(history_bytes=20_000)
    world.start().isolate("c")
    for number in range(200):
        world["b"].broadcast(b"%d" % number)
        world.run(0.02)
    assert world.settle()
    world["d"].crash()
    world.partition([])
    world["b"].broadcast(b"needs all three")
    assert world.until(lambda: all(payloads(world[name])[-1:] == [b"needs all three"] for name in "bc"))
    (missed,) = (event.count for event in world["c"].events if isinstance(event, Missed))
    assert payloads(world["c"]) == payloads(world["b"])[missed:]
    assert missed <= world["b"].machine.streams.by_id[stream("b")].floor


@pytest.mark.parametrize("alone", [False, True])
def test_an_origin_that_broadcasts_flat_out_is_held_to_its_share_only_beside_others(alone):
    world = group(ONE_LIAR, "byzantine:1")
    counts = []
    for _ in range(2):
        for _ in range(10):
            while world["a"].broadcast(b"") and world["a"].machine.health().unconfirmed < 250:
                pass
            assert alone or delay(world, "b", b"alarm") < 0.03
            world.run(0.05)
        counts.append((len(world["c"].events), world.now))
    rate = (counts[1][0] - counts[0][0]) / (counts[1][1] - counts[0][1])
    assert rate > 2000 if alone else 900 < rate < 1200
    assert world.settle()
    assert len(payloads(world["c"], "a")) == len(world["a"].submitted)
