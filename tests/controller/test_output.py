"""`node` and its pipes: an event is handled only once the program can have it, and no pipe holds it up."""

import asyncio
import json
import os
import select
import signal
import socket
import subprocess
import sys

import pytest

from rbfoundry.controller.controller import Controller
from rbfoundry.controller.group import Group, Keys, Member, make_group, save_group
from rbfoundry.controller.intake import Intake
from testbed.known import DATA
from tests.controller.rig import bundle_of, numbered, until

# Stands in for the disk under standard output: notes the file's length at each sync, or fails it.
WATCHED = """
import os, sys
from rbfoundry.__main__ import main
honest = os.fdatasync
def fdatasync(descriptor):
    size = os.fstat(descriptor).st_size
    if descriptor == 1 and os.path.exists("failing"):
        raise OSError(5, "Input/output error")
    honest(descriptor)
    if descriptor == 1:
        with open("synced", "a") as notes:
            print(size, file=notes)
os.fdatasync = fdatasync
main()
"""


class Pair:
    """Member a is a controller in this process, and b is a `node` command."""

    def __init__(self, folder):
        self.folder, self.processes, self.got, self.versions = folder, [], [], {}
        self.listening = socket.create_server(("127.0.0.1", 0))
        members = [Member("b", "127.0.0.1:0"), Member("a", f"127.0.0.1:{self.listening.getsockname()[1]}")]
        save_group(folder / "epoch", *make_group("test", members, ["crash:0"]))

    async def __aenter__(self):
        group, keys = Group.load(self.folder / "epoch/group.json"), Keys.load(self.folder / "epoch/a.keys")
        bundle = bundle_of("eager", 2, "crash:0")
        self.a = Controller(
            bundle, group, keys, self.folder / "a", first_start=True, listening=self.listening
        )
        await self.a.__aenter__()
        self.reader = asyncio.create_task(self._read())
        return self

    async def _read(self):
        async for event in self.a.deliveries():
            self.got.append(event.payload)
            self.versions[event.payload] = event.version

    async def __aexit__(self, *_):
        for process in self.processes:
            process.kill()
            process.wait()
        await self.a.__aexit__()
        await self.reader

    def spawn(self, *options, stdin=subprocess.DEVNULL, **streams):
        files = [DATA / "protocols/eager.rbp", "epoch/group.json", "--keys", "epoch/b.keys", "--data", "b"]
        command = [sys.executable, "-c", WATCHED, "node", *files, *options]
        self.processes.append(subprocess.Popen(command, cwd=self.folder, stdin=stdin, **streams))
        return self.processes[-1]

    async def start(self, *options, **streams):
        await until(lambda: self.a.health().members["b"] != "up")
        process = self.spawn(*options, **streams)
        await until(lambda: self.a.health().members["b"] == "up")
        return process

    async def send(self, payloads):
        """Returns once b has them on disk."""
        for sent in await asyncio.gather(*[await self.a.submit(payload) for payload in payloads]):
            await self.a.confirmed(sent)

    async def restart_into_file(self):
        """The texts that b prints in another life, which appends to the file `events`."""
        with open(self.folder / "events", "ab") as file:
            await self.start(stdout=file)
        await self.send([b"last"])
        await until(lambda: b'"last"' in (self.folder / "events").read_bytes())
        return texts((self.folder / "events").read_bytes())


def events(data):
    return [json.loads(line) for line in bytes(data).split(b"\n")[:-1]]


def texts(data):
    return {event["text"].encode() for event in events(data) if "text" in event}


async def read_until(descriptor, data, condition):
    def read():
        while select.select([descriptor], [], [], 0)[0] and (piece := os.read(descriptor, 1 << 16)):
            data.extend(piece)
        return condition()

    await until(read)


async def ended(process):
    await until(lambda: process.poll() is not None)
    return process.returncode


def make_socket_pair():
    return tuple(end.detach() for end in socket.socketpair())


