"""A program's payload is sent or reported, keeps its true age, and no reader changes what another gets."""

import asyncio
import os
import queue
import signal
import subprocess
import time
from asyncio import to_thread
from functools import partial
from unittest.mock import Mock

import pytest

from rbfoundry.controller.events import Delivery, Expired
from rbfoundry.controller.input import Arrivals
from rbfoundry.controller.messages import Accepted, Refused
from tests.controller.runtime.pair import Pair, answers, ended, read_until, verdicts
from tests.controller.runtime.rig import PATIENCE_SECONDS, Rig, numbered, until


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
        monkeypatch.setattr("rbfoundry.controller.client.time", clock)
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
            node = pair.spawn("--first-start", stdin=fifo, stderr=subprocess.PIPE)
            await until(lambda: pair.got or node.poll() is not None)
            assert node.poll() == 2
            assert b"--one-writer" in node.stderr.read()
            await pair.start("--first-start", "--one-writer", stdin=fifo, stdout=subprocess.DEVNULL)
            await until(lambda: pair.got == [b"line"])


@pytest.mark.parametrize("after", [0, None])
@pytest.mark.parametrize("ends_first", [False, True])
async def test_a_quick_reader_does_not_move_the_bookmark_past_a_slow_one(tmp_path, after, ends_first):
    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig:
        rig.stop_reading("a")
        await rig.send("b", commands := numbered(5))
        slow, quick = rig.nodes["a"].deliveries(), rig.nodes["a"].deliveries(after)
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
