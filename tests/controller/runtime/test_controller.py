"""The calls of `Controller`, on real sockets and disks."""

import asyncio
import os
import socket
import time

import msgspec
import pytest

from rbfoundry.controller.config import MAX_PAYLOAD
from rbfoundry.controller.controller import Controller, ControllerStopped, Removed
from rbfoundry.controller.events import Delivery, Expired, Missed, Replayed
from rbfoundry.controller.group import Member
from rbfoundry.controller.node.messages import Confirmed
from rbfoundry.controller.storage.disk import Disk
from rbfoundry.core.errors import InputError
from testbed.certificates import Operator, unproven
from testbed.known import source
from testbed.ports import reserved_ports
from tests.controller.runtime.rig import BROADCASTS, UNHURRIED, Rig, numbered, until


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


async def test_callers_who_wait_for_room_keep_their_order_and_one_that_gives_up_sends_nothing(tmp_path):
    async with Rig(tmp_path, window=4) as rig:
        calls = [asyncio.create_task(rig.nodes["a"].broadcast(payload)) for payload in numbered(30)]
        await asyncio.sleep(0)
        calls.pop().cancel()
        await asyncio.gather(*calls)
        await rig.settle()
        assert rig.payloads("c") == numbered(29)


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
    async with Rig(tmp_path, timing=UNHURRIED) as rig:
        for payload in numbered(10):
            await rig.send("c", [payload])
        await until(lambda: all(len(rig.events[name]) == 10 for name in rig.names))
        await rig.settle()
        assert sum(node.health().messages_received for node in rig.nodes.values()) == 10 * 27


async def test_a_reader_resumes_after_its_position_and_is_told_of_what_was_pruned(tmp_path):
    async with Rig(tmp_path, share=10_000, history_bytes=20_000) as rig:
        for payload in numbered(50, size=1000):
            await rig.send("a", [payload])
        await rig.settle()
        node, positions = rig.nodes["b"], [event.position for event in rig.events["b"]]
        assert (await anext(node.deliveries(after=positions[47]))).payload.strip() == b"alarm 48"
        await until(lambda: isinstance(rig.log("b")[0], Missed))
        events, missed = node.deliveries(after=0), 0
        while isinstance(event := await anext(events), Missed):
            missed += event.count
        assert 0 < missed < 50
        assert event.payload.strip() == b"alarm %d" % missed
        with pytest.raises(InputError, match=f"position is {positions[-1] + 1}"):
            await anext(node.deliveries(after=positions[-1] + 1))


async def test_health_counts_the_faults_left(tmp_path):
    async with Rig(tmp_path, "ring", "abcde", "crash:2") as rig:
        await until(lambda: rig.nodes["a"].health().faults_left == 2)
        for left, name in ((1, "e"), (0, "d"), (-1, "c")):
            await rig.stop(name)
            await until(lambda left=left: rig.nodes["a"].health().faults_left == left)
        assert rig.nodes["a"].health().members["d"] == "unreachable"
        await rig.start("c")
        await until(lambda: rig.nodes["a"].health().faults_left == 0)


async def test_a_folder_is_refused_if_in_use_used_before_or_anothers(tmp_path):
    async with Rig(tmp_path) as rig:

        async def open_as(name, folder, **options):
            async with Controller(*rig.files(name), tmp_path / folder, listening="127.0.0.1:0", **options):
                pass

        with pytest.raises(InputError, match="another controller is running"):
            await open_as("a", "a")
        await rig.stop("a")
        with pytest.raises(InputError, match="first start"):
            await open_as("a", "a", first_start=True)
        with pytest.raises(InputError, match="belongs to"):
            await open_as("b", "a")


async def test_a_start_that_cannot_listen_leaves_the_first_start_unused(tmp_path):
    rig = Rig(tmp_path, "eager", "a", "crash:0")
    with pytest.raises(InputError, match="cannot listen"):
        async with Controller(*rig.files("a"), tmp_path / "a", first_start=True):
            pass
    async with rig:
        assert await rig.send("a", [b"first"])


async def test_an_origin_is_told_when_the_group_has_its_broadcast(tmp_path):
    async with Rig(tmp_path) as rig:
        node, told = rig.nodes["a"], []
        node.on_verdict, heal = told.append, rig.cut("a")
        sent = await node.broadcast(b"alarm")
        waiting = asyncio.create_task(node.confirmed(sent))
        await rig.nodes["b"].confirmed(await rig.nodes["b"].broadcast(b"meanwhile"))
        assert (waiting.done(), told, node.health().unconfirmed) == (False, [], 1)
        heal()
        await waiting
        assert sum(sent in [event.id for event in rig.log(name)] for name in rig.names) >= 3
        await node.confirmed(sent)
        assert told == [Confirmed(sent)]
        await rig.stop("a")
        await rig.start("a")
        await rig.nodes["a"].confirmed(sent)
        for unknown in "", "not hex", "01"[sent[0] == "0"] + sent[1:], rig.events["c"][0].id:
            with pytest.raises(InputError):
                await rig.nodes["a"].confirmed(unknown)