@pytest.mark.parametrize("make_channel", [os.pipe, make_socket_pair])
async def test_what_a_dead_reader_left_unread_or_read_last_comes_again(tmp_path, make_channel):
    async with Pair(tmp_path) as pair:
        (reading, writing), data = make_channel(), bytearray()
        node = await pair.start("--first-start", stdout=writing)
        os.close(writing)
        await pair.send([b"read last"])
        await read_until(reading, data, lambda: b"read last" in texts(data))
        await pair.send(numbered(50))
        await asyncio.sleep(0.5)
        os.close(reading)
        await pair.a.broadcast(b"written to nobody")
        assert await ended(node) == 1
        assert await pair.restart_into_file() >= {b"read last", *numbered(50)}


async def test_what_a_reader_has_read_before_a_clean_stop_does_not_come_again(tmp_path):
    async with Pair(tmp_path) as pair:
        node, data = await pair.start("--first-start", stdout=subprocess.PIPE), bytearray()
        await pair.send(numbered(50))
        await read_until(node.stdout.fileno(), data, lambda: len(texts(data)) == 50)
        node.terminate()
        assert await ended(node) == 0
        assert await pair.restart_into_file() == {b"last"}


async def test_a_stop_beside_a_slow_reader_tears_no_line_and_replays_only_what_was_printed(tmp_path):
    async with Pair(tmp_path) as pair:
        node = await pair.start("--first-start", stdout=subprocess.PIPE)
        await pair.send(sent := numbered(1000, size=200))
        node.terminate()
        assert await ended(node) == 0
        data = node.stdout.read()
        assert data.endswith(b"\n")
        await pair.restart_into_file()
        later = events((tmp_path / "events").read_bytes())
        new = {event["text"].encode() for event in later if event["event"] == "delivery"}
        assert new - {b"last"} == set(sent) - texts(data) != set()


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
        node.terminate()  # which saves the bookmark, as half a second would
        assert await ended(node) == failing
        (tmp_path / "failing").unlink(missing_ok=True)
        os.truncate(tmp_path / "events", int((tmp_path / "synced").read_text().split()[-1]))
        assert await pair.restart_into_file() >= set(numbered(20))


@pytest.mark.parametrize("torn", [b'{"event":"delivery","position":26,"text":"al', b'{"ev', b'   {"event"'])
async def test_half_an_event_at_the_end_of_a_file_spoils_no_line(tmp_path, torn):
    before = b'{"event":"delivery","text":"old"}\n' + torn
    (tmp_path / "events").write_bytes(before)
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


async def test_an_input_that_cannot_be_read_is_an_alarm(tmp_path):
    async with Pair(tmp_path) as pair:
        with open(os.devnull, "wb") as unreadable:
            node, data = await pair.start(stdin=unreadable, stdout=subprocess.PIPE), bytearray()
        await read_until(node.stdout.fileno(), data, lambda: b"standard input cannot be read" in data)


async def test_a_reader_that_stalls_holds_up_neither_input_nor_votes_nor_a_stop(tmp_path):
    async with Pair(tmp_path) as pair:
        streams = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        node = await pair.start("--first-start", **streams)
        await pair.send(numbered(40, size=100_000))
        (tmp_path / "epoch/b.keys").write_text("half a fi")
        node.send_signal(signal.SIGHUP)  # its alarm goes to the full pipe
        await asyncio.sleep(0.5)
        node.stdin.write(b"ALARM\n")
        node.stdin.flush()
        await until(lambda: b"ALARM" in pair.got)
        node.terminate()
        assert await ended(node) == 0


async def test_a_reload_during_the_start_does_not_end_the_node(tmp_path):
    async with Pair(tmp_path) as pair:
        node, data = pair.spawn(stdout=subprocess.PIPE), bytearray()
        await until(lambda: "/uvloop/" in open(f"/proc/{node.pid}/maps").read())  # noqa: SIM115
        node.send_signal(signal.SIGHUP)
        await read_until(node.stdout.fileno(), data, lambda: node.poll() or b'"b":"up"' in data)
        assert node.poll() is None


