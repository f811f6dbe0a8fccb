"""The processes of one live run, wherever they are: start them, give orders, and tell when they are done."""

import asyncio
import secrets
from collections.abc import Awaitable, Iterable, Sequence
from contextlib import suppress
from functools import partial
from typing import Literal, TypeVar

import msgspec

from rbfoundry.controller.group import Member, make_group, split_address
from rbfoundry.controller.streams.batches import Line, make_batch, sign_stream, stream_id
from rbfoundry.controller.streams.wire import Stream
from rbfoundry.core.adversary import Placement
from rbfoundry.core.network import Link
from rbfoundry.core.protocol import mask, ranks
from rbfoundry.live import orders
from rbfoundry.live.host import Host
from rbfoundry.live.orders import STEERED, Disk, Reply, Setup, Status, encode
from rbfoundry.live.subject import Subject

# Each passes most of the runtime's timeouts, and the last ones together pass the longest.
_TICK_SECONDS = (3.0,) * 12 + (100.0,) * 4
_RETRY_SECONDS = 0.2
_CLEAN_UP_SECONDS = 20

Result = TypeVar("Result")

_decode_status = msgspec.msgpack.Decoder(Status).decode
_decode_reply = msgspec.msgpack.Decoder(Reply).decode


class NodeLost(Exception):
    """A node or its host did not do what it was told, so the run cannot be judged."""


class Spoiled(NodeLost):
    """A faulty node was lost when the run had not ordered that. Its part is unplayed, so the run restarts."""

    def __init__(self, node: int, why: object) -> None:
        super().__init__(f"node {node} was lost before it had played its part ({why})")


class NodeFailed(Exception):
    """A node stopped on an error, such as a full disk. Even in a faulty node, that is not injected."""


async def together(jobs: Iterable[Awaitable[Result]]) -> list[Result]:
    """Like gather, but leaves nothing running behind a failure."""
    tasks = [asyncio.ensure_future(job) for job in jobs]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


