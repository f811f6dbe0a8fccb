"""A group of controllers in one event loop, with real sockets and disks."""

import asyncio
import shutil
import socket
from collections import defaultdict

import pytest

from rbfoundry.controller.bundle import Bundle, Proof
from rbfoundry.controller.config import Limits
from rbfoundry.controller.controller import Controller
from rbfoundry.controller.events import Delivery, Missed
from rbfoundry.controller.group import Member, make_group
from rbfoundry.controller.machine.signatures import sign
from rbfoundry.controller.machine.wire import ORDINARY, TAG, StreamName, Value, Votes, encode, read_value
from testbed.known import source

PATIENCE_SECONDS = 120
MODELS = pytest.mark.parametrize(
    ("protocol", "fault"),
    [("bracha", "byzantine:1"), ("ring", "crash:2"), ("majority-ack", "crash:1,uniform")],
)


def bundle_of(name, n, fault):
    return Bundle(source(name), n, (Proof(fault, "", 0, 0),))


def value(number, payload, after=()):
    return encode(Value(TAG.pack(number, b"liarlife", 0), number, payload, after=after))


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
        self.epoch, self.group, self._signing_keys = 0, None, {}
        self.new_epoch(protocol, names)

    def new_epoch(self, protocol, names):
        for name in names:
            if name not in self.sockets:
                self.sockets[name] = socket.create_server(("127.0.0.1", 0))
        members = [Member(name, f"127.0.0.1:{self.sockets[name].getsockname()[1]}") for name in names]
        self.epoch += 1
        self.names, self.bundle = names, bundle_of(protocol, len(names), self.fault)
        self.group, keys = make_group("test", members, [self.fault], after=self.group)
        self._signing_keys |= {(self.epoch, own.member): own.signing_key for own in keys}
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
            node.fail(OSError("crashed"))
        await node.__aexit__()
        await asyncio.gather(reader, return_exceptions=crash)

    def copy_disk(self, name):
        shutil.copytree(self.folder / name, self.folder / f"{name}-old")

    def lose_disk(self, name):
        """Go back to the copy, or to nothing if there is none."""
        shutil.rmtree(self.folder / name)
        if (old := self.folder / f"{name}-old").exists():
            old.rename(self.folder / name)

    def machine(self, name):
        return self.nodes[name].machine

    def payloads(self, name, origin=None, kind=Delivery):
        events = (event for event in self.events[name] if isinstance(event, kind))
        return [event.payload for event in events if origin in (None, event.origin)]

    def missed(self, name):
        return sum(event.count for event in self.events[name] if isinstance(event, Missed))

    async def send(self, name, payloads):
        return await asyncio.gather(*[await self.nodes[name].submit(payload) for payload in payloads])

    def is_quiet(self):
        """Nobody is busy, and every pair that can talk has read all that it has written."""
        for name, node in self.nodes.items():
            if node._flush_due or node.machine.busy:
                return False
            for other in self.nodes:
                if other != name and (epoch := self._shared_epoch(name, other)):
                    out, back = node.links.channels.get(other), self.nodes[other].links.channels.get(name)
                    if not (out and back and out._sealed == back._opened):
                        return False
                    if node.machine.peers[other].epoch < epoch:
                        return False
        return True

    def _shared_epoch(self, name, other):
        if other in self.nodes[name].links.blocked or name in self.nodes[other].links.blocked:
            return 0
        one, two = self.machine(name), self.machine(other)
        shared = (
            epoch
            for epoch in range(1, self.epoch + 1)
            if one.admits(other, epoch) and two.admits(name, epoch)
        )
        return max(shared, default=0)

    async def settle(self):
        await until(self.is_quiet)
        await asyncio.sleep(0)

    def cut(self, name):
        """Partition one node from the rest. Returns a function that heals it."""
        links = self.nodes[name].links
        links.blocked.update(self.names)
        for peer in self.names:
            links.drop(peer)
        return links.blocked.clear

    def stream(self, origin, generation=0):
        return StreamName(self.epoch, generation, ORDINARY, origin).id

    def instances(self, name):
        return [each for stream in self.machine(name).streams for each in stream.instances.values()]

    def say(self, liar, receivers, section):
        for receiver in receivers:
            self.machine(liar).say(receiver, section)
        self.nodes[liar].wake()

    def lie(self, liar, receivers, stream, slot, kinds, data):
        """Send messages of the named types, whatever the protocol says. It signs values of its own."""
        if (name := StreamName.read(stream)).origin == liar:
            data = sign(self._signing_keys[name.epoch, liar], stream, slot, read_value(data))
        types = self.machine(liar).epochs.newest.config.protocol.types
        self.say(liar, receivers, Votes(stream, [(slot, types.index(kind), data, b"") for kind in kinds]))

    def deafen(self, liar):
        """It takes no part in any instance, and fetches nothing."""
        machine = self.machine(liar)
        machine.voting.on_votes = machine.catch_up.on_report = lambda peer, section: None


def numbered(count, prefix="alarm", size=0):
    return [f"{prefix} {number}".encode().ljust(size) for number in range(count)]
