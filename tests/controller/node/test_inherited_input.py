"""An input outlives its reader, and the next reader has no folder that tells where the first left off."""

import os
import socket
import time
from asyncio import to_thread
from contextlib import closing

import pytest

from rbfoundry.controller.node.input import Input, is_named_pipe
from rbfoundry.controller.node.messages import Accepted, Refused
from tests.controller.runtime.pair import Pair


@pytest.fixture(params=["pipe", "socket", "fifo", "file"])
def ends(request, tmp_path):
    """What gives each reader its descriptor, and the writer's."""
    path = tmp_path / "input"
    if request.param == "fifo":
        os.mkfifo(path)
        opened = [os.open(path, os.O_RDWR)]
    elif request.param == "file":
        opened = [os.open(path, os.O_WRONLY | os.O_CREAT), os.open(path, os.O_RDONLY)]
    else:
        opened = (
            [*reversed(os.pipe())] if request.param == "pipe" else [s.detach() for s in socket.socketpair()]
        )

    def reading():
        if request.param == "fifo":
            opened.append(os.open(path, os.O_RDONLY))
        return opened[-1]

    yield reading, opened[0]
    for descriptor in opened:
        os.close(descriptor)


async def answers(pair, descriptor, count, **options):
    with closing(pair.client.send_lines(descriptor, **options)) as stream:
        return [type(await to_thread(next, stream)) for _ in range(count)]


@pytest.mark.parametrize("begun", [b"", b"set feeder"])
def test_a_node_on_another_folder_knows_a_begun_line(tmp_path, ends, begun):
    reading, writing = ends
    os.write(writing, b"one\n" + begun)
    first = Input(reading(), tmp_path / "lost")
    assert not first.open()
    first.read()
    assert Input(reading(), tmp_path / "empty").open() == bool(begun or is_named_pipe(writing))


@pytest.mark.parametrize("begun", [b"", b"set feeder"])
async def test_a_second_send_refuses_only_the_rest_of_a_begun_line(tmp_path, ends, begun):
    reading, writing = ends
    async with Pair(tmp_path) as pair:
        await pair.serve("--first-start")
        os.write(writing, b"one\n" + begun)
        assert await answers(pair, reading(), 1) == [Accepted]
        os.write(writing, b"7=open\nthree\n")
        assert await answers(pair, reading(), 2) == [Refused if begun else Accepted, Accepted]


async def test_a_command_that_has_waited_for_a_second_send_is_not_fresh(tmp_path, ends):
    reading, writing = ends
    async with Pair(tmp_path) as pair:
        await pair.serve("--first-start")
        os.write(writing, b"one\n")
        assert await answers(pair, reading(), 1) == [Accepted]
        os.write(writing, b"stale\n")
        with closing(pair.client.send_lines(reading(), expires_in=60)) as stream:
            assert isinstance(await to_thread(next, stream), Refused)
            os.write(writing, b"fresh\n")
            assert isinstance(await to_thread(next, stream), Accepted)


async def test_nor_is_it_fresh_if_the_node_gives_it_its_expiry(tmp_path, ends):
    reading, writing = ends
    async with Pair(tmp_path) as pair:
        await pair.serve("--first-start", "--expire", "PULSE=60")
        os.write(writing, b"one\n")
        assert await answers(pair, reading(), 1) == [Accepted]
        os.write(writing, b"PULSE stale\nnote\n")
        assert await answers(pair, reading(), 2) == [Refused, Accepted]


async def test_an_iterator_s_payload_is_refused_if_the_node_gives_it_an_expiry(tmp_path):
    async with Pair(tmp_path) as pair:
        await pair.serve("--first-start", "--expire", "PULSE=60")
        for payloads, first in (iter([b"PULSE", b"note"]), Refused), ([b"PULSE", b"note"], Accepted):
            got = await to_thread(list, pair.client.send_all(payloads))
            assert [type(answer) for answer in got] == [first, Accepted]


def test_a_line_in_a_pipe_that_nobody_has_read_is_as_old_as_the_pipe():
    reading, writing = os.pipe()
    os.write(writing, b"pulse\n")
    written = time.time()
    for _ in range(2):
        (source := Input(reading)).open(time.time() + 1)
    source.read()
    assert source.arrivals.of_next_line() <= written
    os.close(reading), os.close(writing)


@pytest.mark.parametrize("ends", ["pipe", "socket", "fifo"], indirect=True)
@pytest.mark.parametrize(("first", "second"), [("node", "send"), ("send", "node"), ("node", "restored")])
def test_a_begun_line_is_known_whichever_reader_left_it(tmp_path, ends, first, second):
    (reading, writing), mark = ends, tmp_path / "mark"
    Input(reading(), mark).open()
    backup = mark.read_bytes()
    (source := Input(reading(), None if first == "send" else mark)).open()
    os.write(writing, b"one\nset feeder")
    source.read()
    if second == "restored":
        time.sleep(0.02)  # a file's time of birth is coarse
        Input(reading(), mark).open()
        mark.write_bytes(backup)
    assert Input(reading(), None if second == "send" else mark).open()
