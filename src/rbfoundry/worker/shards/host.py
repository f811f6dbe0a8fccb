"""A worker's endpoint for sharded checks. It can hold one shard, and direct any number of checks.

It only carries messages and time to the machines in `rbfoundry.shard`, in slices of a few
milliseconds on the event loop that it was started on. While it has nothing to do it costs nothing.
"""

from __future__ import annotations

import asyncio
import itertools
import json
import logging
import math
import secrets
import socket
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from rbfoundry.check import check
from rbfoundry.check.conclude import Ending, Stopped, conclude
from rbfoundry.check.space import Space
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.adversary import Faults
from rbfoundry.core.deadline import Deadline, TimeUpError
from rbfoundry.core.errors import InputError
from rbfoundry.core.protocol import Protocol
from rbfoundry.core.verdict import Outcome, Reason, Verdict
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Address, listen
from rbfoundry.net.transport import Channel, Peer, Refused, Server
from rbfoundry.shard.checkpoints import Checkpoints
from rbfoundry.shard.director import Director
from rbfoundry.shard.host import Host, NotReadyError
from rbfoundry.shard.job import draft_job, open_space
from rbfoundry.shard.messages import Found, Invite, Job, Message, Outgoing, Seek, Timing, ToDirector
from rbfoundry.shard.progress import Progress
from rbfoundry.shard.shard import Shard
from rbfoundry.shard.start import Start, prepare
from rbfoundry.system.tasks import beside as alongside
from rbfoundry.worker.placement import LiveCall, NodeHost
from rbfoundry.worker.shards.disk import KEEP_SECONDS, Folder

DEFAULT_MAX_BYTES = 2 << 30
DISK_PER_MEMORY = 2
"""A worker has the checkpoints of its own ranges, and about as many backups."""
TICK_SECONDS = 0.004
PROGRESS_SECONDS = 0.5
KEEP_CONNECTIONS_SECONDS = 10.0
LONG_SLICE_SECONDS, REST_SECONDS = 0.1, 0.01
"""One state can outlast a slice. The loop then gets time for whole exchanges, such as a worker's poll."""
SAME_POINT = 0.1
"""Two tries whose states differ by less than this share have filled a shard at the same point."""
TRIES = 256
"""So many tries of one appointment are told apart."""

Apart = Callable[[str, Callable[[], Any], Any], Awaitable[Any]]
"""Computes off the loop. It takes a name for the work, the work, and the type of its result."""

_LIMITS = Reason.STATE_LIMIT, Reason.MEMORY_LIMIT, Reason.TIME_LIMIT
_log = logging.getLogger(__name__)


async def on_thread(name: str, compute: Callable[[], Any], kind: Any) -> Any:
    return await asyncio.to_thread(compute)


@dataclass(slots=True)
class _Alone:
    """The check in one process. Its order of states is another, so it may fail where shards stop short."""

    protocol: Protocol
    model: Faults
    reduce: Reduction
    max_states: int | None
    max_bytes: int
    deadline: Deadline
    is_wanted: bool = True

    def failure(self) -> str:
        """Its verdict if that is one, or else nothing."""
        if self.deadline.left < 0:
            return ""
        verdict = check(
            self.protocol,
            self.model,
            reduce=self.reduce,
            max_states=self.max_states,
            seconds=self.deadline.left,
            max_bytes=self.max_bytes,
            progress=self._go_on,
        )
        return _as_text(verdict) if verdict.outcome is Outcome.FAILED else ""

    def _go_on(self, *_: int) -> None:
        """A thread cannot be cancelled."""
        if not self.is_wanted:
            raise TimeUpError


def _has_failed(alone: asyncio.Future[str] | None) -> bool:
    return alone is not None and alone.done() and bool(alone.result())


async def _until_repeated(
    direct: Callable[[bool], Awaitable[tuple[Ending, Progress]]],
    even: bool,
    had_all: Callable[[Progress], Awaitable[bool]] | None,
) -> tuple[Ending, int]:
    filled: list[int] = []
    while True:
        ending, last = await direct(even or bool(filled))
        is_full = isinstance(ending, Stopped) and ending.reason is Reason.MEMORY_LIMIT
        repeats = any(math.isclose(last.states, states, rel_tol=SAME_POINT) for states in filled)
        if not is_full or repeats or (had_all and not await had_all(last)):
            return ending, last.states
        filled.append(last.states)


def _as_text(verdict: Verdict) -> str:
    return json.dumps(verdict.to_json())


def _from_text(text: str) -> Verdict:
    return Verdict.from_json(json.loads(text))