async def test_a_broadcast_that_was_lost_with_its_disk_never_counts_as_confirmed(tmp_path):
    async with Rig(tmp_path, "ring", fault="crash:1", share=10_000, history_bytes=20_000) as rig:
        rig.cut("a")
        lost = await rig.nodes["a"].broadcast(b"lost")
        await rig.stop("a")
        rig.lose_disk("a")
        await rig.start("a")
        for payload in numbered(50, size=1000):
            await rig.send("a", [payload])
        await rig.settle()
        with pytest.raises(InputError):
            await rig.nodes["a"].confirmed(lost)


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
        assert [event.payload for event in by_version] == [b"file 1", b"file 2", b"alarm"]
        assert not any(event.late for event in by_version)


async def test_a_stop_releases_every_caller(tmp_path):
    async with Rig(tmp_path, window=1) as rig:
        node = rig.nodes["a"]
        rig.cut("a")
        calls = node.confirmed(await node.broadcast(b"first")), node.broadcast(b"waits for room")
        calls = asyncio.gather(*calls, return_exceptions=True)
        await asyncio.sleep(0)
        await rig.stop("a")
        assert [type(result) for result in await calls] == [ControllerStopped] * 2
        for call in node.broadcast(b""), anext(node.deliveries()), node.reconfigure(*rig.files("a")):
            with pytest.raises(ControllerStopped):
                await call


@pytest.mark.parametrize("late", ["is down", "reads slowly"])
async def test_a_stale_command_never_looks_fresh(tmp_path, late):
    async with Rig(tmp_path) as rig:
        await rig.stop("d") if late == "is down" else rig.stop_reading("d")
        before, node = time.time(), rig.nodes["a"]
        await node.broadcast(b"setting", expires_in=1000)
        await node.broadcast(b"pulse", expires_in=0.5)
        after = time.time()
        await rig.settle()
        if late == "is down":
            await until(lambda: time.time() > after + 0.5)
            await rig.start("d", read=False)
        setting = await anext(events := rig.nodes["d"].deliveries(after=0))
        await until(lambda: time.time() > after + 0.5)
        pulse = await anext(events)
        assert [(type(event), event.payload) for event in (setting, pulse)] == [
            (Delivery, b"setting"),
            (Expired, b"pulse"),
        ]
        assert before - 0.001 <= setting.time <= pulse.time <= after
        assert pulse.expires == pytest.approx(pulse.time + 0.5, abs=0.001)


@pytest.mark.parametrize("seconds", [0, -1, float("nan"), float("inf"), 1e18])
async def test_an_expiry_that_is_no_time_is_refused(tmp_path, seconds):
    async with Rig(tmp_path, "eager", "a", "crash:0") as rig:
        with pytest.raises(InputError, match="expiry"):
            await rig.nodes["a"].broadcast(b"pulse", expires_in=seconds)


async def test_a_payload_without_an_allowed_prefix_is_refused(tmp_path):
    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig:
        rig.new_epoch("eager", "ab", prefixes={"a": (b"ALARM",)})
        await rig.nodes["b"].reconfigure(*rig.files("b"))
        await until(lambda: rig.nodes["a"].health().epoch == 2)
        await rig.settle()
        with pytest.raises(InputError):
            await rig.nodes["a"].broadcast(b"breaker=open")
        await rig.send("a", [b"ALARM 1"])
        await rig.settle()
        assert rig.payloads("b") == [b"ALARM 1"]


async def test_one_member_with_new_files_changes_the_protocol_under_traffic(tmp_path):
    async with Rig(tmp_path, "bracha", "abcdef") as rig:
        async with rig.traffic("a") as (sent, flow):
            await flow()
            rig.new_epoch("imbs-raynal", "abcdef")
            await rig.nodes["c"].reconfigure(*rig.files("c"))
            await until(lambda: {node.health().epoch for node in rig.nodes.values()} == {2})
            await flow()
        await rig.settle()
        assert all(rig.payloads(name) == sent for name in rig.names)


async def test_a_new_member_brings_its_certificate_to_a_running_group(tmp_path):
    async with Rig(tmp_path) as rig:
        async with rig.traffic("b") as (sent, flow):
            await flow()
            rig.new_epoch("bracha", "abcde")
            await rig.start("e", first_start=True)
            await rig.send("e", [b"hello"])
            await flow()
        await rig.settle()
        for name in "abcd":
            assert (rig.payloads(name, "b"), rig.payloads(name, "e")) == (sent, [b"hello"])
        assert rig.payloads("e", "b", BROADCASTS) == sent
        assert rig.payloads("e", "b", Replayed)[:10] == sent[:10]  # sent before it joined
        assert (rig.payloads("e", "b")[-1], rig.payloads("e", "e")) == (sent[-1], [b"hello"])


