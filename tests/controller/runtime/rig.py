"""A group of controllers in one event loop, with real sockets and disks."""

import asyncio
import itertools
import shutil
import socket
import tempfile
from collections import defaultdict
from contextlib import asynccontextmanager
from pathlib import Path

import pytest

from rbfoundry.controller.certificates.certificate import DEFAULT_SHARE
from rbfoundry.controller.config import Limits, Timing
from rbfoundry.controller.controller import Controller
from rbfoundry.controller.events import Delivery, Missed, Replayed
from rbfoundry.controller.node.feed import Marks
from rbfoundry.controller.node.listener import Listener
from rbfoundry.controller.node.stream import bound
from testbed.certificates import Operator, unproven
from testbed.known import source

PATIENCE_SECONDS = 120
UNHURRIED = Timing(heartbeat=1.0, lag=60)
QUICK = Timing(heartbeat=0.1, redial=0.1)
MODELS = pytest.mark.parametrize(
    ("protocol", "fault"),
    [("bracha", "byzantine:1"), ("ring", "crash:2"), ("majority-ack", "crash:1,uniform")],
)


async def until(condition):
    async with asyncio.timeout(PATIENCE_SECONDS):
        while not condition():
            await asyncio.sleep(0.01)


def numbered(count, prefix="alarm", size=0):
    return [f"{prefix} {number}".encode().ljust(size) for number in range(count)]


class Rig:
    """Members are called a, b, c... `events[name]` holds what its program got, over all its runs."""

    def __init__(
        self,
        folder,
        protocol="bracha",
        names="abcd",
        fault="byzantine:1",
        share=DEFAULT_SHARE,
        epoch=1,
        **limits,
    ):
        self.folder, self.fault, self.limits = folder, fault, Limits(**{"timing": QUICK} | limits)
        self.operator, self.sockets, self.nodes, self.readers = Operator(share=share), {}, {}, {}
        self.events, self.alarms = defaultdict(list), defaultdict(list)
        self.new_epoch(protocol, names, number=epoch)

    def listen(self, name):
        """Returns the member's address."""
        if name not in self.sockets:
            self.sockets[name] = socket.create_server(("127.0.0.1", 0))
        return f"127.0.0.1:{self.sockets[name].getsockname()[1]}"

    def new_epoch(self, protocol, names, **fields):
        addresses = {name: self.listen(name) for name in names}
        self.names, self.bundle = names, unproven(source(protocol), len(names), [self.fault])
        self.operator.certify(names, [self.fault], self.bundle, addresses=addresses, **fields)

    def files(self, name):
        return self.bundle, self.operator.group, self.operator.keys(name)

    def key(self, name):
        return self.operator.keys(name).public

    async def __aenter__(self):
        for name in self.names:
            await self.start(name, first_start=True)
        await self.settle()
        return self

    async def __aexit__(self, *_):
        for name in list(self.nodes):
            await self.stop(name)
        for listening in self.sockets.values():
            listening.close()

    async def start(self, name, *, first_start=False, resume=True, after=None, read=True, files=None):
        node = Controller(
            *files or self.files(name),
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

        if read:
            self.readers[name] = asyncio.create_task(program())
            await asyncio.sleep(0)

    async def stop(self, name, *, crash=False):
        """A crash drops what the node has not synced."""
        node = self.nodes.pop(name)
        if crash:
            node.fail(OSError("crashed"))
        await node.__aexit__()
        if name in self.readers:
            await asyncio.gather(self.readers.pop(name), return_exceptions=crash)

    def stop_reading(self, name):
        self.readers.pop(name).cancel()

    def copy_disk(self, name):
        shutil.copytree(self.folder / name, self.folder / f"{name}-old")

    def lose_disk(self, name):
        """Go back to the copy, or to nothing if there is none."""
        shutil.rmtree(self.folder / name)
        if (old := self.folder / f"{name}-old").exists():
            old.rename(self.folder / name)

    def payloads(self, name, origin=None, kind=Delivery):
        events = (event for event in self.events[name] if isinstance(event, kind))
        return [event.payload for event in events if origin in (None, event.origin)]

    def missed(self, name):
        return sum(event.count for event in self.events[name] if isinstance(event, Missed))

    async def send(self, name, payloads, **options):
        node = self.nodes[name]
        return await asyncio.gather(*[await node.submit(payload, **options) for payload in payloads])

    def _is_level(self):
        """Among those that are not cut off, all are up and confirmed, and have read the same last events."""
        names = [name for name, node in self.nodes.items() if not node.links.blocked]
        for name in names:
            if (reader := self.readers.get(name)) and reader.done():
                reader.result()
            health, log = self.nodes[name].health(), self.nodes[name].machine.log
            if log.durable < log.last:  # Under `uniform`, a batch is confirmed as it is first delivered.
                return False
            if health.unconfirmed or any(health.members.get(other) != "up" for other in names):
                return False
        logs = [self.log(name) for name in names]
        for name, log in zip(names, logs, strict=True):
            if name in self.readers and log and not self._has_read(name, log[-1]):
                return False
        ids = [{getattr(event, "id", None) for event in log} for log in logs]
        return all(each == ids[0] or None in each | ids[0] for each in ids)

    def log(self, name):
        reader = self.nodes[name].machine.open_reader(0)
        return list(itertools.chain.from_iterable(iter(reader.read, [])))

    def _has_read(self, name, last):
        """Each program has positions of its own, so they are compared by the event's number in the log."""
        positions = self.nodes[name].machine.readers.positions

        def number(event):
            return (run := positions.find(event.position)) and run.locate(event.position)[0]

        return any(number(event) == number(last) for event in reversed(self.events[name]))

    async def settle(self):
        await until(self._is_level)

    def cut(self, name):
        """Partition one node from the rest. Returns a function that heals it."""
        links = self.nodes[name].links
        links.blocked.update(self.names)
        for peer in self.names:
            links.drop(peer)
        return links.blocked.clear

    @asynccontextmanager
    async def traffic(self, name):
        """One node broadcasts while the block lasts. Yields the payloads, and a call that awaits more."""
        sent, ended = [], asyncio.Event()

        async def talk():
            while not ended.is_set():
                sent.append(b"%d" % len(sent))
                await self.nodes[name].broadcast(sent[-1])

        async def flow():
            target = len(sent) + 10
            await until(lambda: len(sent) > target or (talking.done() and talking.result()))

        talking = asyncio.create_task(talk())
        try:
            yield sent, flow
            ended.set()
            await talking
        finally:
            talking.cancel()


@asynccontextmanager
async def socket_of(node):
    with tempfile.TemporaryDirectory() as folder, bound(path := Path(folder) / "a") as listening:
        async with Listener(node, Marks()).serving(listening):
            yield path


BROADCASTS = Delivery, Replayed
