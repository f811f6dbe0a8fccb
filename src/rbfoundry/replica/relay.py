"""A follower's calls to the leader on behalf of its clients, and those that it passes on to other replicas.

Vetted commands go in groups, and all the queries that wait share one read index. So what the leader spends on
sockets and beats grows with the time that passes, and not with the number of workers.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, TypeVar

import msgspec

from rbfoundry.ledger.application import FORMAT_VERSION
from rbfoundry.ledger.health import ReplicaStatus
from rbfoundry.ledger.lanes import Lane
from rbfoundry.ledger.service import READ_INDEX, ReadIndex
from rbfoundry.ledger.state import Outcome
from rbfoundry.ledger.timing import (
    ATTEMPT_SECONDS,
    CATCH_UP_SECONDS,
    GATHER_SECONDS,
    HOLD_SECONDS,
    INSPECT_SECONDS,
    PATIENT_GATHER_SECONDS,
)
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.credentials import Credentials
from rbfoundry.net.directory import Directory
from rbfoundry.net.transport import Channel, Refused, Unreachable
from rbfoundry.replica.gathering import GROUP_BYTES, Gathering
from rbfoundry.replica.incarnation import Incarnation
from rbfoundry.replica.vetters import code_digest

MOST_IN_A_GROUP = 64
MOST_GROUPS_AWAY, MOST_PATIENT_GROUPS_AWAY = 16, 4
"""The rest of a backlog stays here, where it outlasts a change of leader."""

Reply = TypeVar("Reply")


class Relay:
    def __init__(
        self, directory: Directory, credentials: Credentials, incarnation: Callable[[], Incarnation | None]
    ) -> None:
        self._directory, self._incarnation = directory, incarnation
        # Connections of its own keep acknowledgements from queueing behind calls, and those behind a backlog.
        self.channels, self._patient_channels = (directory.channels(credentials) for _ in range(2))
        urgent = GATHER_SECONDS, MOST_GROUPS_AWAY
        patient = PATIENT_GATHER_SECONDS, MOST_PATIENT_GROUPS_AWAY
        paces = {lane: patient if lane >= Lane.BATCH else urgent for lane in Lane}
        self._writes = {
            lane: Gathering(partial(self._save_all, lane), *paces[lane], partial(self._catch_up, lane))
            for lane in Lane
        }
        self._reads = {
            lane: Gathering(partial(self._index_for_all, lane), *paces[lane])
            for lane in (Lane.INDEX, Lane.BATCH)
        }
        self.indexed_at = 0.0
        """When the leader last gave a read index."""
        self._mending: asyncio.Task[None] | None = None

    @property
    def links_batches(self) -> bool:
        """False from a failure of the connection for batches, until the leader has answered on it."""
        return self._mending is None or self._mending.done()

    async def _mend(self) -> None:
        asking = self._patient_channels, wire.Inspect(), ReplicaStatus, ATTEMPT_SECONDS
        while self._other_leader() is not None:
            status: object = await self._call_leader(*asking)
            if status is not None:
                return
            await asyncio.sleep(HOLD_SECONDS)

    def save(self, command: wire.Vetted, lane: Lane) -> asyncio.Future[Outcome | None]:
        """None if it may not be saved. Raises Refused if the leader does not take this replica's findings."""
        size = max(len(command.payload or command.findings), GROUP_BYTES // MOST_IN_A_GROUP)
        return self._writes[lane].ask(command, size)

    def read_index(self, lane: Lane) -> asyncio.Future[ReadIndex | None]:
        """One that the leader is asked for after this call."""
        return self._reads[Lane.BATCH if lane >= Lane.BATCH else Lane.INDEX].ask(None)

    def to_leader(self) -> Channel | None:
        """For a backlog, if another replica leads."""
        leader = self._other_leader()
        return None if leader is None else self._patient_channels[leader]

    async def pass_on(self, incarnation: Incarnation, passed: wire.Passed) -> wire.Answer | ReplicaStatus:
        """A call whose leader is replaced meanwhile is given up, and its client tries again."""
        redirect, changed = await incarnation.locate(), incarnation.leader_changed
        reply = ReplicaStatus if isinstance(passed.call, wire.Inspect) else wire.Answer
        if redirect.leader is None or redirect.leader == incarnation.machine.index:
            return redirect
        seconds = ATTEMPT_SECONDS + (passed.call.wait if isinstance(passed.call, wire.Query) else 0)
        answer: wire.Answer | ReplicaStatus | None
        answer = await self._call_leader(self.channels, passed, reply, seconds)
        return answer or (await incarnation.locate() if changed.done() else wire.Redirect(None))

    async def _catch_up(self, lane: Lane) -> None:
        """Followers have more to do than the leader, and an urgent query waits for all that they are behind.

        So a backlog waits here and not in the log. The limit keeps others' commands from starving these.
        """
        until = time.monotonic() + CATCH_UP_SECONDS
        while (
            lane >= Lane.BATCH
            and (own := self._incarnation())
            and own.is_applying
            and time.monotonic() < until
        ):
            await asyncio.sleep(GATHER_SECONDS)

    async def _save_all(self, lane: Lane, commands: list[wire.Vetted]) -> Sequence[Outcome | None]:
        ledger, channels = (
            self._directory.ledger,
            self._patient_channels if lane >= Lane.BATCH else self.channels,
        )
        group = wire.Group(commands, code_digest(), ledger=ledger, format=FORMAT_VERSION, lane=lane)
        reply: object = await self._call_leader(channels, group, wire.Saved | wire.Redirect, ATTEMPT_SECONDS)
        return reply.outcomes if isinstance(reply, wire.Saved) else [None] * len(commands)

    async def _index_for_all(self, lane: Lane, askers: list[None]) -> Sequence[ReadIndex | None]:
        query = wire.Query(READ_INDEX, 0, ledger=self._directory.ledger, format=FORMAT_VERSION, lane=lane)
        with contextlib.suppress(Refused):
            reply: object = await self._call_leader(self.channels, query, wire.Answer, ATTEMPT_SECONDS)
            if isinstance(reply, Outcome):
                self.indexed_at = time.monotonic()
                return [msgspec.msgpack.decode(reply.answer, type=ReadIndex)] * len(askers)
        return [None] * len(askers)

    def _other_leader(self) -> int | None:
        if (incarnation := self._incarnation()) is None or incarnation.leader == incarnation.machine.index:
            return None
        return incarnation.leader

    async def _call_leader(
        self, channels: Sequence[Channel], request: object, reply: type[Reply] | Any, seconds: float
    ) -> Reply | None:
        """None if there is no other leader, or it does not answer, or is replaced meanwhile."""
        if (leader := self._other_leader()) is None or (incarnation := self._incarnation()) is None:
            return None
        calling: asyncio.Task[Reply] = asyncio.create_task(channels[leader].call(request, reply, seconds))
        try:
            either: list[asyncio.Future[Any]] = [calling, incarnation.leader_changed]
            await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
            return calling.result() if calling.done() else None
        except Unreachable:
            if channels is self._patient_channels and self.links_batches:
                self._mending = asyncio.create_task(self._mend())
            return None
        finally:
            calling.cancel()

    async def inspect(self, index: int, peer: int | None = None) -> ReplicaStatus:
        """The status of a replica, or that of whatever it finds at a `peer`'s address."""
        try:
            return await self.channels[index].call(wire.Inspect(peer), ReplicaStatus, INSPECT_SECONDS)
        except Unreachable as error:
            raise Refused(str(error)) from error

    def close(self) -> None:
        if self._mending is not None:
            self._mending.cancel()
        for channel in *self.channels, *self._patient_channels:
            channel.close()
