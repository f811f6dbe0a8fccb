"""After a start beside an absent peer, all but alarms wait. What waits holds up no alarm, by any way in."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from rbfoundry.controller.node import messages
from rbfoundry.controller.node.client import NodeClient
from rbfoundry.controller.node.feed import Marks
from rbfoundry.controller.node.intake import Intake
from rbfoundry.controller.node.order import OUTRANKS
from rbfoundry.controller.streams.signing import HELD_UP, PASSED
from rbfoundry.core.errors import InputError
from tests.controller.runtime.pair import connect
from tests.controller.runtime.rig import PATIENCE_SECONDS, Rig, numbered, socket_of, until


async def restart_beside_an_absent_peer(rig):
    for name in "ca":
        await rig.stop(name)
    await rig.start("a")
    return rig.nodes["a"]


async def test_an_alarm_passes_more_commands_than_the_window_holds(tmp_path):
    async with Rig(tmp_path, "eager", "abc", "crash:1", window=4) as rig, asyncio.timeout(PATIENCE_SECONDS):
        node = await restart_beside_an_absent_peer(rig)
        commands = [
            asyncio.create_task(node.broadcast(payload, urgent=True, expires_in=3600))
            for payload in numbered(20, "command")
        ]
        await until(lambda: not node.sending.has_room(urgent=True))
        await node.broadcast(b"alarm", urgent=True)
        for command in commands:
            with pytest.raises(InputError, match=PASSED):
                await command
        await until(lambda: rig.payloads("b") == [b"alarm"])


async def test_an_alarm_passes_more_bytes_than_its_connection_may_have_waiting(tmp_path):
    async with Rig(tmp_path, "eager", "abc", "crash:1") as rig:
        node = await restart_beside_an_absent_peer(rig)
        async with socket_of(node) as path, asyncio.timeout(PATIENCE_SECONDS):
            reader, writer = await asyncio.open_unix_connection(path)
            for request in *[messages.Send("x" * 500_000)] * 20, messages.Send("alarm", urgent=True):
                writer.write(messages.prefixed(messages.encode(request)))
            first = await reader.readexactly(int.from_bytes(await reader.readexactly(messages.LENGTH_BYTES)))
            assert messages.decode_reply(first).error == HELD_UP
            await until(lambda: rig.payloads("b") == [b"alarm"])
            writer.close()


async def test_an_alarm_passes_its_own_processs_list_of_commands_at_once(tmp_path):
    async with Rig(tmp_path, "eager", "abc", "crash:1") as rig:
        node = await restart_beside_an_absent_peer(rig)
        async with socket_of(node) as path, asyncio.timeout(PATIENCE_SECONDS):
            commands = NodeClient(path).send_all([bytes(500_000)] * 40, urgent=True, expires_in=3600)
            answers = asyncio.create_task(asyncio.to_thread(list, commands))
            await until(lambda: node.machine.signing.is_holding)
            await asyncio.to_thread(NodeClient(path).send, b"alarm", urgent=True)
            assert {answer.error for answer in await answers} == {PASSED, OUTRANKS}, "none has stalled first"


async def test_an_alarm_passes_more_lines_than_standard_input_may_have_waiting(tmp_path):
    async with Rig(tmp_path, "eager", "abc", "crash:1") as rig, asyncio.timeout(PATIENCE_SECONDS):
        printer = Mock(wait_for_reader=AsyncMock())
        node = await restart_beside_an_absent_peer(rig)
        intake = Intake(node, printer, Marks(b"ALARM"), binary=False, confirm=False)
        intake._input = Mock()
        for line in *[b"x" * 500_000] * 20, b"ALARM":
            await intake.take([line])
        await until(lambda: rig.payloads("b") == [b"ALARM"])
        assert {call.args[0].error for call in printer.reply.call_args_list} == {HELD_UP}


async def write_on_a_new_connection(path, request):
    reader, writer = await asyncio.open_unix_connection(path)
    writer.write(messages.prefixed(messages.encode(request)))
    return reader, writer


@pytest.mark.parametrize("confirms", [False, True])
async def test_an_alarm_takes_the_place_of_a_client_that_waits_for_peers(tmp_path, monkeypatch, confirms):
    monkeypatch.setattr("rbfoundry.controller.node.listener.MAX_CLIENTS", 3)
    monkeypatch.setattr("rbfoundry.controller.node.caller.PATIENT_SECONDS", 1)
    async with Rig(tmp_path, "eager", "abc", "crash:1") as rig, asyncio.timeout(PATIENCE_SECONDS):
        node = await restart_beside_an_absent_peer(rig)
        async with socket_of(node) as path:
            waiting = messages.Send("waiting", urgent=confirms, confirm=confirms)
            requests = messages.Follow(), waiting, waiting
            clients = [await write_on_a_new_connection(path, request) for request in requests]
            await until(lambda: node.health().unconfirmed == 2 if confirms else node.is_held_up())
            await asyncio.sleep(1)
            await asyncio.to_thread(NodeClient(path, timeout=PATIENCE_SECONDS).send, b"alarm", urgent=True)
            replies = await clients[1][0].read()
            assert (b"accepted" if confirms else b"refused") in replies
            assert b'"busy":true' in replies
            await rig.start("c")
            await until(lambda: sorted(rig.payloads("b")) == [b"alarm", *[b"waiting"] * (1 + confirms)])
            for _, writer in clients:
                writer.close()


async def test_as_many_waiting_clients_are_dismissed_in_one_step_as_have_come(tmp_path, monkeypatch):
    monkeypatch.setattr("rbfoundry.controller.node.listener.MAX_CLIENTS", 20)
    async with Rig(tmp_path, "eager", "abc", "crash:1") as rig, asyncio.timeout(PATIENCE_SECONDS):
        node = await restart_beside_an_absent_peer(rig)
        async with socket_of(node) as path:
            clients = [connect(Mock(socket=path), {"request": "send", "text": "waits"}) for _ in range(20)]
            await until(node.is_held_up)
            monkeypatch.setattr(node.machine, "withdraw", withdraw := Mock(wraps=node.machine.withdraw))
            clients += [connect(Mock(socket=path), {"request": "health"}) for _ in range(15)]
            assert b"health" in await asyncio.to_thread(clients[-1].recv, 1000)
            assert len(withdraw.call_args_list[0].args[0]) == 15
            for client in clients:
                client.close()


async def test_an_alarm_passes_what_closed_connections_have_left_waiting(tmp_path, monkeypatch):
    monkeypatch.setattr("rbfoundry.controller.node.listener.MAX_CLIENTS", 4)
    monkeypatch.setattr("rbfoundry.controller.node.listener._LEFT_BYTES", 4000)
    async with Rig(tmp_path, "eager", "abc", "crash:1") as rig, asyncio.timeout(PATIENCE_SECONDS):
        node = await restart_beside_an_absent_peer(rig)
        async with socket_of(node) as path:
            for _ in range(5):
                connect(Mock(socket=path), {"request": "send", "text": "x" * 1000}).close()
            await until(lambda: any("have left were refused" in alarm for alarm in rig.alarms["a"]))
            await asyncio.to_thread(NodeClient(path, timeout=PATIENCE_SECONDS).send, b"alarm", urgent=True)
            await until(lambda: rig.payloads("b") == [b"alarm"])
