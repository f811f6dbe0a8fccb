"""Named readers on the socket: `receive` loses no event, and a reader that has lost its name gets none."""

import os
import resource
import select
import subprocess
import sys
from asyncio import to_thread
from contextlib import ExitStack, suppress

import pytest

from rbfoundry.controller.events import Delivery, Superseded
from rbfoundry.controller.node.listener import MAX_CLIENTS
from tests.controller.node.sockets import take
from tests.controller.runtime.pair import WATCHED, Pair, connect, ended, make_socket_pair, read_until, texts
from tests.controller.runtime.rig import numbered, until


def receive(pair, output):
    command = sys.executable, "-c", WATCHED, "receive", pair.socket, "--reader", "historian"
    pair.processes.append(subprocess.Popen(command, cwd=pair.folder, stdout=output))
    return pair.processes[-1]


async def unfinished(pair):
    """The payloads that the next reader of the name gets."""
    await pair.send([b"last"])
    payloads = (event.payload for event in pair.client.follow(reader="historian"))
    return await to_thread(list, iter(payloads.__next__, b"last"))


@pytest.mark.parametrize("make_channel", [os.pipe, make_socket_pair])
async def test_what_a_program_left_unread_or_read_last_comes_again(tmp_path, make_channel):
    async with Pair(tmp_path) as pair:
        await pair.serve("--first-start")
        (reading, writing), data = make_channel(), bytearray()
        process = receive(pair, writing)
        os.close(writing)
        for payload in b"done", b"next", b"in its buffer":
            await pair.send([payload])
            await read_until(reading, data, lambda: payload in texts(data))  # noqa: B023
        await pair.send(unread := numbered(50))
        await until(lambda: select.select([reading], [], [], 0)[0])
        os.close(reading)
        await pair.send([b"written to nobody"])
        assert await ended(process) == 1
        again = [payload for payload in await unfinished(pair) if payload != b"next"]
        assert again == [b"in its buffer", *unread, b"written to nobody"]


async def test_an_event_in_a_file_is_finished_only_once_it_is_synced(tmp_path):
    async with Pair(tmp_path) as pair:
        await pair.serve("--first-start")
        with open(tmp_path / "events", "ab") as file:
            process = receive(pair, file)
        await pair.send([b"synced"])
        await until(lambda: (tmp_path / "synced").exists() and (tmp_path / "synced").read_text())
        (tmp_path / "failing").touch()
        await pair.send(unsynced := numbered(20))
        assert await ended(process) == 1
        assert await unfinished(pair) == unsynced


@pytest.mark.parametrize("is_opened_anew", [False, True])
async def test_the_first_event_after_a_kill_is_not_joined_to_a_torn_one(tmp_path, is_opened_anew):
    os.mkfifo(fifo := tmp_path / "fifo")
    async with Pair(tmp_path) as pair:
        await pair.serve("--first-start")
        await pair.send([long := bytes(1 << 20)])
        with open(fifo, "r+b", buffering=0) as pipe, open(fifo, "wb") as first, open(fifo, "wb") as second:
            process = receive(pair, first)
            data = bytearray(await to_thread(pipe.read, 1000))
            process.kill()
            await ended(process)
            receive(pair, second if is_opened_anew else first)
            await read_until(pipe.fileno(), data, lambda: data.endswith(b"}\n"))
    assert texts(data.partition(b"\n")[2]) == {long}


@pytest.mark.parametrize("backlog", [1, 1000, 5000])
@pytest.mark.parametrize("restarts", [False, True])
async def test_a_reader_that_has_lost_its_name_gets_no_more_events(tmp_path, backlog, restarts):
    async with Pair(tmp_path) as pair:
        node = await pair.serve("--first-start")
        await pair.send(numbered(1 + backlog))
        await take(old := pair.client.follow(reader="bridge"), 1)
        if restarts:
            node.kill()
            await ended(node)
            await pair.serve()
        await take(new := pair.client.follow(reader="bridge"), 1)
        with pytest.raises(ConnectionError if restarts else Superseded):
            await take(old, 1)
        new.close()


async def test_a_named_reader_gets_the_events_that_a_stopped_node_has_left_it(tmp_path):
    async with Pair(tmp_path) as pair:
        node = await pair.serve("--first-start")
        await pair.send([b"first", b"second"])
        await take(pair.client.follow(0), 2)
        await take(reader := pair.client.follow(reader="bridge"), 1)
        node.terminate()
        await ended(node)
        assert [(type(event), event.payload) for event in await take(reader, 1)] == [(Delivery, b"second")]


async def test_a_client_that_writes_after_it_has_lost_its_name_is_not_blocked(tmp_path):
    async with Pair(tmp_path) as pair:
        await pair.serve("--first-start")
        await pair.send(numbered(5000))
        with connect(pair, {"request": "follow", "reader": "bridge"}) as old:
            await to_thread(old.recv, 1)
            await take(pair.client.follow(reader="bridge"), 1)
            with pytest.raises(BrokenPipeError):
                old.send(b"\0")
            with old.makefile("rb") as stream:
                assert (await to_thread(stream.read)).endswith(b'"superseded":true}')


@pytest.mark.parametrize("hard", [1024, 2048])
async def test_stalled_readers_do_not_use_up_the_nodes_files(tmp_path, hard):
    def limit_files():
        resource.setrlimit(resource.RLIMIT_NOFILE, (700, hard))

    async with Pair(tmp_path) as pair:
        await pair.serve("--first-start", preexec_fn=limit_files)
        await pair.send([bytes(100_000)])
        with ExitStack() as stalled:
            served = 0
            for _ in range(MAX_CLIENTS - 1):
                with suppress(ConnectionError):  # It was refused before it had written.
                    reader = stalled.enter_context(connect(pair, {"request": "follow", "after": 0}))
                    reply = await to_thread(reader.recv, 200)
                    assert b"delivery" in reply or b"clients already" in reply
                    served += b"delivery" in reply
            assert served == {1024: 448, 2048: MAX_CLIENTS - 1}[hard]


async def test_a_node_refuses_to_ignore_the_input_of_its_one_writer(tmp_path):
    async with Pair(tmp_path) as pair:
        node = pair.spawn("--first-start", "--no-pipes", stdin=subprocess.PIPE, stderr=subprocess.PIPE)
        await until(lambda: pair.a.health().members["b"] == "up" or node.poll() is not None)
        assert node.poll() == 2
        assert b"reads no input" in node.stderr.read()