class Stage:
    """A node may end only when it is told to. Any other loss ends this try at the run."""

    def __init__(self, subject: Subject, seed: int, hosts: Sequence[Host], seconds: float) -> None:
        self.subject = subject
        self.nodes = range(len(subject.names))
        self._links = subject.links()
        self.uniform = False
        self.liars: list[int] = []
        self.crashers: list[int] = []
        self.cut: list[tuple[int, int]] = []  # the pairs whose connections are down for good
        self.lost_machine = False
        self.alive: set[int] = set()
        self.reconnections: dict[int, int] = {}
        self.statuses: dict[int, Status] = {}
        self._lying: set[int] = set()
        self._with_disks: Sequence[int] = ()
        self._seed, self._hosts = seed, hosts
        self._run, self._lease = secrets.token_hex(8), seconds + 2 * _CLEAN_UP_SECONDS

    @property
    def correct(self) -> list[int]:
        return [node for node in self.nodes if node not in self.liars + self.crashers]

    def join(self, one: int, other: int) -> None:
        """Before `open`, let two nodes connect even if they have no link."""
        self._links[one][other] = self._links[other][one] = self._links[one][other] or Link(0, 0)

    async def open(self, placement: Placement, with_disks: Sequence[int], *, steered: bool = False) -> None:
        subject, self.uniform, self._with_disks = self.subject, placement.uniform, with_disks
        self.liars, self.crashers = list(ranks(placement.liars)), list(ranks(placement.crashers))
        self.neighbours = [
            mask(peer for peer, link in enumerate(links) if link and peer != node)
            for node, links in enumerate(self._links)
        ]
        reserve = (self._insist(orders.Reserve(self._run, node, self._lease)) for node in self.nodes)
        members = [
            Member(subject.names[node], address.decode())
            for node, address in enumerate(await together(reserve))
        ]
        self._certify = partial(make_group, "live", members, subject.certified, bundle=subject.bundle)
        self.group, self.keys = self._certify()
        group, bundle = self.group.certificate.group, subject.bundle.digest
        self._streams = tuple(
            sign_stream(own, group, Stream(own.public, 1, 1, b"", bundle, ())) for own in self.keys
        )
        first = stream_id(group, self._streams[0])
        self._values = tuple(
            make_batch(self.keys[0], first, False, 0, [Line(payload, 1)]) for payload in STEERED if steered
        )
        slowest_first = sorted(self.nodes, key=lambda node: node not in with_disks)
        await together(self.start(node) for node in slowest_first)

    def cut_off_from(self, node: int) -> list[int]:
        return [other for pair in self.cut if node in pair for other in pair if other != node]

    async def cut_links(self, pairs: Iterable[tuple[int, int]]) -> None:
        """Both ends reset each connection, and neither dials or accepts it again."""
        self.cut += pairs
        ends = sorted({node for pair in self.cut for node in pair})
        for node in ends:
            self.neighbours[node] &= ~mask(self.cut_off_from(node))
        await together(self.tell(node, orders.Cut(self.cut_off_from(node))) for node in ends)
        await self.settle()

    def change_epoch(self) -> None:
        """One node must be given the new certificate. Those that start again have it."""
        self.group, _ = self._certify(after=self.group)

    async def start(self, node: int, disk: Disk | None = None) -> None:
        """With a `disk` it is a restart, and a liar comes back honest."""
        liar, keeps_disk = node in self.liars and disk is None, node in self._with_disks
        member = self.subject.bundle, self.group, self.keys[node], self._seed, liar
        links = tuple(self._links[node]), self.subject.speed
        setup = Setup(*member, self._streams, self._values, keeps_disk, disk, *links)
        _, port = split_address(self.group.members[node].address)
        request = orders.Start(self._run, node, port, encode(setup), self._lease)
        self.alive.add(node)
        (self._lying.add if liar else self._lying.discard)(node)
        self.statuses.pop(node, None)
        await self._about(request, insist=disk is not None)

    async def tell(self, node: int, *given: orders.Order) -> None:
        """An order to die gets no answer. Only the node's log shows whether it was obeyed."""
        request = orders.Tell(self._run, node, encode(given))
        if orders.Do("Die") in given:
            with suppress(NodeLost):
                await self._call(request)
            self.alive.discard(node)
        else:
            self.statuses[node] = _decode_status(await self._about(request))

    async def signal(self, node: int, action: Literal["pause", "resume", "kill"]) -> None:
        await self._about(orders.Signal(self._run, node, action))
        if action == "kill":
            self.alive.discard(node)

    async def settle(self) -> None:
        """Return when every frame between living nodes has been taken, and no node will send another.

        A node at rest acts only on a frame or an order. So it is enough that both ends of each connection
        gave the same counts, even at different moments, and only those that disagree are asked again.
        """
        while True:
            reconnections = {
                node: self.statuses[node].reconnections for node in self.alive & self.statuses.keys()
            }
            if reconnections.keys() != self.alive or reconnections != self.reconnections:
                self.reconnections = reconnections  # two counts may be of different connections: ask all anew
                expected = dict.fromkeys(self.alive, [0] * len(self.nodes))
            else:
                expected = {node: self._sent_to(node) for node in self._unsettled()}
            if not expected:
                return
            await together(
                self.tell(node, orders.Await(mask(self.alive) & self.neighbours[node], frames))
                for node, frames in expected.items()
            )

    def _sent_to(self, node: int) -> list[int]:
        return [self.statuses[peer].sent[node] if peer in self.alive else 0 for peer in self.nodes]

    def _unsettled(self) -> set[int]:
        statuses, alive = self.statuses, mask(self.alive)
        unsettled = set()
        for node in self.alive:
            status = statuses[node]
            if wrong := status.connected ^ alive & self.neighbours[node]:
                unsettled |= {node, *ranks(wrong & alive)}
            for peer in self.alive:
                if (ahead := statuses[peer].sent[node] - status.received[peer]) != 0:
                    unsettled.add(node if ahead > 0 else peer)
        return unsettled

    async def run_timers(self, *, to_the_end: bool) -> list[int]:
        """Move the clocks of a settled group. Returns the honest nodes that are still midway in something.

        It stops as soon as there are none, unless it goes on `to_the_end`. Then every clock passes every
        timeout, since a node that looks idle may have one running too.
        """
        for number, seconds in enumerate(_TICK_SECONDS):
            if not (to_the_end or self._midway()):
                break
            chosen = self.alive if to_the_end or number >= 2 else self._midway()
            await together(self.tell(node, orders.Tick(seconds)) for node in [*chosen])
            await self.settle()
        return self._midway()

    def _midway(self) -> list[int]:
        return [node for node in sorted(self.alive - self._lying) if self.statuses[node].midway]

    async def logs(self) -> list[bytes]:
        """A power loss cuts a log short, so it is known to be whole only if its node answers afterwards.

        The logs are of one moment only if no node has stirred since the group settled. A reset may stir it.
        """

        async def read(node: int) -> bytes:
            log = await self._about(orders.ReadLog(self._run, node, "log"), insist=True)
            if node in self.alive:
                await self.tell(node)
            return log

        while True:
            settled = dict(self.statuses)
            logs = await together(map(read, self.nodes))
            if self.statuses == settled:
                return logs
            await self.settle()

    async def close(self, *, at_rest: bool) -> dict[tuple[int, str], bytes]:
        """End every node. Returns the files that could be fetched, by node and name."""
        files = {}

        async def finish(node: int) -> None:
            with suppress(NodeLost, TimeoutError):
                async with asyncio.timeout(_CLEAN_UP_SECONDS):
                    with suppress(NodeLost):
                        for name in ("errors", "log"):
                            files[node, name] = await self._call(orders.ReadLog(self._run, node, name))
                    await self._call(orders.Finish(self._run, node, at_rest))

        await together(finish(node) for node in self.nodes)
        return files

    async def _call(self, request: orders.Request) -> bytes:
        try:
            answer = await self._hosts[request.node % len(self._hosts)].call(encode(request))
        except OSError as error:
            self.lost_machine = True
            raise _Unreachable(f"the host of node {request.node} cannot be reached: {error}") from None
        reply = _decode_reply(answer)
        if reply.failed:
            raise NodeFailed(f"node {request.node} stopped on an error: {reply.error}")
        if reply.error:
            raise NodeLost(f"node {request.node}: {reply.error}")
        return reply.data

    async def _about(self, request: orders.Request, *, insist: bool = False) -> bytes:
        try:
            return await (self._insist if insist else self._call)(request)
        except NodeLost as error:
            if request.node not in self.liars + self.crashers:
                raise
            raise Spoiled(request.node, error) from None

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
