"""How one process of a cluster calls the ledger and the active coordinator."""

import asyncio
import contextlib
from collections.abc import Awaitable
from typing import Any, TypeVar, cast

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.commands import Command, Query, SaveVerdicts, error_of, result_type
from rbfoundry.catalog.records import decode, encode, packed
from rbfoundry.cluster import timing
from rbfoundry.cluster.messages import AWAIT_LEAD_SECONDS, AwaitLead, Hello, Poll, ToCoordinator
from rbfoundry.ledger.application import Rejected
from rbfoundry.ledger.health import Health
from rbfoundry.ledger.lanes import Lane
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.directory import Directory
from rbfoundry.net.followers import YIELDS
from rbfoundry.net.layout import Layout
from rbfoundry.net.ledger_client import LedgerClient, LedgerUnavailable
from rbfoundry.net.scans import Scans
from rbfoundry.net.transport import Channel, Refused, Unreachable

RETRY_SECONDS = 0.2
HEDGE_SECONDS = 1.0
"""Longer than the coordinator of a small cluster holds any call."""

_SCANS = (
    c.GetBatch,
    c.GetBatchPage,
    c.GetGroup,
    c.GetStudyGroups,
    c.GetAtlas,
    c.GetDoubts,
    c.ListRequests,
    c.ListChecks,
    c.ListAlarms,
    c.ListHanded,
    c.ShowKey,
    c.PreviewWithdrawal,
)

R = TypeVar("R")


class CatalogClient:
    """Typed commands and queries. Without a timeout, a call waits for the ledger for as long as it takes."""

    def __init__(self, layout: Layout, credentials: Credentials, directory: Directory | None = None) -> None:
        self.ledger = LedgerClient(layout.replicas, credentials, directory)
        self._role = credentials.role
        self._scans = {lane: Scans(self.ledger, lane) for lane in (Lane.SINGLE, Lane.BATCH)}

    async def submit(self, command: Command[R], timeout: float | None = None) -> R:
        bulk, at_follower = isinstance(command, SaveVerdicts), self._role is Role.WORKER
        payload = encode(command) if bulk else packed(encode(command))  # Bulk is packed where it is vetted.
        saving = self.ledger.submit(
            payload, timeout, bulk=bulk, yields=_yields(command), at_follower=at_follower
        )
        return await _outcome(saving, command)

    async def query(self, query: Query[R], wait: float = 0.0, timeout: float | None = None) -> R:
        lane, is_worker = Lane.BATCH if _yields(query) else Lane.SINGLE, self._role is Role.WORKER
        if type(query) in _SCANS and not is_worker:
            return await _outcome(self._scans[lane].query(encode(query), timeout), query)
        if isinstance(query, c.GetChanges) and self._role is Role.COORDINATOR:
            lane = Lane.FIRST
        reading = self.ledger.query(encode(query), wait, timeout, lane=lane, at_follower=is_worker)
        return await _outcome(reading, query)


def _yields(message: object) -> bool:
    is_of_batch = isinstance(message, c.GetBatch | c.GetBatchPage | c.SubmitBatch)
    return is_of_batch or YIELDS.get() or getattr(message, "yields", False)


def replica_statuses(health: Health) -> tuple[api.ReplicaStatus, ...]:
    """The replicas as the HTTP API shows them."""
    return tuple(
        api.ReplicaStatus(
            f"replica-{r.number}",
            r.address,
            r.state,
            r.number == health.leader,
            r.view,
            r.commit,
            r.restarts,
            r.started,
        )
        for r in health.replicas
    )


async def _outcome(call: Awaitable[bytes], message: Command[R] | Query[R]) -> R:
    try:
        result: R = decode(await call, result_type(message))
    except Rejected as error:
        raise error_of(str(error)) from None
    except LedgerUnavailable as error:
        raise api.Unavailable(str(error)) from None
    return result


class CoordinatorClient:
    """Calls whichever coordinator is active, and tries each in turn until one is."""

    def __init__(self, layout: Layout, credentials: Credentials) -> None:
        self._channels = [Channel(address, credentials, Role.COORDINATOR) for address in layout.coordinators]
        self._current = 0
        self._polls: dict[int, asyncio.Task[Any]] = {}
        self.workers = 0
        """How many the cluster has, which says how long a poll may be held."""

    def connect(self) -> None:
        self._channels[self._current].send(Hello())

    async def follow_moves(self, catalog: CatalogClient) -> None:
        """A process that has missed the moves of all five replicas still knows the coordinators."""
        await catalog.ledger.directory.follow(self._channels)

    async def await_takeover(self) -> None:
        """Returns once a standby says that it leads, unless a poll has gone to it already."""
        watches = [asyncio.create_task(self._watch(index)) for index in range(len(self._channels))]
        try:
            self._current = await next(asyncio.as_completed(watches))
        finally:
            for watch in watches:
                watch.cancel()

    async def _watch(self, index: int) -> int:
        while True:
            await asyncio.sleep(RETRY_SECONDS)
            with contextlib.suppress(Unreachable, Refused):
                if index != self._current:
                    leads: bool = await self._channels[index].call(AwaitLead(), bool, 2 * AWAIT_LEAD_SECONDS)
                    if leads and index != self._current:
                        if index not in self._polls or self._polls[index].done():
                            return index
                        self._current = index

    async def call(self, message: ToCoordinator, reply_type: type[R] | Any, timeout: float) -> R:
        """Asks the last that answered, and the others too once it fails or is slow. Raises Unreachable."""
        calls = {self._start(self._current, message, reply_type, timeout): self._current}
        longest = timing.quiet_hold(timing.HOLD, self.workers)
        patience, problem = max(HEDGE_SECONDS, 1.5 * longest), "no answer"
        try:
            async with asyncio.timeout(timeout):
                while True:
                    done, _ = await asyncio.wait(calls, timeout=patience, return_when=asyncio.FIRST_COMPLETED)
                    for call in done:
                        index = calls.pop(call)
                        if call.exception() is None:
                            self._current = index
                            return cast(R, call.result())
                        problem = str(call.exception())
                    if done and patience == RETRY_SECONDS:
                        await asyncio.sleep(RETRY_SECONDS)
                    patience = RETRY_SECONDS
                    for index in set(range(len(self._channels))) - set(calls.values()):
                        calls[self._start(index, message, reply_type, timeout)] = index
        except TimeoutError:
            raise Unreachable(f"no active coordinator: {problem}") from None
        finally:
            for call in calls:
                if not call.cancel():
                    call.exception()  # It is of no interest, and asyncio need not report it.

    def _start(
        self, index: int, message: ToCoordinator, reply_type: Any, timeout: float
    ) -> "asyncio.Task[Any]":
        call = asyncio.create_task(self._channels[index].call(message, reply_type, 2 * timeout))
        if isinstance(message, Poll):
            self._polls[index] = call
        return call
