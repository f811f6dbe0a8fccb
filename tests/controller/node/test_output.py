"""`node` and its output: an event is handled only once the program can have it, and no pipe holds it up."""

import asyncio
import fcntl
import os
import resource
import signal
import subprocess
import sys
import termios
import time
from pathlib import Path

import pytest

from tests.controller.runtime.pair import Pair, ended, events, make_socket_pair, read_until, texts
from tests.controller.runtime.rig import numbered, until


@pytest.mark.parametrize("make_channel", [os.pipe, make_socket_pair])
async def test_what_a_dead_reader_left_unread_or_read_last_comes_again(tmp_path, make_channel):
    async with Pair(tmp_path) as pair:
        (reading, writing), data = make_channel(), bytearray()
        node = await pair.start("--first-start", stdout=writing)
        os.close(writing)
        await pair.send([b"read last"])
        await read_until(reading, data, lambda: b"read last" in texts(data))
        await pair.send(numbered(50))
        await until(lambda since=time.monotonic(): time.monotonic() > since + 0.5)  # noqa: B008
        os.close(reading)
        await pair.a.broadcast(b"written to nobody")
        assert await ended(node) == 1
        assert await pair.restart_into_file() >= {b"read last", *numbered(50)}


async def test_a_missed_that_a_dead_reader_read_last_comes_again_with_its_whole_count(tmp_path):
    def counts(data):
        return [event["count"] for event in events(data) if event["event"] == "missed"]

    def unread(pipe):
        return int.from_bytes(fcntl.ioctl(pipe, termios.FIONREAD, bytes(4)), sys.byteorder)

    async with Pair(tmp_path, share=100_000) as pair:
        node = await pair.serve("--first-start", "--history", "1")
        for payload in (sent := numbered(200, size=20_000)):
            await pair.send([payload], confirm=True)
        node.terminate()
        assert await ended(node) == 0
        node, data = await pair.start("--history", "1", stdout=subprocess.PIPE), bytearray()
        await until(lambda: unread(node.stdout) > 10_000)
        data += os.read(node.stdout.fileno(), 1 << 20)
        await until(lambda since=time.monotonic(): time.monotonic() > since + 0.5)  # noqa: B008
        node.stdout.close()
        await pair.a.broadcast(b"written to nobody")
        assert await ended(node) == 1
        again = await pair.restart_into_file()
        assert sum(counts((tmp_path / "events").read_bytes())) + len(again & set(sent)) == len(sent)
        assert counts(data)[0] > 1


async def test_only_a_readers_last_read_comes_again_after_a_clean_stop(tmp_path):
    async with Pair(tmp_path) as pair:
        node, data = await pair.start("--first-start", stdout=subprocess.PIPE), bytearray()
        for payloads in numbered(50), [b"next"], [b"in its buffer"]:
            await pair.send(payloads)
            await read_until(node.stdout.fileno(), data, lambda: texts(data) >= set(payloads))  # noqa: B023
        node.terminate()
        assert await ended(node) == 0
        assert await pair.restart_into_file() - {b"next"} == {b"in its buffer", b"last"}


@pytest.mark.parametrize("with_position", [False, True])
async def test_a_stop_beside_a_slow_reader_tears_no_line_and_loses_none(tmp_path, with_position):
    async with Pair(tmp_path) as pair:
        node = await pair.start("--first-start", stdout=subprocess.PIPE)
        await pair.send(sent := numbered(3000, size=200))
        node.terminate()
        assert await ended(node) == 0
        data, later = node.stdout.read(), bytearray()
        assert data.endswith(b"\n")
        position = [event["position"] for event in events(data) if "position" in event][-1]
        node = await pair.start(*["--after", str(position)] * with_position, stdout=subprocess.PIPE)
        await read_until(node.stdout.fileno(), later, lambda: sent[-1] in texts(later))
        assert texts(later) >= set(sent) - texts(data) != set()
        new = {event["text"].encode() for event in events(later) if event["event"] == "delivery"}
        assert new == (set(sent) - texts(data) if with_position else set())


@pytest.mark.parametrize("failing", [False, True])
async def test_events_in_a_file_outlast_a_power_cut(tmp_path, failing):
    async with Pair(tmp_path) as pair:
        (tmp_path / "synced").write_text("0\n")
        with open(tmp_path / "events", "ab") as file:
            node = await pair.start("--first-start", stdout=file)
        if failing:
            (tmp_path / "failing").touch()
        for payload in numbered(20):
            await pair.a.broadcast(payload)
        await until(lambda: node.poll() or len(texts((tmp_path / "events").read_bytes())) == 20)
        node.terminate()  # which saves the position, as half a second would
        assert await ended(node) == failing
        (tmp_path / "failing").unlink(missing_ok=True)
        os.truncate(tmp_path / "events", int((tmp_path / "synced").read_text().split()[-1]))
        assert await pair.restart_into_file() >= set(numbered(20))


@pytest.mark.parametrize("is_deleted_first", [False, True])
async def test_rotating_the_output_file_loses_no_event(tmp_path, is_deleted_first):
    async with Pair(tmp_path) as pair:
        with open(tmp_path / "events", "ab") as file:
            node = await pair.start("--first-start", stdout=file)
        old = (tmp_path / "events").rename(tmp_path / "events.1")
        if is_deleted_first:
            old.unlink()
        for payload in numbered(10):
            await pair.a.broadcast(payload)
        if not is_deleted_first:
            synced = tmp_path / "synced"
            await until(lambda: len(texts(old.read_bytes())) == 10)
            await until(lambda: synced.exists() and f"{old.stat().st_size}\n" in synced.read_text())
            old.unlink()
        assert await ended(node) == 1
        assert await pair.restart_into_file() >= set(numbered(10))


