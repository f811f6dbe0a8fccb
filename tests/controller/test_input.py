"""`node` broadcasts whole lines only, and answers them, whenever it is stopped."""

import fcntl
import os
import signal
import subprocess
from concurrent.futures import CancelledError

import pytest

from rbfoundry.controller.input import Input
from tests.controller.rig import numbered, until
from tests.controller.test_output import Pair, answers, ended, events, make_socket_pair, read_until


async def after_a_restart(pair, before, number, channel, next_channel=None):
    """The answers of a second life, of which the first has read `before` and ended by a signal."""
    reading, writing = channel
    node = await pair.start("--first-start", stdin=reading, stdout=subprocess.DEVNULL)
    os.write(writing, before)
    await until(lambda: pair.got == [b"one"])
    node.send_signal(number)
    await ended(node)
    reading, writing = next_channel or channel
    node = await pair.start(stdin=reading, stdout=subprocess.PIPE)
    os.write(writing, b"021\nlast\n")
    await read_until(node.stdout.fileno(), data := bytearray(), lambda: answers(data) == [1, 2])
    await until(lambda: b"last" in pair.got)
    for descriptor in {*channel, reading, writing}:
        os.close(descriptor)
    return [event["event"] for event in events(data) if "line" in event]


@pytest.mark.parametrize("make_channel", [os.pipe, make_socket_pair])
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
async def test_the_rest_of_a_half_read_line_is_refused(tmp_path, number, make_channel):
    async with Pair(tmp_path) as pair:
        assert await after_a_restart(pair, b"one\nlimit=4", number, make_channel()) == ["refused", "accepted"]
        assert pair.got == [b"one", b"last"]


@pytest.mark.parametrize(("before", "is_another_pipe"), [(b"one\n", False), (b"one\nlimit=4", True)])
async def test_a_first_line_that_is_whole_is_broadcast(tmp_path, before, is_another_pipe):
    async with Pair(tmp_path) as pair:
        await after_a_restart(pair, before, signal.SIGKILL, os.pipe(), os.pipe() if is_another_pipe else None)
        assert pair.got == [b"one", b"021", b"last"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a pipe does not say where one writer ended")
async def test_half_a_line_from_a_dead_writer_is_not_joined_to_the_next(tmp_path):
    async with Pair(tmp_path) as pair:
        node = await pair.start("--first-start", stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
        for command in (["printf", "limit=4"], ["echo", "ALARM"]):
            subprocess.run(command, stdout=node.stdin, check=True)
        await until(lambda: pair.got)
        assert pair.got == [b"ALARM"]


async def test_a_stop_leaves_its_answers_in_the_pipe_of_a_reader_that_is_busy(tmp_path):
    (tmp_path / "input").write_bytes(b"\n".join(numbered(1500, "line")))
    async with Pair(tmp_path) as pair:
        reading, writing = os.pipe()
        fcntl.fcntl(writing, fcntl.F_SETPIPE_SZ, 64 << 10)
        with open(tmp_path / "input", "rb") as file:
            node = await pair.start("--first-start", stdin=file, stdout=writing)
        os.close(writing)
        await until(lambda: len(pair.got) == 1500)
        node.terminate()
        assert await ended(node) == 0
        with open(reading, "rb") as pipe:
            assert answers(pipe.read()) == list(range(1, 1501))


def opened(descriptor, folder):
    (source := Input(descriptor, folder / "mark")).open()
    return source


def test_a_stop_reads_the_end_of_a_begun_line_and_nothing_more(tmp_path):
    reading, writing = os.pipe()
    source = opened(reading, tmp_path)
    os.write(writing, b"limit=4")
    source.read()
    os.write(writing, b"021\nlast\n")
    source.close(100)
    with pytest.raises(CancelledError):
        source.read()
    assert not Input(reading, tmp_path / "mark").open()
    assert os.read(reading, 100) == b"last\n"


@pytest.mark.parametrize(("offset", "is_inside"), [(0, False), (2, True), (4, False)])
def test_a_file_may_be_open_inside_a_line(tmp_path, offset, is_inside):
    (tmp_path / "lines").write_bytes(b"one\ntwo\n")
    with open(tmp_path / "lines", "rb", buffering=0) as file:
        file.seek(offset)
        assert Input(file.fileno(), tmp_path / "mark").open() == is_inside


def test_the_mark_follows_each_read(tmp_path):
    reading, writing = os.pipe()
    source, marks = opened(reading, tmp_path), []
    for piece in (b"a\n", b"b", b"c", b"\n", b"d\ne", b"\n"):
        os.write(writing, piece)
        assert source.read() == piece
        marks.append(Input(reading, tmp_path / "mark").open())
    assert marks == [False, True, True, False, True, False]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing says that a FIFO has lost its buffer")
def test_a_fifo_that_is_opened_anew_begins_with_a_whole_line(tmp_path):
    os.mkfifo(tmp_path / "fifo")
    with open(tmp_path / "fifo", "r+b", buffering=0) as fifo:
        fifo.write(b"limit=4")
        opened(fifo.fileno(), tmp_path).read()
    with open(tmp_path / "fifo", "r+b", buffering=0) as fifo:
        assert not Input(fifo.fileno(), tmp_path / "mark").open()
