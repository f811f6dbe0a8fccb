"""Costly queries, which followers answer so that the leader stays free for commands and leases.

Each engineer has one scan under way at a time, so a scan waits for at most one of each other engineer's,
however many they have sent. Equal scans that wait share an answer. None joins a scan that has begun, whose
answer could be older than its call.
"""

import asyncio
from collections import Counter
from contextvars import ContextVar
from dataclasses import dataclass, field
from functools import partial

from rbfoundry.ledger.lanes import Lane
from rbfoundry.net.ledger_client import LedgerClient, within

AT_ONCE = 16
READER = ContextVar("reader", default="")
"""The engineer for whom the current task reads."""


@dataclass(eq=False)
class _Scan:
    query: bytes
    outcome: "asyncio.Future[bytes]"
    callers: Counter[str] = field(default_factory=Counter)
    task: "asyncio.Task[bytes] | None" = None


class Scans:
    def __init__(self, ledger: LedgerClient, lane: Lane = Lane.SINGLE) -> None:
        self._ledger, self._lane = ledger, lane
        self._waiting: dict[bytes, _Scan] = {}
        self._queues: dict[str, dict[_Scan, None]] = {}
        """Each engineer's waiting scans. The first engineer has the next turn."""
        self._served: set[str] = set()
        """The engineers who have one under way."""

    async def query(self, query: bytes, timeout: float | None = None) -> bytes:
        """A linearizable read. Raises Rejected."""
        loop, reader = asyncio.get_running_loop(), READER.get()
        if (scan := self._waiting.get(query)) is None:
            scan = self._waiting[query] = _Scan(query, loop.create_future())
        scan.callers[reader] += 1
        self._queues.setdefault(reader, {})[scan] = None
        loop.call_soon(self._begin_next)
        try:
            async with within(timeout):
                return await asyncio.shield(scan.outcome)
        finally:
            scan.callers[reader] -= 1
            if not scan.callers.total():
                scan.task.cancel() if scan.task else self._unqueue(scan)

    def _unqueue(self, scan: _Scan) -> None:
        del self._waiting[scan.query]
        for reader in scan.callers:
            del self._queues[reader][scan]
            if not self._queues[reader]:
                del self._queues[reader]

    def _begin_next(self) -> None:
        while len(self._served) < AT_ONCE:
            if (reader := next((one for one in self._queues if one not in self._served), None)) is None:
                return
            self._served.add(reader)
            self._unqueue(scan := next(iter(self._queues[reader])))
            scan.task = asyncio.create_task(self._ledger.query(scan.query, lane=self._lane, at_follower=True))
            scan.task.add_done_callback(partial(self._end, reader, scan))

    def _end(self, reader: str, scan: _Scan, task: "asyncio.Task[bytes]") -> None:
        if not task.cancelled():
            error = task.exception()
            scan.outcome.set_exception(error) if error else scan.outcome.set_result(task.result())
        self._served.remove(reader)
        if reader in self._queues:
            self._queues[reader] = self._queues.pop(reader)
        self._begin_next()
