"""What a member with real keys, or a stranger on the network, can and cannot do."""

import asyncio
import os
import random
from types import SimpleNamespace

import pytest

from rbfoundry.controller.pacing import Pacing
from rbfoundry.controller.wire import FRAME_ITEMS, Batch, Witness, encode, stream_id
from rbfoundry.live import Limits
from tests.controller.rig import Rig, numbered, until, value

ALL_TYPES = ["INIT", "ECHO", "READY"]


@pytest.mark.parametrize("seed", range(4))
async def test_an_origin_that_lies_about_its_streams_cannot_split_the_delivered_sets(tmp_path, seed):
    """Each correct node is told the forks in another order, and the cache is too small for them."""
    rng = random.Random(seed)
    async with Rig(tmp_path, cached_instances=40, cached_streams=2) as rig:
        await rig.settle()
        rig.deafen("a")
        streams, lies = [rig.stream("a")], []
        for number in range(25):
            streams.append(
                rig.stream("a", bytes([number]), ((stream_id(rng.choice(streams)), rng.randrange(3)),))
            )
        for stream in streams:
            for seq in range(3) if stream == streams[0] else rng.sample(range(4), 3):
                lies.append((stream, seq, value(rng.randrange(12), rng.choice((b"open", b"close")))))
        for round_ in zip(*(rng.sample(lies, len(lies)) for _ in "bcd"), strict=True):
            for name, (stream, seq, data) in zip("bcd", round_, strict=True):
                rig.lie("a", name, stream, seq, ALL_TYPES, data)
            await asyncio.sleep(0)
        await rig.settle()
        logs = [sorted((event.id, event.payload) for event in rig.events[name]) for name in "bcd"]
        assert logs[0] == logs[1] == logs[2]
        assert len(logs[0]) == len(set(logs[0])) > 3


async def test_a_later_stream_waits_for_the_earlier_one(tmp_path):
    async with Rig(tmp_path) as rig:
        await rig.settle()
        rig.deafen("a")
        first = rig.stream("a")
        rig.lie("a", "bcd", rig.stream("a", b"2", ((stream_id(first), 2),)), 0, ALL_TYPES, value(3, b"third"))
        rig.lie("a", "bcd", first, 1, ALL_TYPES, value(2, b"second"))
        await rig.settle()
        assert rig.payloads("b") == []
        rig.lie("a", "bcd", first, 0, ALL_TYPES, value(1, b"first"))
        rig.lie("a", "bcd", first, 2, ALL_TYPES, value(0, b"overtaken"))
        await rig.settle()
        assert [event.payload for event in rig.events["b"] if not event.late] == [
            b"first",
            b"second",
            b"third",
        ]
        assert [event.payload for event in rig.events["b"] if event.late] == [b"overtaken"]


async def test_an_archived_instance_still_owes_its_messages(tmp_path):
    async with Rig(tmp_path, cached_instances=40) as rig:
        await rig.settle()
        rig.deafen("a")
        stream, data = rig.stream("a"), value(1, b"slow")
        rig.lie("a", "bc", stream, 0, ["INIT"], data)
        await rig.send("b", numbered(200))
        await rig.settle()
        assert not rig.runtime("b").instances.stream(stream).instances
        rig.lie("a", "b", stream, 0, ["INIT"], value(1, b"other"))
        rig.lie("a", "bc", stream, 0, ["ECHO"], data)
        await rig.settle()
        assert all(rig.payloads(name, "a") == [b"slow"] for name in "bcd")


async def test_an_instance_is_dropped_only_once_it_owes_nothing(tmp_path):
    async with Rig(tmp_path) as rig:
        await rig.settle()
        rig.deafen("a")
        stream, data = rig.stream("a"), value(1, b"open")
        rig.lie("a", "cd", stream, 0, ALL_TYPES, data)
        await rig.settle()
        kept = [len(rig.runtime(name).instances) for name in "bcd"]
        assert (rig.payloads("b"), kept) == ([b"open"], [1, 0, 0])  # b has delivered without an echo
        for data in value(1, b"close"), value(1, b"other"):
            rig.lie("a", "bcd", stream, 0, ALL_TYPES, data)
        await rig.settle()
        assert [len(rig.runtime(name).instances) for name in "bcd"] == [0, 0, 0]
        assert [rig.nodes[name].health().messages_sent for name in "bcd"] == [6, 6, 6]


async def test_a_flood_is_bounded_and_honest_traffic_goes_on(tmp_path):
    async with Rig(tmp_path, cached_instances=100, cached_streams=10, undecided_values=500) as rig:
        await rig.send("b", [b"first"])
        await rig.settle()
        honest = rig.runtime("b").origin._name
        for number in range(3000):
            stream = rig.stream("c", b"%d" % number) if number % 2 else honest
            rig.lie("a", "bcd", stream, number, ["ECHO"], os.urandom(100))
        await rig.send("b", numbered(400))
        await rig.settle()
        for name in "bcd":
            instances = rig.runtime(name).instances
            assert rig.payloads(name) == [b"first", *numbered(400)]
            assert len(instances) <= 100
            assert len(instances._streams) <= 110
            assert max(instances._undecided.values()) <= 500
            assert any("'a' has sent too much" in alarm for alarm in rig.alarms[name])


