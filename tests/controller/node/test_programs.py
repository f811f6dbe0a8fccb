"""A program's payload is sent or reported, keeps its true age, and no reader changes what another gets."""

import asyncio
import os
import queue
import signal
import subprocess
import threading
import time
from asyncio import to_thread
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from unittest.mock import Mock, patch

import msgspec
import psutil
import pytest

from rbfoundry.controller.controller import Controller, ControllerStopped
from rbfoundry.controller.events import Delivery, Expired
from rbfoundry.controller.node.client import NodeClient
from rbfoundry.controller.node.input import Arrivals
from rbfoundry.controller.node.intake import _Answers
from rbfoundry.controller.node.messages import Accepted, Confirmed, Refused, prefixed
from rbfoundry.controller.node.output import Output
from rbfoundry.controller.queries import Report, report_of
from rbfoundry.controller.reading import ReadingTime
from rbfoundry.controller.streams.health import Wait
from rbfoundry.core.errors import InputError
from testbed.ports import reserved_ports
from tests.controller.runtime.pair import WATCHED, Pair, answers, connect, ended, read_until, verdicts
from tests.controller.runtime.rig import PATIENCE_SECONDS, Rig, numbered, socket_of, until


async def test_a_stream_from_a_queue_loses_no_payload_to_a_restart_or_to_its_own_end(tmp_path):
    async with Pair(tmp_path) as pair:
        node, alarms = await pair.serve("--first-start"), queue.Queue()
        take = Mock(side_effect=partial(alarms.get, timeout=PATIENCE_SECONDS))

        async def send(stream, payload):
            alarms.put(payload)
            return (await to_thread(next, stream)).line

        stream = pair.client.send_all(iter(take, None))
        assert await send(stream, b"1") == 1
        node.terminate()
        await ended(node)
        node = await pair.serve()
        assert await send(stream, b"2") == 2
        stream.close()
        stream = pair.client.send_all(iter(take, None))
        assert await send(stream, b"3") == 1
        await until(lambda: pair.got == [b"1", b"2", b"3"])
        node.terminate()
        await ended(node)
        with pytest.raises(ConnectionError) as failure:
            await send(stream, b"4")
        assert (failure.value.unanswered, take.call_count) == ([b"4"], 4)


async def test_neither_an_idle_input_nor_a_long_line_ends_a_stream(tmp_path, monkeypatch):
    async with Pair(tmp_path) as pair:
        await pair.serve("--first-start")
        reading, writing = os.pipe()
        looks, look = [], Arrivals.look
        monkeypatch.setattr(Arrivals, "look", lambda arrivals: looks.append(look(arrivals)))
        hours = iter(range(0, 36_000, 3600))
        clock = type("Clock", (), {"time": time.time, "monotonic": lambda: next(hours, 36_000)})
        monkeypatch.setattr("rbfoundry.controller.node.client.time", clock)
        told = asyncio.create_task(to_thread(list, pair.client.send_lines(reading)))
        await until(lambda: len(looks) > 10 or told.done())
        assert not told.done()
        with open(writing, "wb") as pipe:
            await to_thread(pipe.write, bytes(3 << 20) + b"\nALARM\n")
        assert [(type(each), each.line) for each in await told] == [(Refused, 1), (Accepted, 2)]
        os.close(reading)


async def test_a_command_that_waits_in_the_pipe_keeps_its_age(tmp_path):
    async with Pair(tmp_path) as pair:
        reading, writing = os.pipe()
        options, streams = (
            ("--expire", "PULSE=0.2", "--expire", "SLOW=1000"),
            {"stdin": reading, "stdout": subprocess.PIPE},
        )
        os.write(writing, b"SLOW 1\nPULSE 1\n")
        await asyncio.sleep(0.3)
        node = await pair.start("--first-start", *options, **streams)
        await until(lambda: len(pair.got) == 2)
        node.send_signal(signal.SIGSTOP)
        os.waitpid(node.pid, os.WUNTRACED)
        os.write(writing, b"PULSE 2\n")
        await asyncio.sleep(0.3)
        node.send_signal(signal.SIGCONT)
        await until(lambda: len(pair.got) == 3)
        assert [type(event) for event in pair.events.values()] == [Delivery, Expired, Expired]
        node.terminate()
        await ended(node)
        os.write(writing, b"SLOW 2\nsetting\n")
        node = await pair.start(*options, **streams)
        await read_until(node.stdout.fileno(), data := bytearray(), lambda: answers(data) == [1, 2])
        assert verdicts(data) == ["refused", "accepted"]
        os.close(reading)
        os.close(writing)


