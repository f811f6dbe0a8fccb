"""The API on a healthy group."""

import asyncio
import os

import pytest

from rbfoundry.controller.config import MAX_PAYLOAD
from rbfoundry.controller.controller import Controller, ControllerStopped
from rbfoundry.controller.events import Missed, Replayed
from rbfoundry.core.errors import InputError
from tests.controller.rig import Rig, numbered, until


@pytest.mark.parametrize(("protocol", "fault"), [("bracha", "byzantine:1"), ("ring", "crash:2")])
async def test_every_origin_is_delivered_in_its_order(tmp_path, protocol, fault):
    async with Rig(tmp_path, protocol, fault=fault, window=64, slots=16) as rig:
        ids = await asyncio.gather(*(rig.send(name, numbered(300, name)) for name in rig.names))
        await rig.settle()
        for name in rig.names:
            for origin, sent in zip(rig.names, ids, strict=True):
                assert rig.payloads(name, origin) == numbered(300, origin)
                assert [event.id for event in rig.events[name] if event.origin == origin] == sent
            assert not any(event.late for event in rig.events[name])


async def test_callers_who_wait_for_room_keep_their_order(tmp_path):
    async with Rig(tmp_path, window=4) as rig:
        await asyncio.gather(*map(rig.nodes["a"].broadcast, numbered(30)))
        await rig.settle()
        assert rig.payloads("c") == numbered(30)


async def test_equal_empty_and_largest_payloads(tmp_path):
    payloads = [b"same", b"same", b"", *(os.urandom(MAX_PAYLOAD) for _ in range(10)), b"last"]
    async with Rig(tmp_path) as rig:
        await rig.send("b", payloads)
        with pytest.raises(InputError, match="1,048,577 bytes: expected at most 1,048,576"):
            await rig.nodes["b"].broadcast(bytes(MAX_PAYLOAD + 1))
        await rig.settle()
        assert all(rig.payloads(name) == payloads for name in rig.names)


async def test_a_group_of_one(tmp_path):
    async with Rig(tmp_path, "eager", "a", "crash:0") as rig:
        await rig.send("a", numbered(3))
        await rig.settle()
        assert rig.payloads("a") == numbered(3)


async def test_the_wire_carries_the_protocols_cost(tmp_path):
    async with Rig(tmp_path) as rig:
        await rig.send("c", numbered(10))
        await rig.settle()
        assert sum(node.health().messages_received for node in rig.nodes.values()) == 10 * 27


async def test_a_reader_resumes_after_its_position_and_is_told_of_what_was_pruned(tmp_path):
    async with Rig(tmp_path, history_bytes=20_000) as rig:
        for payload in numbered(50, size=1000):
            await rig.send("a", [payload])
        await rig.settle()
        node = rig.nodes["b"]
        assert (await anext(node.deliveries(after=48))).payload.strip() == b"alarm 48"
        events = node.deliveries(after=0)
        gap, first = await anext(events), await anext(events)
        assert isinstance(gap, Missed)
        assert 0 < gap.count < 50
        assert first.payload.strip() == b"alarm %d" % gap.count
        with pytest.raises(InputError, match="position is 51"):
            await anext(node.deliveries(after=51))


@pytest.mark.parametrize("crash", [False, True])
async def test_without_a_position_a_restart_skips_nothing_and_marks_what_may_repeat(tmp_path, crash):
    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig:
        rig.readers["a"].cancel()
        rig.readers["a"] = asyncio.create_task(asyncio.sleep(0))
        await rig.send("a", numbered(5))
        await rig.settle()
        events = rig.nodes["a"].deliveries()
        assert [(await anext(events)).payload for _ in range(3)] == numbered(3)
        await rig.stop("a", crash=crash)
        await rig.start("a", resume=False)
        await rig.send("a", [b"new"])
        await rig.settle()
        assert rig.payloads("a", kind=Replayed) == (numbered(5) if crash else [b"alarm 2"])
        assert rig.payloads("a") == ([b"new"] if crash else [b"alarm 3", b"alarm 4", b"new"])


async def test_health_counts_the_faults_left(tmp_path):
    async with Rig(tmp_path, "ring", "abcde", "crash:2") as rig:
        await rig.settle()
        assert rig.nodes["a"].health().faults_left == 2
        for left, name in ((1, "e"), (0, "d"), (-1, "c")):
            await rig.stop(name)
            await until(lambda left=left: rig.nodes["a"].health().faults_left == left)
        assert rig.nodes["a"].health().members["d"] == "unreachable"
        await rig.start("c")
        await until(lambda: rig.nodes["a"].health().faults_left == 0)


async def test_a_disk_that_fails_stops_the_node_before_it_sends(tmp_path):
    def fail():
        raise OSError("No space left on device")

    async with Rig(tmp_path) as rig:
        await rig.settle()
        rig.nodes["a"]._store.sync = fail
        with pytest.raises(ControllerStopped, match="No space"):
            await rig.nodes["a"].broadcast(b"unsaved")
        await rig.stop("a", crash=True)
        await rig.send("b", [b"goes on"])
        await rig.settle()
        assert rig.payloads("c") == [b"goes on"]


async def test_a_folder_is_refused_if_in_use_used_before_or_anothers(tmp_path):
    async with Rig(tmp_path) as rig:

        async def open_as(name, folder, **options):
            async with Controller(*rig.files(name), tmp_path / folder, listening="127.0.0.1:0", **options):
                pass

        with pytest.raises(InputError, match="another controller is running"):
            await open_as("a", "a")
        await rig.stop("a")
        with pytest.raises(InputError, match="not a first start"):
            await open_as("a", "a", first_start=True)
        with pytest.raises(InputError, match="belongs to a of group test"):
            await open_as("b", "a")
        (tmp_path / "a/history.db").write_bytes(b"not a database" * 100)
        with pytest.raises(InputError, match="cannot open"):
            await open_as("a", "a")


async def test_an_origin_is_told_when_the_group_has_its_broadcast(tmp_path):
    async with Rig(tmp_path) as rig:
        await rig.settle()
        node, told = rig.nodes["a"], []
        node.on_confirmed, heal = told.append, rig.cut("a")
        sent = await node.broadcast(b"alarm")
        waiting = asyncio.create_task(node.confirmed(sent))
        await rig.settle()
        assert (waiting.done(), told, node.health().unconfirmed) == (False, [], 1)
        heal()
        await waiting
        assert sum(rig.machine(name).log.durable for name in rig.names) >= 3
        await node.confirmed(sent)
        await until(lambda: told == [sent])
        for unknown in "", "not hex", sent[:-1] + "01"[sent.endswith("0")]:
            with pytest.raises(InputError, match="expected one that this node has accepted"):
                await node.confirmed(unknown)


async def test_an_urgent_broadcast_does_not_wait_for_room_in_the_other_lane(tmp_path):
    async with Rig(tmp_path, window=1) as rig:
        node, heal = rig.nodes["a"], rig.cut("a")
        await node.broadcast(b"file 1")
        blocked = asyncio.create_task(node.broadcast(b"file 2"))
        await asyncio.sleep(0)
        await node.broadcast(b"alarm", urgent=True)
        assert not blocked.done()
        heal()
        await blocked
        await rig.settle()
        by_version = sorted(rig.events["c"], key=lambda event: event.version)
        assert [event.payload for event in by_version] == [b"file 1", b"alarm", b"file 2"]
        assert not any(event.late for event in by_version)