async def test_a_sender_far_ahead_of_any_decision_is_read_slowly_but_loses_nothing(tmp_path):
    async with Rig(tmp_path, unhurried_values=50) as rig:
        await rig.settle()
        rig.deafen("a")
        pauses, channel = [], rig.runtime("b").links.by_peer[0].channel
        take_turns = channel._take_turns
        channel._take_turns = lambda: (pauses.append(channel.pause_seconds), take_turns())
        stream, payloads = rig.stream("a"), numbered(300)
        for receivers in ("b", "cd"):
            for seq, payload in enumerate(payloads):
                rig.lie("a", receivers, stream, seq, ["INIT"], value(seq, payload))
            await rig.settle()
        assert sum(pauses) == pytest.approx(249 * 0.002)
        assert rig.payloads("b") == payloads


def test_a_peer_that_passes_a_slowed_flood_on_is_not_slowed_itself(monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: now)
    monkeypatch.setattr("rbfoundry.controller.pacing.time", clock)
    pacing, now = Pacing(SimpleNamespace(n=16, limits=Limits())), 100.0
    for _ in range(5):
        for sender in [0, 1] * FRAME_ITEMS + [2] * 40 * FRAME_ITEMS:
            pacing.charge(sender, 0, undecided=5000)
        now += pacing.pauses.pop(0)
        assert set(pacing.pauses) == {2}


async def test_values_behind_a_hole_are_bounded_and_fetched_again(tmp_path):
    async with Rig(tmp_path) as rig:
        await rig.settle()
        rig.deafen("a")
        config = rig.runtime("d").config
        config.limits = type(config.limits)(waiting_bytes=5000)
        stream, payloads = rig.stream("a"), numbered(30, size=1000)
        for seq in range(1, 30):
            rig.lie("a", "bcd", stream, seq, ALL_TYPES, value(seq, payloads[seq]))
        await rig.settle()
        assert rig.runtime("d").order._waiting_bytes[0] < 7000
        rig.lie("a", "bcd", stream, 0, ALL_TYPES, value(0, payloads[0]))
        await until(lambda: rig.payloads("d") == payloads)


async def test_one_liars_word_is_not_enough_for_a_node_that_catches_up(tmp_path):
    async with Rig(tmp_path) as rig:
        await rig.send("c", [b"true"])
        await rig.settle()
        await rig.stop("b")
        await rig.start("b")
        await rig.settle()
        for _ in range(3):
            rig.runtime("a").send(1, Witness(rig.stream("c"), [(0, value(1, b"forged"))], floor=0))
            rig.runtime("a").send(1, Witness(rig.runtime("c").origin._name, [], floor=10))
        await rig.send("c", [b"next"])
        await rig.settle()
        assert (rig.payloads("b"), rig.missed("b")) == ([b"true", b"next"], 0)


MALFORMED = {
    "garbage": lambda stream: b"\xc1garbage",
    "stream name": lambda stream: encode([Batch(b"\x01", [(0, 0, value(0, b""))])]),
    "type": lambda stream: encode([Batch(stream, [(0, 3, value(0, b""))])]),
    "negative number": lambda stream: encode([Batch(stream, [(-1, 0, value(0, b""))])]),
    "short value": lambda stream: encode([Batch(stream, [(0, 0, b"x")])]),
    "too many messages": lambda stream: encode([Batch(stream, [(0, 0, value(0, b""))] * 257)]),
    "too many values": lambda stream: encode([Batch(stream, [(0, 1, value(k, b"")) for k in range(20)])]),
}


@pytest.mark.parametrize("kind", MALFORMED)
async def test_a_frame_that_no_honest_node_sends_convicts_its_sender(tmp_path, kind):
    async with Rig(tmp_path) as rig:
        await rig.settle()
        rig.runtime("a").links.send(1, MALFORMED[kind](rig.stream("c")))
        await until(lambda: rig.nodes["b"].health().members["a"] == "liar")
        await rig.send("c", [b"goes on"])
        await until(lambda: rig.payloads("b") == [b"goes on"])
        assert rig.nodes["b"].health().faults_left == 0


@pytest.mark.parametrize("attack", ["flip", "replay", "skip"])
async def test_tampering_with_a_connection_only_resets_it(tmp_path, attack):
    async with Rig(tmp_path) as rig:
        await rig.settle()
        channel = rig.runtime("a").links.by_peer[1].channel
        sealed = channel.seal(bytes(16))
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
        links = rig.runtime("b").links
        await until(lambda: links.refused == 3)
        assert rig.payloads("b") == [b"fine"]
        assert len(links.channels()) <= 128 + 3
        for writer in writers:
            writer.close()