class ShardHost:
    """`max_bytes` bounds the shard. Without a `folder` it saves no checkpoints."""

    def __init__(
        self,
        credentials: Credentials,
        *,
        max_bytes: int = DEFAULT_MAX_BYTES,
        timing: Timing | None = None,
        folder: Path | None = None,
    ) -> None:
        self.address = ""
        self.nodes: NodeHost | None = None  # live runs reach a worker at the same port
        self._credentials = credentials
        self._max_bytes = max_bytes
        self._timing = timing or Timing()
        self._machine = Host(self._open_shard, self.erase, self._timing)
        self._folder = Folder(folder, DISK_PER_MEMORY * max_bytes) if folder else None
        self._directors: dict[str, Director] = {}
        self._sought: dict[str, asyncio.Future[Found]] = {}
        self._building: tuple[Job, asyncio.Future[Space]] | None = None
        self._invite: Invite | None = None
        self._dropped = ""
        self._tries = itertools.cycle(range(TRIES))
        self._server = Server(credentials, Message | LiveCall, self._dispatch)
        self._channels: dict[str, Channel] = {}
        self._stirred = asyncio.Event()
        self._pumping: asyncio.Task[None] | None = None

    @property
    def busy(self) -> bool:
        """Whether it holds a shard. Other work on this core then slows the whole check."""
        return self._machine.shard is not None

    @property
    def shard(self) -> tuple[str, int]:
        """The subject of the shard that it holds, if any, and the bytes of its states."""
        return self._machine.subject, self._machine.shard.holding.room.used if self._machine.shard else 0

    @property
    def owner(self) -> str:
        """The id of the job that its shard belongs to, if it holds one."""
        return self._machine.owner

    @property
    def checkpoints(self) -> dict[str, str]:
        """The job of each subject that it keeps checkpoints for."""
        return dict(self._folder.jobs) if self._folder else {}

    async def start(self, host: str = "127.0.0.1", port: int = 0, advertise: str | None = None) -> str:
        """Listen, and return the address at which other workers reach this one."""
        return await self.serve(listen(Address(host, port)), advertise or host)

    async def serve(self, listener: socket.socket, advertise: str) -> str:
        self.address = str(Address(advertise, Address.of(listener).port))
        await self._server.start(listener)
        self._pumping = asyncio.create_task(alongside(self._pump(), self._sweep()))
        return self.address

    async def failure(self) -> None:
        """Raises whatever stops it from serving."""
        if self._pumping:
            await self._pumping

    def drop(self, subject: str) -> None:
        """Its job has ended. Until the next call, a director that has not heard so is not answered."""
        self._dropped = subject
        if self._invite and self._is_dropped(self._invite):
            self._invite = None
        if subject == self._machine.subject:
            self._machine.shard = None

    def erase(self, subject: str) -> None:
        if self._folder:
            self._folder.erase(subject)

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
        model: Faults,
        *,
        reduce: Reduction = Reduction.FULL,
        max_states: int | None = None,
        seconds: float | None = None,
        progress: Callable[[Progress], None] | None = None,
        owner: str = "",
        apart: Apart = on_thread,
        even: bool = False,
        had_all: Callable[[Progress], Awaitable[bool]] | None = None,
        appointment: int = 0,
        stands_for: int = 1,
    ) -> Verdict:
        """Direct a check on the hosts at `workers`, or take over the one that they are already running.

        `workers` may be a function, which is asked again as the check runs. If this call is cancelled,
        the shards wait for another director for `Timing.abandon` seconds. Of two directors, that with the
        higher `appointment` stays. Without one, as on a single machine, the clock orders them.

        Whether a shard fills depends on timing too, since ranges move to fast shards and late batches unpack
        finished ones. So it tries again with `even` shares, until a try stops about where an earlier one
        did. It does not if it has not `had_all` the hosts that the caller could give it. `Job` explains
        `stands_for`, which only hosts with a folder can do.
        """
        deadline, current = Deadline(seconds), workers if callable(workers) else lambda: workers
        draft = replace(draft_job(protocol, model, reduce, owner), stands_for=stands_for)
        afresh = partial(prepare, protocol, draft, len(current()), max_states, self._max_bytes, deadline)
        start = await self._found_or(draft, current, apart("check", afresh, Start))
        alone = _Alone(protocol, model, reduce, max_states, self._max_bytes, deadline)
        ending: Ending | None = start.ending
        states, beside = start.states, None
        try:
            if ending is None:
                if seconds is not None:  # Afterwards there would be no time for it.
                    beside = asyncio.ensure_future(apart("check", alone.failure, str))
                limits = max_states, deadline
                direct = partial(self._direct, start, appointment, current, *limits, progress, beside)
                ending, states = await _until_repeated(direct, even, had_all)

            def decide() -> str:
                return _as_text(conclude(protocol, model, reduce, ending, states=states, deadline=deadline))

            verdict = _from_text(await apart("check", decide, str))
            if _has_failed(beside) or verdict.reason in _LIMITS:
                failure = await (beside or apart("check", alone.failure, str))
                return _from_text(failure) if failure else verdict
            return verdict
        finally:
            alone.is_wanted = False
            if beside:
                beside.cancel()

    async def _found_or(
        self, draft: Job, workers: Callable[[], Sequence[str]], afresh: Awaitable[Start]
    ) -> Start:
        """Shards that are at work on it already would not wait for all of it to be prepared again."""
        subject, preparing = draft.subject, asyncio.ensure_future(afresh)
        found = self._sought[subject] = asyncio.get_running_loop().create_future()
        either: list[asyncio.Future[Any]] = [preparing, found]
        try:
            while not (preparing.done() or found.done()):
                self._send([(address, Seek(subject, self.address)) for address in workers()])
                await asyncio.wait(either, timeout=PROGRESS_SECONDS, return_when=asyncio.FIRST_COMPLETED)
        finally:
            preparing.cancel()
            if self._sought.get(subject) is found:
                del self._sought[subject]
            self._stirred.set()
        if not found.done():
            return preparing.result()
        running, split = found.result().job, found.result().split
        stands_for = max(draft.stands_for, running.stands_for)
        return Start(replace(draft, orders=running.orders, stands_for=stands_for), split)

    async def _direct(
        self,
        start: Start,
        appointment: int,
        current: Callable[[], Sequence[str]],
        max_states: int | None,
        deadline: Deadline,
        progress: Callable[[Progress], None] | None,
        beside: asyncio.Future[str] | None,
        even: bool,
    ) -> tuple[Ending, Progress]:
        """Returns how the search ended, and how far it had come."""
        job = start.job
        identity = appointment * TRIES + next(self._tries) if appointment else time.time_ns()
        director = Director(
            job, self.address, identity, current(), self._timing, max_states, start.split, even
        )
        if earlier := self._directors.get(job.name):
            earlier.stop(Reason.CANCELLED, "another director has taken this check over")
        self._directors[job.name] = director
        started = shown = time.monotonic()
        latest = Progress()
        try:
            while director.ending is None:
                now = time.monotonic()
                director.refusing = {at for at, channel in self._channels.items() if channel.is_refused}
                self._send(director.tick(now))
                if deadline.left < 0:
                    director.stop(Reason.TIME_LIMIT, f"stopped at the limit of {deadline.seconds:g} s")
                if _has_failed(beside):
                    director.stop(Reason.CANCELLED, "one process has found a violation")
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
        return director.ending, latest

    def _open_shard(self, job: Job) -> Shard:
        """A space can take seconds to build. One is built at a time, and kept for a shard that is fenced."""
        if self._building is None or (self._building[0] != job and self._building[1].done()):
            self._building = job, asyncio.get_running_loop().run_in_executor(None, open_space, job)
            self._building[1].add_done_callback(self._answer_again)
        built, space = self._building
        if built != job or not space.done():
            raise NotReadyError
        if space.exception():
            self._building = None
        saved = room = None
        if self._folder:
            name = replace(job, stands_for=1).name  # The states are the same in any room.
            saved = Checkpoints(self._folder.open(job.subject, job.owner), name)
            if (stands_for := self._folder.stands_for(job.subject, job.stands_for)) > 1:
                room = self._folder.room(stands_for * self._max_bytes)
        elif job.stands_for > 1:
            raise InputError("it has no folder for the states of missing workers")
        return Shard.within(
            self._max_bytes, job.name, secrets.randbits(63), space.result(), self._timing, saved, room
        )

    async def _sweep(self) -> None:
        while True:
            await asyncio.sleep(KEEP_SECONDS / 6)
            if self._folder:
                self._folder.sweep(self._machine.subject)

    def _answer_again(self, _: object) -> None:
        if self._invite and not (self._pumping and self._pumping.cancelling()):
            self._run(partial(self._machine.receive, self._invite))
            self._stirred.set()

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
        elif isinstance(message, Found):
            if (found := self._sought.get(message.check)) and not found.done():
                found.set_result(message)
        elif not (isinstance(message, Invite) and self._is_dropped(message)):
            self._invite = message if isinstance(message, Invite) else self._invite
            self._run(lambda now: self._machine.receive(message, now))
            self._stirred.set()

    def _is_dropped(self, invite: Invite) -> bool:
        return bool(self._dropped) and invite.job.subject == self._dropped

    async def _pump(self) -> None:
        """Work in slices. The loop reads its sockets between them, so input goes before expansion."""
        while True:
            while self.busy:
                began = time.monotonic()
                self._run(self._machine.turn)
                if (now := time.monotonic()) - began > LONG_SLICE_SECONDS:
                    await asyncio.sleep(REST_SECONDS)
                await asyncio.sleep(0 if self._machine.can_work(now) else TICK_SECONDS / 4)
            self._stirred.clear()
            try:
                async with asyncio.timeout(KEEP_CONNECTIONS_SECONDS if self._channels else None):
                    await self._stirred.wait()
            except TimeoutError:
                if not (self._directors or self._sought):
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
