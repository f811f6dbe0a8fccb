"""A worker's endpoint for sharded checks. It can hold one shard, and direct any number of checks.

It only carries messages and time to the machines in `rbfoundry.shard`, in slices of a few
milliseconds on the event loop that it was started on. While it has nothing to do it costs nothing.
"""

from __future__ import annotations

import asyncio
import logging
import secrets
import socket
import time
from collections.abc import Awaitable, Callable, Sequence

from rbfoundry.check import check
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.model import Model
from rbfoundry.core.protocol import Protocol
from rbfoundry.core.verdict import Outcome, Reason, Verdict
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Address, listen
from rbfoundry.net.transport import Channel, Peer, Refused, Server
from rbfoundry.shard.director import Director
from rbfoundry.shard.host import Host
from rbfoundry.shard.job import job_for, open_space, split_for, verdict_of
from rbfoundry.shard.messages import Job, Message, Outgoing, Timing, ToDirector
from rbfoundry.shard.progress import Progress
from rbfoundry.shard.shard import Shard
from rbfoundry.worker.placement import LiveCall, NodeHost

DEFAULT_MAX_BYTES = 2 << 30
FIRST_LOOK_STATES = 200_000
TICK_SECONDS = 0.004
PROGRESS_SECONDS = 0.5
KEEP_CONNECTIONS_SECONDS = 10.0

_log = logging.getLogger(__name__)


class ShardHost:
    """`max_bytes` bounds the shard."""

    def __init__(
        self,
        credentials: Credentials,
        *,
        max_bytes: int = DEFAULT_MAX_BYTES,
        timing: Timing | None = None,
    ) -> None:
        self.address = ""
        self.nodes: NodeHost | None = None  # live runs reach a worker at the same port
        self._credentials = credentials
        self._max_bytes = max_bytes
        self._timing = timing or Timing()
        self._machine = Host(self._open_shard, self._timing)
        self._directors: dict[str, Director] = {}
        self._server = Server(credentials, Message | LiveCall, self._dispatch)
        self._channels: dict[str, Channel] = {}
        self._stirred = asyncio.Event()
        self._pumping: asyncio.Task[None] | None = None

    @property
    def busy(self) -> bool:
        """Whether it holds a shard. Other work on this core then slows the whole check."""
        return self._machine.shard is not None

    async def start(self, host: str = "127.0.0.1", port: int = 0, advertise: str | None = None) -> str:
        """Listen, and return the address at which other workers reach this one."""
        return await self.serve(listen(Address(host, port)), advertise or host)

    async def serve(self, listener: socket.socket, advertise: str) -> str:
        self.address = str(Address(advertise, Address.of(listener).port))
        await self._server.start(listener)
        self._pumping = asyncio.create_task(self._pump())
        return self.address

    def close(self) -> None:
        if self._pumping:
            self._pumping.cancel()
        self._machine.shard = None
        self._server.close()
        self._hang_up()

    async def check(
        self,
        workers: Sequence[str] | Callable[[], Sequence[str]],
        protocol: Protocol,
        model: Model,
        *,
        reduce: Reduction = Reduction.FULL,
        max_states: int | None = None,
        seconds: float | None = None,
        progress: Callable[[Progress], None] | None = None,
    ) -> Verdict:
        """Direct a check on the hosts at `workers`, or take over the one that they are already running.

        `workers` may be a function, which is asked again as the check runs. If this call is cancelled,
        the shards wait for another director for `Timing.abandon` seconds.
        """
        # Depth first, nearly every violation comes at once. In the shards' order it may lie millions away.
        most = FIRST_LOOK_STATES if max_states is None else min(max_states, FIRST_LOOK_STATES)
        look = await asyncio.to_thread(check, protocol, model, reduce=reduce, max_states=most, seconds=1)
        if look.outcome is Outcome.FAILED:
            return look
        job = await asyncio.to_thread(job_for, protocol, model, reduce)
        current = workers if callable(workers) else lambda: workers
        identity = time.time_ns()
        split = await asyncio.to_thread(split_for, job, len(current()))
        director = Director(job, self.address, identity, current(), self._timing, max_states, split)
        if earlier := self._directors.get(job.name):
            earlier.stop(Reason.CANCELLED, "another director has taken this check over")
        self._directors[job.name] = director
        started = shown = time.monotonic()
        latest = Progress()
        try:
            while director.ending is None:
                now = time.monotonic()
                self._send(director.tick(now))
                if seconds is not None and now - started > seconds:
                    director.stop(Reason.TIME_LIMIT, f"stopped at the limit of {seconds:g} s")
                if now - shown >= PROGRESS_SECONDS:
                    director.workers = current()
                    latest, shown = director.progress().after(latest, now - started), now
                    if progress:
                        progress(latest)
                await asyncio.sleep(TICK_SECONDS)
        finally:
            if self._directors.get(job.name) is director:
                del self._directors[job.name]
            self._stirred.set()
        self._send(director.dismiss())
        latest = director.progress().after(latest, time.monotonic() - started)
        if progress:
            progress(latest)
        return await asyncio.to_thread(verdict_of, job, director.ending, latest.states)

    def _open_shard(self, job: Job) -> Shard:
        return Shard.within(self._max_bytes, job.name, secrets.randbits(63), open_space(job), self._timing)

    def _dispatch(self, message: Message | LiveCall, peer: Peer) -> Awaitable[bytes] | None:
        if not isinstance(message, LiveCall):
            self._receive(message, peer)
            return None
        if self.nodes is None:
            raise Refused("this process runs no nodes")
        return self.nodes.answer(message, peer)

    def _receive(self, message: Message, peer: Peer) -> None:
        if peer.role is not Role.WORKER:
            raise Refused(f"a {peer.role} takes no part in sharded checks: expected a worker")
        if isinstance(message, ToDirector):
            if director := self._directors.get(message.check):
                director.receive(message)
        else:
            self._run(lambda now: self._machine.receive(message, now))
            self._stirred.set()

    async def _pump(self) -> None:
        """Work in slices. The loop reads its sockets between them, so input goes before expansion."""
        while True:
            while self.busy:
                self._run(self._machine.turn)
                await asyncio.sleep(0 if self._machine.can_work(time.monotonic()) else TICK_SECONDS / 4)
            self._stirred.clear()
            try:
                async with asyncio.timeout(KEEP_CONNECTIONS_SECONDS if self._channels else None):
                    await self._stirred.wait()
            except TimeoutError:
                if not self._directors:
                    self._hang_up()

    def _run(self, step: Callable[[float], Outgoing]) -> None:
        try:
            self._send(step(time.monotonic()))
        except Exception:
            _log.exception("dropping a shard that failed; its ranges will be generated again")
            self._machine.shard = None

    def _send(self, outgoing: Outgoing) -> None:
        for address, message in outgoing:
            if address not in self._channels:
                self._channels[address] = Channel(Address.parse(address), self._credentials, Role.WORKER)
            self._channels[address].send(message)

    def _hang_up(self) -> None:
        for channel in self._channels.values():
            channel.close()
        self._channels.clear()
