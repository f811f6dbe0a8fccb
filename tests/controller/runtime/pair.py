"""A group of two, in which member a is a controller in this process and b is a `node` command."""

import asyncio
import json
import os
import select
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

from rbfoundry.controller.bundle import save_bundle
from rbfoundry.controller.certificates.files import write_json
from rbfoundry.controller.config import Limits
from rbfoundry.controller.controller import Controller
from rbfoundry.controller.keys import public_key
from rbfoundry.controller.node.client import NodeClient
from rbfoundry.controller.node.messages import prefixed
from testbed.certificates import Operator, unproven
from testbed.known import source
from tests.controller.runtime.rig import PATIENCE_SECONDS, QUICK, until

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
    """`got` is what a has delivered. `socket` has a short path, as a Unix socket must."""

    def __init__(self, folder, **fields):
        self.folder, self.processes, self.got, self.events = folder, [], [], {}
        self.listening, self.operator = socket.create_server(("127.0.0.1", 0)), Operator(**fields)
        self._short = tempfile.TemporaryDirectory()
        self.socket = Path(self._short.name) / "b"
        self.client = NodeClient(self.socket, timeout=PATIENCE_SECONDS)
        self.new_epoch("ba")

    def new_epoch(self, names):
        operator, self.bundle = self.operator, unproven(source("eager"), len(names), ["crash:0"])
        addresses = {"b": "127.0.0.1:0", "a": f"127.0.0.1:{self.listening.getsockname()[1]}"}
        operator.certify(
            names, ["crash:0"], self.bundle, addresses=addresses, foundry=public_key(operator.key)
        )
        for name in "bundle", "group.json", "b.keys":
            (self.folder / name).unlink(missing_ok=True)
        save_bundle(self.folder / "bundle", self.bundle, operator.key)
        write_json(self.folder / "group.json", operator.group)
        write_json(self.folder / "b.keys", operator.keys("b"), secret=True)

    def files(self):
        return self.bundle, self.operator.group, self.operator.keys("a")

    async def __aenter__(self):
        options = {"first_start": True, "listening": self.listening, "limits": Limits(timing=QUICK)}
        self.a = await Controller(*self.files(), self.folder / "a", **options).__aenter__()
        self.reader = asyncio.create_task(self._read())
        return self

    async def _read(self):
        async for event in self.a.deliveries(0):
            self.got.append(event.payload)
            self.events[event.payload] = event

    async def __aexit__(self, *_):
        for process in self.processes:
            process.kill()
            process.wait()
        await self.a.__aexit__()
        await self.reader
        self._short.cleanup()

    def spawn(self, *options, stdin=subprocess.DEVNULL, one_writer=True, **streams):
        options += ("--one-writer",) * (one_writer and stdin != subprocess.DEVNULL)
        files = ["bundle", "group.json", "--keys", "b.keys", "--data", "b"]
        command = [sys.executable, "-c", WATCHED, "node", *files, *options]
        self.processes.append(subprocess.Popen(command, cwd=self.folder, stdin=stdin, **streams))
        return self.processes[-1]

    async def start(self, *options, **streams):
        await until(lambda: self.a.health().members["b"] == "unreachable")
        process = self.spawn(*options, **streams)
        await until(lambda: self.a.health().members["b"] == "up" or process.poll() is not None)
        return process

    async def serve(self, *options, **streams):
        return await self.start("--socket", self.socket, "--no-pipes", *options, **streams)

    def cut(self):
        """Returns a function that heals it."""
        self.a.links.blocked.add("b")
        self.a.links.drop("b")
        return self.a.links.blocked.clear

    async def send(self, payloads, **options):
        """Returns once b has them on disk."""
        for sent in await asyncio.gather(*[await self.a.submit(payload, **options) for payload in payloads]):
            await self.a.confirmed(sent)

    async def restart_into_file(self):
        """The texts that b prints in another run, which appends to the file `events`."""
        with open(self.folder / "events", "ab") as file:
            await self.start(stdout=file)
        await self.send([b"last"])
        await until(lambda: b'"last"' in (self.folder / "events").read_bytes())
        return texts((self.folder / "events").read_bytes())


def events(data):
    return [json.loads(line) for line in bytes(data).split(b"\n")[:-1]]


def texts(data):
    return {event["text"].encode() for event in events(data) if "text" in event}


def answers(data):
    return [event["line"] for event in events(data) if "line" in event]


def verdicts(data):
    return [event["event"] for event in events(data) if "line" in event]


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


def connect(pair, *requests):
    connection = socket.socket(socket.AF_UNIX)
    connection.settimeout(PATIENCE_SECONDS)
    connection.connect(str(pair.socket))
    connection.sendall(b"".join(prefixed(json.dumps(request).encode()) for request in requests))
    return connection
