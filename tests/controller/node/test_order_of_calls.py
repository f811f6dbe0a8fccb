"""One process's broadcasts get versions in the order in which it made them, whatever their connections."""

import json
import os
import platform
import re
import signal
import socket
import subprocess
import sys
import time
from asyncio import to_thread
from unittest.mock import Mock

import pytest

from rbfoundry.controller.node.client import NodeClient
from rbfoundry.controller.node.messages import Accepted, Refused, prefixed
from tests.controller.node.sockets import replies, take
from tests.controller.runtime.pair import Pair, connect
from tests.controller.runtime.rig import PATIENCE_SECONDS, Rig, numbered, socket_of, until


def request(payload, **options):
    return {"request": "send", "text": payload.decode(), "time": time.time(), **options}


def write(connection, *requests):
    connection.sendall(b"".join(prefixed(json.dumps(each).encode()) for each in requests))


def by_version(events):
    return [event.payload for event in sorted(events, key=lambda event: event.version)]


@pytest.mark.parametrize("urgent", [False, True])
async def test_what_a_process_has_written_on_its_connections_is_merged_by_time(tmp_path, urgent):
    async with Pair(tmp_path) as pair:
        node = await pair.serve("--first-start")
        connections = [connect(pair, {"request": "health"}) for _ in range(3)]
        for connection in connections:
            await to_thread(connection.recv, 1)
        node.send_signal(signal.SIGSTOP)
        os.waitpid(node.pid, os.WUNTRACED)
        lines, began = [*numbered(1200), b"breaker7=open"], time.time() - 1
        requests = [request(line, time=began + number / 10_000) for number, line in enumerate(lines)]
        write(connections[0], *requests[:1000], *requests[1000:-1:2])
        write(connections[1], *requests[1001:-1:2])
        write(connections[2], requests[-1] | {"urgent": urgent})
        node.send_signal(signal.SIGCONT)
        await until(lambda: len(pair.got) == len(lines))
        assert by_version(pair.events.values()) == lines
        for connection in connections:
            connection.close()


@pytest.mark.parametrize("urgent_list", [False, True])
@pytest.mark.parametrize("urgent", [False, True])
async def test_a_later_call_outranks_a_whole_list(tmp_path, urgent_list, urgent):
    async with Pair(tmp_path) as pair:
        await pair.serve("--first-start")
        lines = numbered(20_000)
        answers = pair.client.send_all([*lines, bytes(2 << 20)], urgent=urgent_list)
        first = await take(answers, 1)
        await to_thread(pair.client.send, b"later", urgent=urgent)
        every = first + await to_thread(list, answers)
        assert sum(isinstance(each, Accepted) for each in every) == len(lines)
        await until(lambda: len(pair.got) > len(lines))
        assert by_version(pair.events.values()) == [*lines, b"later"]


@pytest.mark.parametrize("is_list", [False, True])
async def test_an_alarm_outranks_what_has_no_room_and_does_not_wait_for_it(tmp_path, monkeypatch, is_list):
    monkeypatch.setattr("rbfoundry.controller.node.caller._AHEAD_BYTES", 4000)
    async with Rig(tmp_path, "eager", "ab", "crash:0", window=4) as rig, socket_of(rig.nodes["a"]) as path:
        client, lines = NodeClient(path, timeout=PATIENCE_SECONDS), numbered(600)
        await to_thread(client.send, b"first", confirm=True)
        heal, requests = rig.cut("a"), [request(line) for line in lines]
        requests[0]["more"] = (len(lines) - 1) * is_list
        with connect(Mock(socket=path), *requests) as connection:
            await to_thread(connection.recv, 1)
            for alarm in b"alarm", b"another":
                await to_thread(client.send, alarm, urgent=True)
            rig.nodes["a"].offer(rig.nodes["a"].prepare(b"last", False, None, False, Mock()))
            heal()
            await until(lambda: b"last" in rig.payloads("b") and b"another" in rig.payloads("b"))
        assert by_version(rig.events["b"]) == [b"first", *lines, b"alarm", b"another", b"last"]


@pytest.mark.parametrize("urgent", [False, True])
async def test_a_list_whose_writer_is_silent_gives_way_and_its_rest_is_refused(tmp_path, monkeypatch, urgent):
    monkeypatch.setattr("rbfoundry.controller.node.order._STALL_SECONDS", 0)
    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig, socket_of(rig.nodes["a"]) as path:
        with connect(Mock(socket=path), request(b"first", more=1, urgent=urgent)) as connection:
            await take(answers := replies(connection), 1)
            await to_thread(NodeClient(path, timeout=PATIENCE_SECONDS).send, b"later")
            write(connection, request(b"rest", urgent=urgent), request(b"new"))
            assert [each["event"] for each in await take(answers, 2)] == ["refused", "accepted"]


async def test_an_urgent_payload_in_a_list_is_refused_rather_than_outrank_a_later_alarm(tmp_path):
    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig, socket_of(rig.nodes["a"]) as path:
        with connect(Mock(socket=path), request(b"first", more=2)) as connection:
            await take(answers := replies(connection), 1)
            await to_thread(NodeClient(path, timeout=PATIENCE_SECONDS).send, b"later", urgent=True)
            write(connection, request(b"buried", urgent=True), request(b"rest"))
            assert [each["event"] for each in await take(answers, 2)] == ["refused", "accepted"]
            await until(lambda: len(rig.events["b"]) == 3)
        assert by_version(rig.events["b"]) == [b"first", b"rest", b"later"]


