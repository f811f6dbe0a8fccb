"""`node` broadcasts whole lines only, and answers them in order, whenever it is stopped."""

import asyncio
import codecs
import fcntl
import itertools
import os
import signal
import subprocess
from concurrent.futures import CancelledError

import pytest
from hypothesis import given
from hypothesis import strategies as st

from rbfoundry.controller.node.input import Input, whole_lines
from rbfoundry.core.errors import InputError
from tests.controller.node.pipes import PIPES, cut_off_with_a_full_window, opened, write
from tests.controller.runtime.pair import Pair, answers, ended, events, make_socket_pair, read_until, verdicts
from tests.controller.runtime.rig import numbered, until


async def test_each_line_is_accepted_confirmed_and_delivered_with_what_its_prefix_asks_for(tmp_path):
    async with Pair(tmp_path) as pair:
        options = "--urgent", "ALARM", "--expire", "ALARM=100", "--expire", "AL=200", "--backlog", "8"
        node, data = await pair.start("--first-start", "--confirm", *options, **PIPES), bytearray()
        await write(node, [b"ALARM 1", b"setting\r", b"\xff", bytes((1 << 20) + 1), bytes(3 << 20)])
        node.stdin.close()
        await read_until(
            node.stdout.fileno(), data, lambda: data.count(b'"id"') == 9 and len(answers(data)) == 5
        )
        assert verdicts(data) == ["accepted"] * 3 + ["refused"] * 2
        for each in [event["id"] for event in events(data) if event["event"] == "accepted"]:
            kinds = [event["event"] for event in events(data) if event.get("id") == each]
            assert (kinds[0], sorted(kinds[1:])) == ("accepted", ["confirmed", "delivery"])
        got = {event.get("text") or event["base64"]: event for event in events(data) if "version" in event}
        assert got["ALARM 1"]["version"] < got["setting"]["version"] < got["/w=="]["version"]
        assert got["ALARM 1"]["expires"] - got["ALARM 1"]["time"] == pytest.approx(100, abs=0.001)
        assert got["setting"]["expires"] is None


async def test_base64_goes_in_and_out(tmp_path):
    async with Pair(tmp_path) as pair:
        node, data = await pair.start("--first-start", "--base64", **PIPES), bytearray()
        await write(node, [b"not base64", b"b25lCnR3bw=="])
        await read_until(node.stdout.fileno(), data, lambda: pair.got and b'"base64":"b25lCnR3bw=="' in data)
        assert (verdicts(data), pair.got) == (["refused", "accepted"], [b"one\ntwo"])


async def after_a_restart(pair, before, number, channel, next_channel=None):
    """The answers of a second run, of which the first has read `before` and ended by a signal."""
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
    return verdicts(data)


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


async def test_half_a_line_at_the_end_of_a_pipe_is_refused(tmp_path):
    async with Pair(tmp_path) as pair:
        node, data = await pair.start("--first-start", **PIPES), bytearray()
        node.stdin.write(b"one\nlimit=4")
        node.stdin.close()
        await read_until(node.stdout.fileno(), data, lambda: len(answers(data)) == 2 and pair.got)
        assert (verdicts(data), pair.got) == (["accepted", "refused"], [b"one"])


@pytest.mark.parametrize(("mode", "cause"), [("wb", b"Bad file descriptor"), ("rb", b"UTF-16")])
async def test_an_input_that_cannot_be_read_is_an_alarm(tmp_path, mode, cause):
    (tmp_path / "input").write_text("line\n", "utf-16")
    async with Pair(tmp_path) as pair:
        with open(tmp_path / "input", mode) as unreadable:
            node, data = await pair.start(stdin=unreadable, stdout=subprocess.PIPE), bytearray()
        await read_until(node.stdout.fileno(), data, lambda: b"standard input cannot be read" in data)
        assert cause in data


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


async def test_an_urgent_line_passes_a_full_window_of_ordinary_ones(tmp_path):
    async with Pair(tmp_path) as pair:
        node, data, heal = await cut_off_with_a_full_window(pair, lines := numbered(2100, "line"))
        await read_until(node.stdout.fileno(), data, lambda: b'"line":2101,' in data)
        assert answers(data) == list(range(1, 2102))
        heal()
        await read_until(node.stdout.fileno(), data, lambda: len(pair.got) == 2102)
        assert [payload for payload in pair.got if payload != b"ALARM"] == [*lines, b"last"]
        assert pair.got.index(b"ALARM") < 2048
        assert sorted(pair.got, key=lambda payload: pair.events[payload].version) == [
            *lines,
            b"ALARM",
            b"last",
        ]


