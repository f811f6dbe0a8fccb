"""The processes of one live run, wherever they are: start them, give orders, and tell when they are done."""

import asyncio
import secrets
from collections.abc import Awaitable, Iterable, Sequence
from contextlib import suppress
from typing import Literal, TypeVar

import msgspec

from rbfoundry.controller.group import Member, make_group
from rbfoundry.controller.wire import encode
from rbfoundry.core.model import Model
from rbfoundry.core.protocol import mask
from rbfoundry.live import orders
from rbfoundry.live.host import Host
from rbfoundry.live.orders import Disk, Reply, Setup, Status

_POLL_SECONDS = 0.015
_RETRY_SECONDS = 0.2
_CLEAN_UP_SECONDS = 20

Result = TypeVar("Result")


class NodeLost(Exception):
    """A node or its host did not do what it was told, so the run cannot be judged."""


def name_of(node: int) -> str:
    return f"n{node}"


async def together(jobs: Iterable[Awaitable[Result]]) -> list[Result]:
    """Like gather, but leaves nothing running behind a failure."""
    tasks = [asyncio.ensure_future(job) for job in jobs]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


class Stage:
    """A faulty node may vanish at any time. Any other that does ends the run."""

    def __init__(self, source: str, model: Model, seed: int, hosts: Sequence[Host], seconds: float) -> None:
        self.model = model
        self.nodes = range(model.n)
        self.liars: list[int] = []
        self.crashers: list[int] = []
        self.lost_machine = False
        self.alive: set[int] = set()
        self.statuses: dict[int, Status] = {}
        self._source, self._seed, self._hosts = source, seed, hosts
        self._run, self._lease = secrets.token_hex(8), seconds + 2 * _CLEAN_UP_SECONDS

    async def open(self, liars: Sequence[int], crashers: Sequence[int], *, steered: bool = False) -> None:
        self.liars, self.crashers = list(liars), list(crashers)
        reserve = (self._insist(orders.Reserve(self._run, node, self._lease)) for node in self.nodes)
        members = [
            Member(name_of(node), address.decode()) for node, address in enumerate(await together(reserve))
        ]
        self.group, self.keys = make_group("live", members, [self.model.fault])
        await together(self.start(node, steered=steered) for node in self.nodes)

    async def start(self, node: int, disk: Disk | None = None, *, steered: bool = False) -> None:
        """With a `disk` it is a restart, and a liar comes back honest."""
        liar = node in self.liars and disk is None
        setup = Setup(self._source, self.group, self.keys[node], self._seed, liar, steered)
        setup.first_start, setup.disk, setup.sync_log = disk is None, disk or "current", len(self._hosts) > 1
        request = orders.Start(self._run, node, setup, self._lease)
        self.alive.add(node)
        await (self._about(request) if disk is None else self._insist(request))

    async def tell(self, node: int, order: orders.Order) -> Status | None:
        """The node's status, or None if it is faulty and has died."""
        data = await self._about(orders.Tell(self._run, node, order))
        if data is None:
            return None
        self.statuses[node] = msgspec.msgpack.decode(data, type=Status)
        return self.statuses[node]

    async def signal(self, node: int, action: Literal["pause", "resume", "kill"]) -> None:
        await self._about(orders.Signal(self._run, node, action))
        if action == "kill":
            self.alive.discard(node)

    async def copy_disk(self, node: int) -> None:
        await self._about(orders.CopyDisk(self._run, node))

    async def settle(self) -> None:
        """Return when nothing more can happen: in two polls running, every node is idle, every frame between
        living nodes is acknowledged, every connection to a dead one has ended, and no counter has moved."""
        before = None
        while True:
            await together(self.tell(node, orders.Look()) for node in sorted(self.alive))
            alive = mask(self.alive)
            statuses = {node: self.statuses[node] for node in self.alive}
            still = all(
                not status.busy
                and status.connected | 1 << node == alive
                and not status.unacknowledged & alive
                for node, status in statuses.items()
            )
            counters = {node: status.frames for node, status in statuses.items()} if still else None
            if still and counters == before:
                return
            before = counters
            if not still:
                await asyncio.sleep(_POLL_SECONDS)

    async def logs(self) -> list[bytes]:
        async def read(node: int) -> bytes:
            try:
                return await self._insist(orders.ReadLog(self._run, node, "log"))
            except NodeLost:
                if node in self.alive:
                    raise
                return b""  # its machine went down before it had begun one

        return await together(map(read, self.nodes))

    async def close(self) -> dict[tuple[int, str], bytes]:
        """End every node. Returns the files that could be fetched, by node and name."""
        files = {}

        async def finish(node: int) -> None:
            with suppress(NodeLost, TimeoutError):
                async with asyncio.timeout(_CLEAN_UP_SECONDS):
                    with suppress(NodeLost):
                        for name in ("errors", "log"):
                            files[node, name] = await self._call(orders.ReadLog(self._run, node, name))
                    await self._call(orders.Finish(self._run, node))

        await together(finish(node) for node in self.nodes)
        return files

    async def _call(self, request: orders.Request) -> bytes:
        try:
            answer = await self._hosts[request.node % len(self._hosts)].call(encode(request))
        except OSError as error:
            self.lost_machine = True
            raise _Unreachable(f"the host of node {request.node} cannot be reached: {error}") from None
        reply = msgspec.msgpack.decode(answer, type=Reply)
        if reply.error:
            raise NodeLost(f"node {request.node}: {reply.error}")
        return reply.data

    async def _about(self, request: orders.Request) -> bytes | None:
        if request.node not in self.alive:
            return None
        try:
            return await self._call(request)
        except NodeLost:
            if request.node not in self.liars + self.crashers:
                raise
            self.alive.discard(request.node)
            return None

    async def _insist(self, request: orders.Request) -> bytes:
        """Wait for a faulty node's machine to come back, if need be."""
        while True:
            try:
                return await self._call(request)
            except _Unreachable:
                if request.node not in self.liars + self.crashers:
                    raise
                await asyncio.sleep(_RETRY_SECONDS)


class _Unreachable(NodeLost):
    pass