@pytest.mark.parametrize("left_behind", "ad")
async def test_a_member_that_comes_back_with_old_files_catches_up_by_itself(tmp_path, left_behind):
    async with Rig(tmp_path) as rig:
        await rig.stop(left_behind)
        old = rig.files(left_behind)
        for _ in range(2):
            rig.new_epoch("bracha", "abcd")
            await rig.nodes["b"].reconfigure(*rig.files("b"))
        await until(lambda: {node.health().epoch for node in rig.nodes.values()} == {3})
        await rig.start(left_behind, files=old)
        await rig.send(left_behind, [b"late"])
        await rig.settle()
        assert [rig.payloads(name) for name in rig.names] == [[b"late"]] * 4


@pytest.mark.parametrize("is_asleep", [False, True])
async def test_a_replaced_member_stops_and_its_key_is_void(tmp_path, is_asleep):
    async with Rig(tmp_path) as rig:
        await rig.send("d", [b"before"])
        await rig.settle()
        old = rig.files("d")
        await rig.stop("d") if is_asleep else rig.stop_reading("d")
        rig.operator.replace_key("d")
        rig.new_epoch("bracha", "abcd")
        await rig.nodes["a"].reconfigure(*rig.files("a"))
        await until(lambda: {rig.nodes[name].health().epoch for name in "abc"} == {2})
        await rig.send("a", [b"in the new epoch"])
        if is_asleep:
            await rig.start("d", files=old, read=False)
        with pytest.raises(Removed):
            async for _ in rig.nodes["d"].deliveries():
                pass
        with pytest.raises(Removed):
            await rig.send("d", [b"with a void key"])
        await rig.stop("d")
        rig.lose_disk("d")
        rig.events["d"].clear()
        await rig.start("d", first_start=True)
        await rig.send("d", [b"after"])
        await rig.settle()
        assert all(rig.payloads(name, "d") == [b"before", b"after"] for name in "abc")


async def test_refused_files_and_a_cancelled_call_leave_the_node_running(tmp_path):
    async with Rig(tmp_path) as rig:
        node, (bundle, _, keys) = rig.nodes["a"], rig.files("a")
        (foreign := Operator(seed=1)).certify("abcd", [rig.fault], bundle)
        other_protocol = unproven(source("arx-4f"), 4, [rig.fault])
        rig.new_epoch("bracha", "abcde")
        for files in (
            (bundle, foreign.group, keys),
            (bundle, rig.operator.group, keys),
            (other_protocol, rig.operator.group, keys),
            rig.files("b"),
        ):
            with pytest.raises(InputError):
                await node.reconfigure(*files)
        call = asyncio.create_task(node.reconfigure(*rig.files("a")))
        await asyncio.sleep(0)
        call.cancel()
        await node.reconfigure(*rig.files("a"))
        await rig.start("e", first_start=True)
        await rig.send("a", [b"still here"])
        await rig.settle()
        assert rig.payloads("e", kind=BROADCASTS) == [b"still here"]


@pytest.mark.parametrize(("mapped", "reached"), [("127.0.1.1", "127.0.0.1"), ("::1", "::1")])
async def test_a_name_that_is_loopback_or_ipv6_here_is_reached(tmp_path, monkeypatch, mapped, reached):
    rig, resolve = Rig(tmp_path, "eager", "a", "crash:0"), socket.getaddrinfo
    rig.sockets["a"].close()
    monkeypatch.setattr(socket, "getaddrinfo", lambda _, *rest, **how: resolve(mapped, *rest, **how))
    family = socket.AF_INET6 if ":" in reached else socket.AF_INET
    try:
        socket.create_server((reached, 0), family=family).close()
    except OSError:
        pytest.skip(f"this machine lacks {reached}")
    with reserved_ports(1) as [port]:
        group = msgspec.structs.replace(rig.operator.group, members=(Member("a", f"rtu4.invalid:{port}"),))
        async with Controller(rig.bundle, group, rig.operator.keys("a"), tmp_path):
            with socket.socket(family) as peer:
                assert peer.connect_ex((reached, port)) == 0


@pytest.mark.parametrize("call", ["start", "deliveries", "confirmed"])
async def test_whichever_call_meets_a_failed_disk_says_that_the_controller_failed(
    tmp_path, monkeypatch, call
):
    def fail(*_):
        raise OSError("disk I/O error")

    async with Rig(tmp_path, "eager", "a", "crash:0") as rig:
        node = rig.nodes["a"]
        rig.stop_reading("a")
        if call == "start":
            await rig.stop("a")
        calls = {
            "start": lambda: rig.start("a"),
            "deliveries": lambda: anext(node.deliveries(1 << 40)),
            "confirmed": lambda: node.confirmed("0" * 67),
        }
        monkeypatch.setattr(Disk, "get", fail)
        monkeypatch.setattr(type(node.machine.readers.positions), "find", fail)
        with pytest.raises(ControllerStopped, match="the controller failed: disk I/O error"):
            await calls[call]()


async def test_a_member_whose_key_is_replaced_is_told_to_restart_with_the_new_one(tmp_path):
    async with Rig(tmp_path) as rig:
        rig.stop_reading("d")
        rig.operator.replace_key("d")
        rig.new_epoch("bracha", "abcd")
        await rig.nodes["a"].reconfigure(*rig.files("a"))
        with pytest.raises(Removed, match="has been replaced: restart it with its new key"):
            await rig.nodes["d"].ended()
