"""Costly queries, which followers answer so that the leader stays free for commands and leases.

The leader only names a read index, and a follower answers once its state has reached that. One process runs
one scan at a time, and equal scans that wait share an answer. None joins a scan that has begun, whose answer
could be older than its call.
"""

import asyncio
import contextlib
import random
from dataclasses import dataclass, field

from rbfoundry.ledger.application import Rejected
from rbfoundry.ledger.disk import REPLICAS
from rbfoundry.ledger.service import READ_INDEX
from rbfoundry.ledger.state import Outcome
from rbfoundry.ledger.timing import LOCATE_SECONDS
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.ledger_client import LedgerClient, within
from rbfoundry.net.transport import Refused, Unreachable


@dataclass(eq=False)
class _Scan:
    task: "asyncio.Task[Outcome]" = field(init=False)
    callers: int = 0


class Scans:
    def __init__(self, ledger: LedgerClient) -> None:
        self._ledger = ledger
        self._turn = asyncio.Lock()
        self._waiting: dict[bytes, _Scan] = {}
        self._follower = random.randrange(REPLICAS)

    async def query(self, query: bytes, timeout: float | None = None) -> bytes:
        """A linearizable read. Raises Rejected."""
        if (scan := self._waiting.get(query)) is None:
            scan = self._waiting[query] = _Scan()
            scan.task = asyncio.create_task(self._in_turn(query))
        scan.callers += 1
        try:
            async with within(timeout):
                return (await asyncio.shield(scan.task)).unwrap()
        finally:
            scan.callers -= 1
            if not scan.callers:
                scan.task.cancel()
                if self._waiting.get(query) is scan:
                    del self._waiting[query]

    async def _in_turn(self, query: bytes) -> Outcome:
        async with self._turn:
            del self._waiting[query]
            try:
                return await self._ask_a_follower(query) or Outcome(await self._ledger.query(query))
            except Rejected as error:
                return Outcome(rejection=str(error))

    async def _ask_a_follower(self, query: bytes) -> Outcome | None:
        """If it is down or behind, the next scan goes to another."""
        call = wire.QueryAt(query, await self._ledger.query(READ_INDEX))
        if self._follower == self._ledger.leader:
            self._follower = (self._follower + 1) % REPLICAS
        with contextlib.suppress(Unreachable, Refused):
            outcome: Outcome = await self._ledger.channels[self._follower].call(call, Outcome, LOCATE_SECONDS)
            return outcome
        self._follower = (self._follower + 1) % REPLICAS
        return None