async def test_the_alarms_that_a_prefix_marks_in_a_written_list_are_not_refused(tmp_path):
    async with Pair(tmp_path) as pair:
        node = await pair.serve("--first-start", "--urgent", "ALARM")
        node.send_signal(signal.SIGSTOP)
        os.waitpid(node.pid, os.WUNTRACED)
        lines = [*numbered(1000), b"ALARM raised", b"ALARM cleared"]
        requests = [request(line) for line in lines]
        requests[0]["more"] = len(lines) - 2
        with connect(pair, *requests[:-1]), connect(pair, requests[-1]):
            node.send_signal(signal.SIGCONT)
            await until(lambda: len(pair.got) == len(lines))
        assert by_version(pair.events.values()) == lines


async def test_what_is_written_behind_a_list_is_outranked_by_a_later_alarm(tmp_path):
    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig, socket_of(rig.nodes["a"]) as path:
        bulk, alarms = (connect(Mock(socket=path), {"request": "health"}) for _ in range(2))
        with bulk, alarms:
            await to_thread(bulk.recv, 1), await to_thread(alarms.recv, 1)
            requests = [request(line) for line in [*numbered(1000), b"closed"]]
            requests[0]["more"] = 999
            write(bulk, *requests)
            write(alarms, request(b"open", urgent=True))
            await until(lambda: len(rig.events["b"]) == 1002)
        assert by_version(rig.events["b"])[-2:] == [b"closed", b"open"]


async def test_a_list_yields_no_answer_before_the_node_has_read_its_beginning(tmp_path):
    with socket.create_server(str(tmp_path / "s"), family=socket.AF_UNIX):
        answers = NodeClient(tmp_path / "s", timeout=0.2).send_all([bytes(2 << 20), b"a", b"b"])
        began = time.monotonic()
        assert isinstance(next(answers), Refused)
        assert time.monotonic() >= began + 0.2
        with pytest.raises(TimeoutError) as caught:
            next(answers)
        assert vars(caught.value)["unanswered"] == [b"a", b"b"]


@pytest.mark.parametrize("files", [32, 0])
async def test_alarms_get_in_while_closed_connections_have_too_much_waiting(tmp_path, monkeypatch, files):
    """Without room on disk, ordinary broadcasts are dropped, but no alarm that was left among them."""
    monkeypatch.setattr("rbfoundry.controller.node.listener.MAX_CLIENTS", 4)
    monkeypatch.setattr("rbfoundry.controller.node.listener._LEFT_BYTES", 4000)
    monkeypatch.setattr("rbfoundry.controller.node.shelf._MOST_FILES", files)
    async with Rig(tmp_path, "eager", "ab", "crash:0", window=4) as rig, socket_of(rig.nodes["a"]) as path:
        await to_thread(NodeClient(path).send, b"first", confirm=True)
        heal, lines = rig.cut("a"), numbered(40, size=1000)
        with connect(Mock(socket=path), {"request": "health"}) as staying:
            for number, line in enumerate(lines):
                if number in (15, 25):
                    write(staying, request(line))
                else:
                    connect(Mock(socket=path), request(line, urgent=number == 30)).close()
                await to_thread(NodeClient(path, timeout=PATIENCE_SECONDS).health)
            await until(lambda: any("have left" in alarm for alarm in rig.alarms["a"]))
            await to_thread(NodeClient(path, timeout=5).send, b"alarm", urgent=True)
            heal()
            await to_thread(NodeClient(path).send, b"last")
        await until(lambda: {b"last", b"alarm"} <= {*rig.payloads("b")})
        got = by_version(rig.events["b"])
        assert got == [b"first", *(line for line in lines if files or line in got), b"alarm", b"last"]
        assert {lines[15], lines[25], lines[30]} <= {*got}
        assert any("were refused" in alarm for alarm in rig.alarms["a"]) == (not files)


def test_the_processes_of_another_pid_namespace_are_told_apart(tmp_path):
    unshared = ["unshare", "--map-root-user", "--pid", "--fork"]
    if [*map(int, re.findall(r"\d+", platform.release())[:2])] < [6, 9] or subprocess.call(
        [*unshared, "true"]
    ):
        pytest.skip("it needs namespaces, and Linux 6.9")
    path = str(tmp_path / "s")
    dial = "import socket, sys; socket.socket(socket.AF_UNIX).connect(sys.argv[1])"
    count = """
import socket
from rbfoundry.controller.node.stream import _process_of
listening = socket.socket(fileno=0)
print(*(_process_of(listening.accept()[0])[1] for _ in range(3)))
"""
    with socket.create_server(path, family=socket.AF_UNIX) as listening:
        for _ in range(2):
            with socket.socket(socket.AF_UNIX) as own:
                own.connect(path)
        subprocess.run([sys.executable, "-c", dial, path], check=True)
        one, same, other = subprocess.check_output(
            [*unshared, sys.executable, "-c", count], stdin=listening
        ).split()
    assert one == same != other
