"""What a member with real keys, or a stranger on the network, can and cannot do."""

import asyncio
import itertools
import os
import random

import pytest

from rbfoundry.controller.channel import Channel
from rbfoundry.controller.machine.wire import PAGE, Report, Value, Votes, Witness, encode
from tests.controller.rig import Rig, numbered, until, value

ALL_TYPES = ["INIT", "ECHO", "READY"]


@pytest.mark.parametrize("seed", range(4))
async def test_an_origin_that_lies_about_its_streams_cannot_split_the_delivered_sets(tmp_path, seed):
    """Each correct node is told the forks in another order, and has too little room for them."""
    rng = random.Random(seed)
    async with Rig(tmp_path, vote_bytes=20_000) as rig:
        await rig.settle()
        rig.deafen("a")
        streams, lies = [rig.stream("a", generation) for generation in range(8)], []
        for number, stream in enumerate(streams):
            for slot in rng.sample(range(10), 9) if number else range(9):
                after = ((rng.choice(streams[:number]), rng.randrange(3)),) if number else ()
                lies.append((stream, slot, value(rng.randrange(12), rng.choice((b"open", b"close")), after)))
        for _ in range(3):
            for round_ in zip(*(rng.sample(lies, len(lies)) for _ in "bcd"), strict=True):
                for name, (stream, slot, data) in zip("bcd", round_, strict=True):
                    rig.lie("a", name, stream, slot, ALL_TYPES, data)
                await asyncio.sleep(0)
            await rig.settle()
            logs = [
                sorted((each.id, each.version, each.payload) for each in rig.events[name]) for name in "bcd"
            ]
            assert logs[0] == logs[1] == logs[2]
        assert len(logs[0]) == len({entry[0] for entry in logs[0]}) > 3


async def test_a_later_stream_waits_for_the_earlier_one(tmp_path):
    async with Rig(tmp_path) as rig:
        await rig.settle()
        rig.deafen("a")
        first = rig.stream("a")
        rig.lie("a", "bcd", rig.stream("a", 1), 0, ALL_TYPES, value(3, b"third", ((first, 2),)))
        rig.lie("a", "bcd", first, 1, ALL_TYPES, value(2, b"second"))
        await rig.settle()
        assert rig.payloads("b") == []
        rig.lie("a", "bcd", first, 0, ALL_TYPES, value(1, b"first"))
        await rig.settle()
        rig.lie("a", "bcd", first, 2, ALL_TYPES, value(0, b"overtaken"))
        await rig.settle()
        assert [(event.payload, event.late) for event in rig.events["b"]] == [
            (b"first", False),
            (b"second", False),
            (b"third", False),
            (b"overtaken", True),
        ]


async def test_an_old_open_instance_still_owes_its_messages(tmp_path):
    async with Rig(tmp_path, slots=16) as rig:
        await rig.settle()
        rig.deafen("a")
        stream, data = rig.stream("a"), value(1, b"slow")
        rig.lie("a", "bc", stream, 0, ["INIT"], data)
        await rig.send("b", numbered(200))
        await until(lambda: len(rig.events["d"]) == 200)
        rig.lie("a", "b", stream, 0, ["INIT"], value(1, b"other"))
        rig.lie("a", "bc", stream, 0, ["ECHO"], data)
        await rig.settle()
        assert all(rig.payloads(name, "a") == [b"slow"] for name in "bcd")


async def test_an_instance_is_dropped_only_once_it_owes_nothing(tmp_path):
    async with Rig(tmp_path) as rig:
        await rig.settle()
        rig.deafen("a")
        stream, data, heal = rig.stream("a"), value(1, b"open"), rig.cut("b")
        rig.lie("a", "cd", stream, 0, ["INIT", "ECHO"], data)
        rig.lie("a", "c", stream, 0, ["READY"], data)
        await rig.settle()
        assert [(rig.payloads(name), len(rig.instances(name))) for name in "cd"] == [([b"open"], 1), ([], 1)]
        heal()
        await rig.settle()
        sent = [rig.nodes[name].health().messages_sent for name in "bcd"]
        for data in value(1, b"close"), value(1, b"other"):
            rig.lie("a", "bcd", stream, 0, ALL_TYPES, data)
        await rig.settle()
        assert [(rig.payloads(name), rig.instances(name)) for name in "bcd"] == [([b"open"], [])] * 3
        assert [rig.nodes[name].health().messages_sent for name in "bcd"] == sent == [3, 6, 6]