async def test_a_stop_answers_every_line_truly_for_as_long_as_the_reader_takes_some(tmp_path):
    async with Pair(tmp_path) as pair:
        lines = numbered(30_000, "line")
        node, data, heal = await cut_off_with_a_full_window(pair, lines, "--socket", pair.socket)
        while piece := await asyncio.to_thread(os.read, node.stdout.fileno(), 1 << 16):
            if b'"line":2049,' not in data and b'"line":2049,' in data + piece:
                await until(lambda: pair.client.health().unconfirmed > len(lines))  # or it may refuse some
                node.terminate()
            data += piece
            await asyncio.sleep(0.05)
        assert answers(data) == list(range(1, 30_002))
        assert set(verdicts(data)) == {"accepted"}
        heal()
        await write(await pair.start(stdin=subprocess.PIPE, stdout=subprocess.DEVNULL), [b"next"])
        await until(lambda: b"next" in pair.got and b"ALARM" in pair.got)
        assert sorted(pair.got) == sorted([*lines, b"ALARM", b"next"])


async def test_a_removal_answers_an_urgent_line_even_if_those_before_it_found_no_room(tmp_path):
    async with Pair(tmp_path, share=100_000) as pair:
        node, data, heal = await cut_off_with_a_full_window(pair, numbered(20, "line", 10_000))
        await read_until(node.stdout.fileno(), data, lambda: b'"unconfirmed":9,' in data)
        pair.new_epoch("a")
        await pair.a.reconfigure(*pair.files())
        await until(lambda: pair.a.health().epoch == 2)
        heal()
        data += await asyncio.to_thread(node.stdout.read)
        assert await ended(node) == 3
        await until(lambda: b"ALARM" in pair.got)
        assert answers(data) == list(range(1, 23))
        assert verdicts(data).count("accepted") == len(pair.got)


async def test_a_stop_answers_an_urgent_line_even_if_those_before_it_found_no_room(tmp_path):
    async with Pair(tmp_path, share=100_000) as pair:
        node, data, _ = await cut_off_with_a_full_window(pair, numbered(20, "line", 10_000))
        await read_until(node.stdout.fileno(), data, lambda: b'"unconfirmed":9,' in data)
        node.terminate()
        data += await asyncio.to_thread(node.stdout.read)
        assert answers(data) == list(range(1, 22))
        assert verdicts(data) == ["accepted"] * 8 + ["refused"] * 12 + ["accepted"]


@given(st.lists(st.text("ab é", max_size=4).map(str.encode)), st.booleans(), st.booleans(), st.integers(3, 9))
def test_lines_read_alike_however_they_were_saved_and_cut(lines, bom, crlf, size):
    data = codecs.BOM_UTF8 * bom + b"".join(line + b"\r" * crlf + b"\n" for line in lines)
    pieces = (data[start : start + size] for start in itertools.count(0, size))
    assert list(itertools.chain.from_iterable(whole_lines(0, pieces.__next__))) == lines


def test_only_a_files_last_line_may_lack_its_newline(tmp_path):
    (tmp_path / "lines").write_bytes(b"one\ntwo")
    with open(tmp_path / "lines", "rb") as file:
        assert list(whole_lines(file.fileno())) == [[b"one"], [b"two"]]
    with (
        subprocess.Popen(["cat", tmp_path / "lines"], stdout=subprocess.PIPE) as cat,
        pytest.raises(InputError),
    ):
        list(whole_lines(cat.stdout.fileno()))


def test_a_stop_reads_the_end_of_a_begun_line_and_nothing_more(tmp_path):
    reading, writing = os.pipe()
    source = opened(reading, tmp_path)
    os.write(writing, b"limit=4")
    source.read()
    os.write(writing, b"021\nlast\n")
    source.close()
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


@pytest.mark.parametrize("stays_open", [False, True])
@pytest.mark.parametrize("narrowed", [False, True])
def test_a_fifo_is_inside_a_line_only_if_it_has_stayed_open(tmp_path, stays_open, narrowed):
    os.mkfifo(path := tmp_path / "fifo")
    source = opened(fifo := os.open(path, os.O_RDWR), tmp_path)
    if narrowed:
        fcntl.fcntl(fifo, fcntl.F_SETPIPE_SZ, 16 * os.sysconf("SC_PAGESIZE"))
    os.write(fifo, b"limit=4")
    source.read()
    if not stays_open:
        os.close(fifo)
        fifo = os.open(path, os.O_RDWR)
    assert [Input(fifo, tmp_path / "mark").open() for _ in range(2)] == [stays_open] * 2
    os.close(fifo)


def test_a_long_line_goes_into_a_fifo_whole_so_that_no_other_writer_can_cut_in(tmp_path):
    os.mkfifo(path := tmp_path / "fifo")
    opened(fifo := os.open(path, os.O_RDWR | os.O_NONBLOCK), tmp_path)
    assert os.write(fifo, bytes(900_000)) == 900_000
    os.close(fifo)