async def test_a_named_pipe_is_read_only_on_the_word_that_it_has_one_writer(tmp_path):
    os.mkfifo(tmp_path / "fifo")
    async with Pair(tmp_path) as pair:
        with open(tmp_path / "fifo", "r+b", buffering=0) as fifo:
            fifo.write(b"line\n")
            node = pair.spawn("--first-start", stdin=fifo, one_writer=False, stderr=subprocess.PIPE)
            await until(lambda: pair.got or node.poll() is not None)
            assert node.poll() == 2
            assert b"--one-writer" in node.stderr.read()
            await pair.start("--first-start", stdin=fifo, stdout=subprocess.DEVNULL)
            await until(lambda: pair.got == [b"line"])


async def test_by_default_programs_write_to_the_socket_and_a_shared_pipe_is_refused(tmp_path):
    (folder := tmp_path / ("deep" * 30)).mkdir()
    async with Pair(folder) as pair:
        node = pair.spawn("--first-start", stdin=subprocess.PIPE, one_writer=False, stderr=subprocess.PIPE)
        await until(lambda: pair.a.health().members["b"] == "up" or node.poll() is not None)
        assert node.poll() == 2
        assert b"--one-writer" in node.stderr.read()
        node = await pair.start("--first-start", stdout=subprocess.DEVNULL)
        await to_thread(NodeClient(folder / "b" / "socket").send, b"line")
        await until(lambda: pair.got == [b"line"])


@pytest.mark.parametrize("other", [{"after": 0}, {"reader": "quick"}])
@pytest.mark.parametrize("ends_first", [False, True])
async def test_a_quick_reader_does_not_move_a_slow_ones_position(tmp_path, other, ends_first):
    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig:
        rig.stop_reading("a")
        await rig.send("b", commands := numbered(5))
        slow, quick = rig.nodes["a"].deliveries(), rig.nodes["a"].deliveries(**other)
        await anext(quick)
        assert [(await anext(slow)).payload for _ in range(2)] == commands[:2]
        if ends_first:
            await slow.aclose()
        assert [(await anext(quick)).payload for _ in range(4)] == commands[1:]
        await rig.stop("a")
        await rig.start("a", read=False)
        assert (await anext(rig.nodes["a"].deliveries())).payload == commands[1]


async def test_a_reader_with_a_position_makes_no_command_a_replay_for_another(tmp_path):
    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig:
        await rig.send("b", [b"open"])
        await until(lambda: rig.payloads("a"))
        assert type(await anext(rig.nodes["a"].deliveries())) is Delivery


async def test_a_controller_that_has_stopped_does_not_say_that_it_is_up(tmp_path):
    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig:
        rig.stop_reading("a")
        rig.nodes["a"].fail(OSError("the disk is full"))
        with pytest.raises(ControllerStopped, match="full"):
            rig.nodes["a"].health()


async def test_a_stop_is_not_clean_if_the_sync_that_it_waits_for_fails(tmp_path):
    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig:
        node, syncing, stopping = rig.nodes["a"], threading.Event(), threading.Event()

        def sync():
            syncing.set()
            stopping.wait(PATIENCE_SECONDS)
            raise OSError("timed out")

        rig.stop_reading("a")
        node._saver._sync = sync
        (await node.submit(b"line")).cancel()
        await until(syncing.is_set)
        asyncio.get_running_loop().call_soon(stopping.set)
        with pytest.raises(ControllerStopped, match="timed out"):
            await rig.stop("a")