async def test_a_flood_is_bounded_and_honest_traffic_goes_on(tmp_path):
    async with Rig(tmp_path, vote_bytes=40_000) as rig:
        await rig.send("b", [b"first"])
        await rig.settle()
        for number in range(3000):
            stream = rig.stream("c", number // 2 % 20) if number % 2 else rig.stream("b")
            rig.lie("a", "bcd", stream, number, ["ECHO"], value(number, os.urandom(100)))
        await rig.send("b", numbered(400))
        await rig.settle()
        for name in "bcd":
            assert rig.payloads(name) == [b"first", *numbered(400)]
            assert len(rig.instances(name)) <= 100
            assert len(rig.machine(name).streams.by_id) <= 9
            await until(lambda name=name: any("a has sent too much" in alarm for alarm in rig.alarms[name]))


async def test_votes_beyond_a_receivers_room_are_asked_for_again(tmp_path):
    async with Rig(tmp_path) as rig:
        await rig.stop("b")
        await rig.stop("d")
        rig.limits = type(rig.limits)(slots=4)
        await rig.start("b")
        await rig.settle()
        await rig.send("a", numbered(60))
        await rig.settle()
        assert rig.payloads("b") == rig.payloads("c") == numbered(60)


async def test_a_peer_that_floods_is_read_slowly_and_the_others_are_not(tmp_path, monkeypatch):
    async with Rig(tmp_path, names="abcdefghijk") as rig:
        await rig.settle()
        paused, links, original = set(), rig.nodes["b"].links, Channel._take_turns

        def take_turns(channel):
            """Of each of b's connections, since a flood that stays unread makes its sender connect again."""
            if channel._owner is links:
                paused.update(channel.peer * bool(channel.pause_seconds))
            original(channel)

        monkeypatch.setattr(Channel, "_take_turns", take_turns)
        junk = encode([Votes(rig.stream("c"), [(1 << 40, 1, b"", b"")] * PAGE)] * 12)
        while not paused:
            rig.nodes["a"].links.send("b", [junk] * 20)
            await asyncio.sleep(0.001)
        await rig.send("c", numbered(5))
        await rig.settle()
        assert (paused, rig.payloads("b")) == ({"a"}, numbered(5))


async def test_a_flood_that_correct_members_pass_on_takes_none_of_their_room(tmp_path):
    """The liar's first votes are valid, so they are echoed, but no two members get the same value."""
    async with Rig(tmp_path, slots=64, vote_bytes=40_000) as rig:
        await rig.settle()
        rig.deafen("a")
        for generation, slot, name in itertools.product(range(8), range(100), "bcd"):
            rig.lie("a", name, rig.stream("a", generation), slot, ["INIT"], value(slot, name.encode() * 300))
        await rig.settle()
        assert all(rig.nodes[name].health().messages_sent >= 3 * 8 for name in "bcd")
        before = [rig.nodes[name].health().messages_received for name in "bcd"]
        await rig.send("b", numbered(20))
        await rig.settle()
        after = [rig.nodes[name].health().messages_received for name in "bcd"]
        assert sum(after) - sum(before) <= 20 * 14  # none was dropped and sent again
        assert [(rig.payloads(name), len(rig.instances(name)) <= 150) for name in "bcd"] == [
            (numbered(20), True)
        ] * 3


async def test_values_behind_a_hole_are_bounded_and_fetched_again(tmp_path):
    async with Rig(tmp_path) as rig:
        await rig.stop("d")
        rig.limits = type(rig.limits)(slots=5)
        await rig.start("d")
        await rig.settle()
        rig.deafen("a")
        stream, payloads = rig.stream("a"), numbered(30, size=500)
        for slot in range(1, 30):
            rig.lie("a", "bcd", stream, slot, ALL_TYPES, value(slot, payloads[slot]))
        await rig.settle()
        assert len(rig.instances("d")) < 5
        rig.lie("a", "bcd", stream, 0, ALL_TYPES, value(0, payloads[0]))
        await until(lambda: rig.payloads("d") == payloads)


async def test_one_liars_word_is_not_enough_for_a_node_that_catches_up(tmp_path):
    async with Rig(tmp_path) as rig:
        await rig.stop("b")
        await rig.send("c", [b"true"])
        await rig.settle()
        stream, machine = rig.stream("c"), rig.machine("a")
        asked = []

        def forge(peer, ask):
            asked.append(peer.name)
            for _ in range(3):
                peer.say(Witness(stream, ask.start, [value(1, b"forged")] * 5))
                peer.say(Report([(stream, 10, 20), (rig.stream("c", 1), 10, 20)]))

        machine.catch_up.on_ask = forge
        await rig.start("b")
        await rig.settle()
        await rig.send("c", [b"next"])
        await rig.settle()
        assert (rig.payloads("b"), rig.missed("b")) == ([b"true", b"next"], 0)
        assert "b" in asked


async def test_a_sender_gets_room_for_only_a_few_values_in_one_slot(tmp_path):
    async with Rig(tmp_path) as rig:
        await rig.settle()
        for number in range(50):
            rig.lie("a", "b", rig.stream("c"), 0, ["ECHO"], value(number, b""))
        await rig.settle()
        assert len(rig.instances("b")[0].candidates) == 5
        await rig.send("c", [b"goes on"])
        await until(lambda: rig.payloads("b") == [b"goes on"])
        await until(lambda: any("a has sent too much" in alarm for alarm in rig.alarms["b"]))


MALFORMED = {
    "garbage": lambda stream: b"\xc1garbage",
    "stream name": lambda stream: encode([Votes(stream + b"\0", [(0, 0, value(0, b""), b"")])]),
    "type": lambda stream: encode([Votes(stream, [(0, 3, value(0, b""), b"")])]),
    "negative number": lambda stream: encode([Votes(stream, [(-1, 0, value(0, b""), b"")])]),
    "short value": lambda stream: encode([Votes(stream, [(0, 1, b"x", b"")])]),
    "short digest": lambda stream: encode(
        [Votes(stream, [(0, 1, encode(Value(bytes(24), 0, b"", 999)), b"")])]
    ),
    "too many messages": lambda stream: encode([Votes(stream, [(0, 0, value(0, b""), b"")] * (PAGE + 1))]),
}


@pytest.mark.parametrize("kind", MALFORMED)
async def test_a_frame_that_no_honest_node_sends_convicts_its_sender(tmp_path, kind):
    async with Rig(tmp_path) as rig:
        await rig.settle()
        rig.nodes["a"].links.send("b", [MALFORMED[kind](rig.stream("c"))])
        await until(lambda: rig.nodes["b"].health().members["a"] == "liar")
        await rig.send("c", [b"goes on"])
        await until(lambda: rig.payloads("b") == [b"goes on"])
        assert rig.nodes["b"].health().faults_left == 0


@pytest.mark.parametrize("attack", ["flip", "replay", "skip"])
async def test_tampering_with_a_connection_only_resets_it(tmp_path, attack):
    async with Rig(tmp_path) as rig:
        await rig.settle()
        channel = rig.nodes["a"].links.channels["b"]
        sealed = channel.seal(encode([]))
        wire = {"flip": sealed[:-1] + bytes([sealed[-1] ^ 1]), "replay": sealed * 2, "skip": b""}
        channel.transport.write(wire[attack])
        await rig.send("a", numbered(5))
        await until(channel.closed.is_set)
        await rig.settle()
        assert rig.payloads("b") == numbered(5)
        assert rig.nodes["b"].health().faults_left == 1


async def test_strangers_get_nowhere(tmp_path):
    async with Rig(tmp_path) as rig:
        await rig.settle()
        address, writers = rig.sockets["b"].getsockname(), []
        for data in [b"GET / HTTP/1.1\r\n\r\n", b"\0\0\0\x03abc", b"\0\0\0\0", *[b""] * 150]:
            writers.append((await asyncio.open_connection(*address))[1])
            writers[-1].write(data)
        await rig.send("a", [b"fine"])
        await rig.settle()
        links = rig.nodes["b"].links
        await until(lambda: links.refused == 3)
        assert rig.payloads("b") == [b"fine"]
        assert len(links._gate.entrants) - len(links.channels.keys() & {"a"}) <= 128
        for writer in writers:
            writer.close()
