"""Costly queries, which followers answer so that the leader stays free for commands and leases.

The leader only names a read index, and a follower answers once its state has reached that. One process runs
one scan at a time. Engineers take turns, so a scan waits for at most one of each other engineer's, however
many they have sent. Equal scans that wait share an answer. None joins a scan that has begun, whose answer
could be older than its call.
"""

import asyncio
import contextlib
import random
from asyncio import FIRST_COMPLETED
from collections import Counter
from contextvars import ContextVar
from dataclasses import dataclass, field
from functools import partial

from rbfoundry.ledger.disk import REPLICAS
from rbfoundry.ledger.service import READ_INDEX
from rbfoundry.ledger.state import Outcome
from rbfoundry.ledger.timing import ATTEMPT_SECONDS, LOCATE_SECONDS
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.ledger_client import LedgerClient, within
from rbfoundry.net.transport import Refused, Unreachable

FOLLOWERS_ASKED = 2
READER = ContextVar("reader", default="")
"""The engineer for whom the current task reads."""
_Asking = asyncio.Task[Outcome | None]


@dataclass(eq=False)
class _Scan:
    query: bytes
    outcome: "asyncio.Future[Outcome]"
    callers: Counter[str] = field(default_factory=Counter)
    task: "asyncio.Task[Outcome] | None" = None


class Scans:
    def __init__(self, ledger: LedgerClient) -> None:
        self._ledger = ledger
        self._waiting: dict[bytes, _Scan] = {}
        self._queues: dict[str, dict[_Scan, None]] = {}
        """Each engineer's waiting scans. The first engineer has the next turn."""
        self._is_busy = False
        self._follower = random.randrange(REPLICAS)

    async def query(self, query: bytes, timeout: float | None = None) -> bytes:
        """A linearizable read. Raises Rejected."""
        loop, reader = asyncio.get_running_loop(), READER.get()
        if (scan := self._waiting.get(query)) is None:
            scan = self._waiting[query] = _Scan(query, loop.create_future())
        scan.callers[reader] += 1
        self._queues.setdefault(reader, {})[scan] = None
        if not self._is_busy:
            self._is_busy = True
            loop.call_soon(self._begin_next)
        try:
            async with within(timeout):
                return (await asyncio.shield(scan.outcome)).unwrap()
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
        self._is_busy = bool(self._queues)
        if self._is_busy:
            reader, queue = next(iter(self._queues.items()))
            self._unqueue(scan := next(iter(queue)))
            scan.task = asyncio.create_task(self._run(scan.query))
            scan.task.add_done_callback(partial(self._end, reader, scan))

    def _end(self, reader: str, scan: _Scan, task: "asyncio.Task[Outcome]") -> None:
        if not task.cancelled():
            error = task.exception()
            scan.outcome.set_exception(error) if error else scan.outcome.set_result(task.result())
        if reader in self._queues:
            self._queues[reader] = self._queues.pop(reader)
        self._begin_next()

    async def _run(self, query: bytes) -> Outcome:
        """If a follower fails or is slow, the next is asked too, and then the leader. The first answer wins.

        A slow one may only be busy, and then so is the leader, so no call is given up for another.
        """
        call, calls = wire.QueryAt(query, await self._ledger.query(READ_INDEX)), set[_Asking]()
        turn = -1
        try:
            while True:
                if (turn := turn + 1) < FOLLOWERS_ASKED:
                    self._follower = (self._follower + (turn > 0)) % REPLICAS
                    self._follower = (self._follower + (self._follower == self._ledger.leader)) % REPLICAS
                    calls.add(asyncio.create_task(self._ask(self._follower, call)))
                elif turn == FOLLOWERS_ASKED:
                    calls.add(asyncio.create_task(self._ask_the_leader(query)))
                done, calls = await asyncio.wait(calls, timeout=LOCATE_SECONDS, return_when=FIRST_COMPLETED)
                for outcome in filter(None, [one.result() for one in done]):
                    return outcome
        finally:
            for one in calls:
                one.cancel()

    async def _ask(self, follower: int, call: wire.QueryAt) -> Outcome | None:
        with contextlib.suppress(Unreachable, Refused):
            outcome: Outcome = await self._ledger.channels[follower].call(call, Outcome, ATTEMPT_SECONDS)
            return outcome
        return None

    async def _ask_the_leader(self, query: bytes) -> Outcome:
        return Outcome(await self._ledger.query(query))