async def test_a_stop_is_not_clean_if_an_answer_is_stuck_behind_an_unread_event(tmp_path):
    async with Pair(tmp_path) as pair:
        node = await pair.start("--first-start", stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        await pair.send([bytes(1 << 20)])
        data = b""
        while b"u0000" not in data:
            data += await to_thread(node.stdout.read, 1000)
        node.stdin.write(b"RAISE\n")
        await until(lambda: b"RAISE" in pair.got)
        node.terminate()
        assert await ended(node) == 1


def test_an_unread_output_keeps_only_the_confirmations_of_its_own_input():
    given = _Answers(printer := Mock(is_behind=True))
    given.give(Accepted(1, "own"), False)
    for each in "other", "own":
        given.conclude(Confirmed(each))
    assert [call.args[0].id for call in printer.reply.mock_calls] == ["own", "own"]


async def test_a_log_goes_on_after_a_write_has_failed(tmp_path):
    with open("/dev/full", "wb") as full, open(tmp_path / "log", "wb") as file:
        log = Output(full.fileno(), is_log=True)
        for line in b"lost\n", b"kept\n":
            log.write(line)
            await log.wait_until_written(log.given)
            os.dup2(file.fileno(), full.fileno())
    assert (tmp_path / "log").read_bytes() == b"kept\n"


async def test_zeros_at_the_end_of_an_events_file_are_blanked(tmp_path):
    (tmp_path / "events").write_bytes(b"{}\n\0\0\0")
    with open(tmp_path / "events", "ab") as file:
        Output(file.fileno()).blank_torn_event()
    assert (tmp_path / "events").read_bytes() == b"{}\n   "


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
async def test_a_node_that_is_stopped_while_it_reads_its_files_exits_with_0(tmp_path, number):
    async with Pair(tmp_path) as pair:
        code = "import signal, rbfoundry.controller.group as g\n"
        code += f"g.Group.load = lambda _: signal.raise_signal({number:d})"
        with patch("tests.controller.runtime.pair.WATCHED", code + WATCHED):
            assert await ended(pair.spawn()) == 0


async def test_all_readers_together_get_one_slice_of_a_turn_and_each_gets_its_share(monkeypatch):
    reads, reading = [], ReadingTime()
    monkeypatch.setattr("rbfoundry.controller.reading.time", Mock(monotonic=lambda: 0.003 * len(reads)))

    async def read(reader):
        for _ in range(20):
            await reading.wait(was_idle=False)
            reads.append(reader)

    readers = asyncio.gather(*map(read, range(50)))
    while not readers.done():
        before = len(reads)
        await asyncio.sleep(0)
        assert len(reads) - before <= 8
    before_the_last_begins = reads[: max(map(reads.index, range(50)))]
    assert max(map(before_the_last_begins.count, range(50))) < 20


async def test_readers_that_stall_take_little_memory_and_lose_nothing(tmp_path):
    async with Pair(tmp_path) as pair:
        node = psutil.Process((await pair.serve("--first-start")).pid)
        await pair.send(files := numbered(3, "file", 1_000_000))
        before, readers = node.memory_info().rss, [pair.client.follow(0) for _ in range(100)]
        for reader in readers:
            await to_thread(next, reader)
        assert node.memory_info().rss - before < 100 << 20
        for reader in readers:
            assert [(await to_thread(next, reader)).payload for _ in range(2)] == files[1:]
            reader.close()


async def test_all_that_a_client_wrote_is_sent_though_it_leaves_without_reading(tmp_path):
    async with Pair(tmp_path) as pair:
        await pair.serve("--first-start")
        lines = numbered(20_000)
        requests = [{"request": "send", "text": line.decode()} for line in lines]
        await to_thread(lambda: connect(pair, *requests).close())
        await until(lambda: pair.got == lines)


async def test_the_first_event_after_a_kill_is_not_joined_to_a_torn_one(tmp_path):
    async with Pair(tmp_path) as pair:
        reading, writing = os.pipe()
        with open(reading, "rb", buffering=0) as pipe, open(writing, "wb") as output:
            node, data = await pair.start("--first-start", stdout=output), bytearray()
            await pair.send([bytes(1 << 20)])
            while b"u0000" not in data:
                data += await to_thread(pipe.read, 1000)
            node.kill()
            await ended(node)
            await pair.start(stdout=output)
            await read_until(reading, data, lambda: data.endswith(b"\n"))
            assert max(line.count(b'{"event"') for line in data.split(b"\n")) == 1


async def test_a_forked_worker_keeps_neither_the_folder_nor_the_port(tmp_path):
    rig = Rig(tmp_path, "eager", "ab", "crash:0")
    with (
        rig.sockets["a"],
        rig.sockets["b"],
        reserved_ports(1) as [port],
        ProcessPoolExecutor(1, get_context("fork")) as pool,
    ):
        for _ in range(2):
            async with Controller(*rig.files("a"), tmp_path / "a", listening=f"127.0.0.1:{port}"):
                assert await asyncio.wrap_future(pool.submit(os.getpid)) != os.getpid()


@pytest.mark.parametrize("option", [{"expires_in": 2}, {"confirm": True}])
def test_an_iterator_takes_no_expiry_or_confirmation_and_loses_no_payload_to_the_refusal(tmp_path, option):
    commands = iter([b"OPEN"])
    with pytest.raises(InputError, match="pass a list"):
        next(NodeClient(tmp_path / "socket").send_all(commands, **option))
    assert list(commands) == [b"OPEN"]


async def test_a_stream_goes_on_while_its_confirmations_wait_and_yields_them_while_it_is_idle(tmp_path):
    async with Pair(tmp_path) as pair:
        await pair.serve("--first-start")
        await to_thread(pair.client.send, b"first", confirm=True)
        reading, writing = os.pipe()
        heal, stream = pair.cut(), pair.client.send_lines(reading, confirm=True)
        for line in 1, 2, 3:
            os.write(writing, b"ALARM\n")
            assert (await to_thread(next, stream)).line == line
        heal()
        assert [type(await to_thread(next, stream)) for _ in range(3)] == [Confirmed] * 3
        stream.close()
        os.close(reading)
        os.close(writing)


def test_a_monitor_takes_a_warning_that_names_many_members():
    beginning = Wait.HOLDING.value
    warning = beginning + ", ".join(f"substation-relay-{number}" for number in range(15))
    report = report_of(Mock(epoch=1, members={}, warnings=[warning]), 1)
    assert (
        msgspec.msgpack.decode(msgspec.msgpack.encode(report), type=Report).warnings[0].startswith(beginning)
    )


async def test_what_a_closed_connection_has_left_unread_comes_before_a_later_connections_setting(tmp_path):
    async with Pair(tmp_path) as pair:
        node = await pair.serve("--first-start")
        node.send_signal(signal.SIGSTOP)
        os.waitpid(node.pid, os.WUNTRACED)
        lines = [*numbered(1000), b"breaker7=open"]
        requests = [{"request": "send", "text": line.decode()} for line in lines]
        connect(pair, *requests[:-1]).close()
        with connect(pair, requests[-1]):
            node.send_signal(signal.SIGCONT)
            await until(lambda: len(pair.got) == len(lines))
        assert pair.got == lines


async def test_what_closed_connections_have_left_outlasts_their_places_among_the_clients(tmp_path):
    async with Pair(tmp_path) as pair:
        await pair.serve("--first-start")
        await to_thread(pair.client.send, b"first", confirm=True)
        heal, lines = pair.cut(), numbered(3000)
        requests = [{"request": "send", "text": line.decode()} for line in lines]
        for some in requests[:2100], *([each] for each in requests[2100:]):
            (await to_thread(connect, pair, *some)).close()
        await to_thread(pair.client.health)
        heal()
        await to_thread(pair.client.send, b"last")
        await until(lambda: b"last" in pair.got)
        assert pair.got[1:-1] == lines


async def test_past_its_bounds_a_node_drops_no_closed_connections_broadcast(tmp_path, monkeypatch):
    monkeypatch.setattr("rbfoundry.controller.node.listener.MAX_CLIENTS", 4)
    monkeypatch.setattr("rbfoundry.controller.node.listener._LEFT_BYTES", 4000)
    async with Rig(tmp_path, "eager", "ab", "crash:0", window=1) as rig, socket_of(rig.nodes["a"]) as path:
        heal, lines = rig.cut("a"), numbered(40, size=1000)
        for line in lines:
            connect(Mock(socket=path), {"request": "send", "text": line.decode()}).close()
        await until(lambda: any("have left" in alarm for alarm in rig.alarms["a"]))
        heal()
        await to_thread(NodeClient(path).send, b"last")
        await until(lambda: b"last" in rig.payloads("b"))
        assert rig.payloads("b") == [*lines, b"last"]


async def test_a_writer_that_has_left_before_it_could_be_refused_is_still_read(tmp_path, monkeypatch):
    monkeypatch.setattr("rbfoundry.controller.node.listener.MAX_CLIENTS", 1)
    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig, socket_of(rig.nodes["a"]) as path:
        with connect(Mock(socket=path), {"request": "follow"}) as staying:
            connect(Mock(socket=path), {"request": "send", "text": "first"}).close()
            with pytest.raises(ConnectionError, match="clients already"):
                await to_thread(NodeClient(path).health)
            staying.sendall(prefixed(b'{"request": "send", "text": "last"}'))
            await until(lambda: b"last" in rig.payloads("b"))
        assert rig.payloads("b") == [b"first", b"last"]


async def test_a_reader_that_finds_no_room_is_not_told_that_its_position_is_wrong(tmp_path):
    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig, socket_of(rig.nodes["a"]) as path:
        await rig.send("b", [b"alarm"])
        with (
            patch(
                "rbfoundry.controller.node.spool.Spool._hold", side_effect=OSError("its disk is nearly full")
            ),
            pytest.raises(ConnectionError, match="no room"),
        ):
            await to_thread(next, NodeClient(path).follow())