@pytest.mark.parametrize("torn", [b'{"event":"delivery","position":26,"text":"al', b'{"ev', b'   {"event"'])
async def test_half_an_event_at_the_end_of_a_file_spoils_no_line(tmp_path, torn):
    (tmp_path / "events").write_bytes(b'{"event":"delivery","text":"old"}\n' + torn)
    async with Pair(tmp_path) as pair:
        assert await pair.restart_into_file() == {b"old", b"last"}


async def test_pipes_that_do_not_block_lose_nothing(tmp_path):
    async with Pair(tmp_path) as pair:
        (reading, output), (input_, writing), data = os.pipe(), os.pipe(), bytearray()
        os.set_blocking(output, False)
        os.set_blocking(input_, False)
        node = await pair.start("--first-start", stdin=input_, stdout=output)
        await pair.send(sent := numbered(1000, size=200))  # more than a pipe holds
        os.write(writing, b"from b\n")
        await read_until(reading, data, lambda: node.poll() or texts(data) == {*sent, b"from b"})
        assert node.poll() is None


async def test_a_reader_that_stalls_holds_up_neither_input_nor_votes_nor_a_stop(tmp_path):
    async with Pair(tmp_path) as pair:
        streams = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        node = await pair.start("--first-start", "--socket", pair.socket, **streams)
        await pair.send(numbered(40, size=100_000))
        (tmp_path / "b.keys").write_text("half a fi")
        node.send_signal(signal.SIGHUP)  # its alarm goes to the full pipe
        await until(lambda: any("refused" in alarm for alarm in pair.client.health().alarms))
        node.stdin.write(b"ALARM\n")
        node.stdin.flush()
        await until(lambda: b"ALARM" in pair.got)
        node.terminate()
        assert await ended(node) == 0


async def test_a_reload_during_the_start_does_not_end_the_node(tmp_path):
    async with Pair(tmp_path) as pair:
        node, data = pair.spawn(stdout=subprocess.PIPE), bytearray()
        await until(lambda: "/uvloop/" in Path(f"/proc/{node.pid}/maps").read_text())
        node.send_signal(signal.SIGHUP)
        await read_until(node.stdout.fileno(), data, lambda: node.poll() or b'"b":"up"' in data)
        assert node.poll() is None


async def test_a_reload_changes_the_group_and_a_removed_node_exits_with_3(tmp_path):
    async with Pair(tmp_path) as pair:
        node = await pair.start("--first-start", stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        pair.new_epoch("ab")
        node.send_signal(signal.SIGHUP)
        await until(lambda: pair.a.health().epoch == 2)
        await pair.send([b"last words"])
        pair.new_epoch("a")
        await pair.a.reconfigure(*pair.files())
        assert await ended(node) == 3
        assert texts(node.stdout.read()) == {b"last words"}
        assert b"b has been removed" in node.stderr.read()


async def test_health_is_printed_when_only_the_unconfirmed_count_changes(tmp_path):
    async with Pair(tmp_path) as pair:
        node, data = (
            await pair.start("--first-start", stdin=subprocess.PIPE, stdout=subprocess.PIPE),
            bytearray(),
        )

        def last_health():
            return [{}, *(event for event in events(data) if event["event"] == "health")][-1]

        pair.cut()
        await read_until(node.stdout.fileno(), data, lambda: last_health().get("faults_left", 0) < 0)
        node.stdin.write(b"one\ntwo\n")
        node.stdin.flush()
        await read_until(node.stdout.fileno(), data, lambda: last_health()["unconfirmed"] == 2)
        assert not any("confirmed" in warning for warning in last_health()["warnings"])


async def test_a_position_that_the_disk_never_gave_is_refused_before_any_input_is_read(tmp_path):
    async with Pair(tmp_path) as pair:
        reading, writing = os.pipe()
        os.write(writing, b"line\n")
        node = pair.spawn("--after", "7", stdin=reading, stderr=subprocess.PIPE)
        assert await ended(node) == 2
        assert b"position is 7" in node.stderr.read()
        assert os.read(reading, 100) == b"line\n"


async def test_a_full_disk_stops_the_node_and_loses_nothing_that_it_accepted(tmp_path):
    (tmp_path / "input").write_bytes(b"\n".join(lines := numbered(100, size=100_000)))
    async with Pair(tmp_path) as pair:

        def limit_files():
            resource.setrlimit(resource.RLIMIT_FSIZE, (3 << 20, 3 << 20))

        with open(tmp_path / "input", "rb") as file:
            streams = {"stdin": file, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
            node, data = pair.spawn("--first-start", preexec_fn=limit_files, **streams), bytearray()
        await read_until(node.stdout.fileno(), data, lambda: node.poll() is not None)
        assert node.returncode == 1
        last = node.stderr.read().splitlines()[-1].decode()
        assert last.startswith(f"error: the controller failed: {tmp_path / 'b'}")
        accepted = sum(event["event"] == "accepted" for event in events(data + node.stdout.read()))
        await pair.restart_into_file()
        await until(lambda: len(pair.got) > accepted)
        got = [payload for payload in pair.got if payload != b"last"]
        assert accepted < 100
        assert got == lines[: len(got)]


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP])
async def test_a_signal_to_a_node_that_is_exiting_leaves_it_its_exit_code(tmp_path, number):
    async with Pair(tmp_path) as pair:
        node = await pair.serve("--first-start")
        node.terminate()
        while node.poll() is None:
            node.send_signal(number)
            await asyncio.sleep(0.0005)
        assert node.returncode == 0
