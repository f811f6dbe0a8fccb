"""A group of controllers in one event loop, with real sockets and disks."""

import asyncio
import shutil
import socket
from collections import defaultdict

import pytest

from rbfoundry.controller.bundle import Proof
from rbfoundry.controller.wire import FIRST_LIFE, TAG_BYTES, Batch, StreamHead, encode
from rbfoundry.live import Bundle, Controller, Delivery, Limits, Member, Missed, make_group
from testbed.known import source

PATIENCE_SECONDS = 120
MODELS = pytest.mark.parametrize(
    ("protocol", "fault"),
    [("bracha", "byzantine:1"), ("ring", "crash:2"), ("majority-ack", "crash:1,uniform")],
)


def bundle_of(name, n, fault):
    return Bundle(source(name), n, (Proof(fault, "", 0, 0),))


def value(number, payload):
    return number.to_bytes(TAG_BYTES) + payload


async def until(condition):
    async with asyncio.timeout(PATIENCE_SECONDS):
        while not condition():
            await asyncio.sleep(0.01)


class Rig:
    """Members are called a, b, c... `events[name]` holds what its program got, over all its lives."""

    def __init__(self, folder, protocol="bracha", names="abcd", fault="byzantine:1", **limits):
        self.folder, self.fault, self.limits = folder, fault, Limits(**limits)
        self.sockets, self.nodes, self.readers = {}, {}, {}
        self.events, self.alarms = defaultdict(list), defaultdict(list)
        self.epoch = 0
        self.new_epoch(protocol, names)

    def new_epoch(self, protocol, names):
        for name in names:
            if name not in self.sockets:
                self.sockets[name] = socket.create_server(("127.0.0.1", 0))
        members = [Member(name, f"127.0.0.1:{self.sockets[name].getsockname()[1]}") for name in names]
        self.epoch += 1
        self.names, self.bundle = names, bundle_of(protocol, len(names), self.fault)
        self.group, keys = make_group("test", members, [self.fault], epoch=self.epoch)
        self.keys = dict(zip(names, keys, strict=True))

    def files(self, name):
        return self.bundle, self.group, self.keys[name]

    async def __aenter__(self):
        for name in self.names:
            await self.start(name, first_start=True)
        return self

    async def __aexit__(self, *_):
        for name in list(self.nodes):
            await self.stop(name)
        for listening in self.sockets.values():
            listening.close()

    async def start(self, name, *, first_start=False, resume=True, after=None, read=True):
        node = Controller(
            *self.files(name),
            self.folder / name,
            first_start=first_start,
            listening=self.sockets[name].dup(),
            limits=self.limits,
            on_alarm=self.alarms[name].append,
        )
        self.nodes[name] = await node.__aenter__()
        if resume and after is None:
            after = self.events[name][-1].position if self.events[name] else 0

        async def program():
            async for event in node.deliveries(after):
                self.events[name].append(event)

        self.readers[name] = asyncio.create_task(program() if read else asyncio.sleep(0))
        await asyncio.sleep(0)

    async def stop(self, name, *, crash=False):
        """A crash drops what the node has not committed."""
        node, reader = self.nodes.pop(name), self.readers.pop(name)
        if crash:
            node.on_failure(OSError("crashed"))
        await node.__aexit__()
        await asyncio.gather(reader, return_exceptions=crash)

    def copy_disk(self, name):
        shutil.copytree(self.folder / name, self.folder / f"{name}-old")

    def lose_disk(self, name):
        """Go back to the copy, or to nothing if there is none."""
        shutil.rmtree(self.folder / name)
        if (old := self.folder / f"{name}-old").exists():
            old.rename(self.folder / name)

    def runtime(self, name):
        return self.nodes[name]._runtime

    def payloads(self, name, origin=None, kind=Delivery):
        events = (event for event in self.events[name] if isinstance(event, kind))
        return [event.payload for event in events if origin in (None, event.origin)]

    def missed(self, name):
        return sum(event.count for event in self.events[name] if isinstance(event, Missed))

    async def send(self, name, payloads):
        return await asyncio.gather(*[await self.nodes[name].submit(payload) for payload in payloads])

    def is_quiet(self):
        for name, node in self.nodes.items():
            runtime = node._runtime
            links = [link for peer, link in runtime.links.by_peer.items() if self._talk(name, peer)]
            if runtime.busy or any(link.channel is None or link.outbox.backlog_bytes for link in links):
                return False
        return True

    def _talk(self, name, peer):
        runtime = self.runtime(name)
        other = runtime.config.names[peer]
        if other not in self.nodes or self.runtime(other).config.digest != runtime.config.digest:
            return False
        back = self.runtime(other).links.by_peer[runtime.config.me]
        return not (runtime.links.by_peer[peer].convicted or back.convicted)

    async def settle(self):
        await until(self.is_quiet)
        await asyncio.sleep(0)

    def stream(self, origin, nonce=b"", after=(), lives=None):
        lives = lives or (FIRST_LIFE,) * len(self.names)
        return encode(StreamHead(self.runtime(origin).config.digest, origin, nonce, lives, after, 0))

    def lie(self, liar, receivers, stream, seq, kinds, data):
        """Send messages of the named types, whatever the protocol says."""
        runtime = self.runtime(liar)
        types = runtime.config.protocol.types
        for receiver in receivers:
            items = [(seq, types.index(kind), data) for kind in kinds]
            runtime.send(runtime.config.names.index(receiver), Batch(stream, items))

    def deafen(self, liar):
        self.runtime(liar).engine.receive = lambda sender, batch: None


def numbered(count, prefix="alarm", size=0):
    return [f"{prefix} {number}".encode().ljust(size) for number in range(count)]