async def test_health_is_printed_when_only_the_unconfirmed_count_changes(tmp_path):
    async with Pair(tmp_path) as pair:
        pair.a.links.blocked.add("b")
        node, data = pair.spawn("--first-start", stdin=subprocess.PIPE, stdout=subprocess.PIPE), bytearray()

        def last_health():
            return [{}, *(event for event in events(data) if event["event"] == "health")][-1]

        await read_until(node.stdout.fileno(), data, last_health)
        node.stdin.write(b"one\ntwo\n")
        node.stdin.flush()
        await read_until(node.stdout.fileno(), data, lambda: last_health()["unconfirmed"] == 2)
        assert not any("confirmed" in warning for warning in last_health()["warnings"])


def answers(data):
    return [event["line"] for event in events(data) if "line" in event]


async def test_an_urgent_line_passes_a_full_window_of_ordinary_ones(tmp_path):
    async with Pair(tmp_path) as pair:
        pair.a.links.blocked.add("b")
        options = "--first-start", "--urgent", "ALARM"
        node, data = pair.spawn(*options, stdin=subprocess.PIPE, stdout=subprocess.PIPE), bytearray()
        lines = numbered(2100, "line")
        node.stdin.write(b"\n".join([*lines, b"ALARM", b"last\n"]))
        node.stdin.flush()
        await read_until(node.stdout.fileno(), data, lambda: b'"line":2101,' in data)
        assert answers(data) == list(range(1, 2102))
        pair.a.links.blocked.clear()
        await read_until(node.stdout.fileno(), data, lambda: len(pair.got) == 2102)
        assert [payload for payload in pair.got if payload != b"ALARM"] == [*lines, b"last"]
        assert pair.got.index(b"ALARM") < 2048
        assert sorted(pair.got, key=pair.versions.get) == [*lines, b"ALARM", b"last"]


async def test_a_stop_answers_every_line_before_an_urgent_one_that_was_sent(tmp_path):
    lines, replies = [*numbered(2100, "line"), bytes(1 << 20) + b" too long", b"ALARM", b"last"], []
    async with Pair(tmp_path) as pair:
        intake = Intake(pair.a, replies.append, lambda: asyncio.sleep(0), binary=False, urgent=b"ALARM")
        await intake.take(lines)  # and nothing submits the lines that wait
        with open(tmp_path / "events", "wb") as file:
            await pair.start("--first-start", stdout=file)
        await until(lambda: len(pair.got) == 2049 and not pair.a.health().unconfirmed)
        assert b"ALARM" in pair.got
        intake.close()
    await asyncio.sleep(0)
    assert [reply["line"] for reply in replies if "line" in reply] == list(range(1, 2103))
    alarm = [reply["event"] for reply in replies if reply.get("id") == replies[-1]["id"]]
    assert alarm == ["accepted", "confirmed"]


async def test_a_stop_writes_its_answers_for_as_long_as_the_reader_takes_some(tmp_path):
    (tmp_path / "input").write_bytes(b"\n".join([*numbered(30_000, "line"), b"ALARM\n"]))
    async with Pair(tmp_path) as pair:
        pair.a.links.blocked.add("b")
        with open(tmp_path / "input", "rb") as file:
            node = pair.spawn("--first-start", "--urgent", "ALARM", stdin=file, stdout=subprocess.PIPE)
        data = bytearray()
        while piece := await asyncio.to_thread(os.read, node.stdout.fileno(), 1 << 16):
            if b'"line":2049,' not in data and b'"line":2049,' in data + piece:
                node.terminate()
            data += piece
            await asyncio.sleep(0.1)
    assert answers(data) == list(range(1, 30_002))


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="a node can keep only so much of one pipe")
async def test_an_urgent_line_passes_any_amount_of_ordinary_ones(tmp_path):
    (tmp_path / "input").write_bytes((bytes(1 << 20) + b"\n") * 42 + b"ALARM\n")
    async with Pair(tmp_path) as pair:
        pair.a.links.blocked.add("b")
        with open(tmp_path / "input", "rb") as file:
            node = pair.spawn("--first-start", "--urgent", "ALARM", stdin=file, stdout=subprocess.PIPE)
        await read_until(node.stdout.fileno(), data := bytearray(), lambda: b'"line":8,' in data)
        async with asyncio.timeout(3):
            await read_until(node.stdout.fileno(), data, lambda: b'"line":43,' in data)
