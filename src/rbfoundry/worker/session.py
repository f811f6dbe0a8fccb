"""A worker's lease, and everything that it saves under it.

Anything that someone waits for is saved at once. The search's own verdicts only teach the learner, so they go
in batches, and wait here while the ledger has no room or time for them. When the lease is over, so is the
session: what it had not saved would not count.
"""

import asyncio
import logging
import math
import random
import time
from collections import Counter, deque
from collections.abc import Awaitable, Iterable, Sequence
from typing import TypeVar

from rbfoundry.catalog.commands import GetTexts, Query, Receipt, SaveVerdicts, Write
from rbfoundry.catalog.records import Stamp, VerdictRecord
from rbfoundry.catalog.verdicts.parcels import wrap
from rbfoundry.cluster import timing
from rbfoundry.cluster.clients import CatalogClient
from rbfoundry.net.followers import YIELDS
from rbfoundry.worker import pace
from rbfoundry.worker.races import Races
from rbfoundry.worker.shelves import HeldShelves
from rbfoundry.worker.starts import HeldStarts

BATCH_SECONDS = 0.5
"""A verdict waits about this long for others."""
BATCH_BYTES = 512 << 10
CLUSTER_BYTES_A_SECOND, FEWEST_SHARES = 6_500, 32
"""The most that all searches together add to a replica in failures and their notes, which is 0.6 GB a day. A
worker has an equal share, but no more than one of this many."""
YOUNG_BYTES_A_SECOND, YOUNG_BYTES = 100_000, 150 << 20
"""While the policy is young they add that much, until each has had its share of these bytes."""
BURST_BYTES, KEPT_FOR_NOTES = 16 << 20, 12 << 20
"""What they may add ahead of either rate, and the part of it that no failure without a note may use."""
BACKLOG_BYTES = 64 << 20
"""Once this much waits for a ledger that is away or full, the worker's searches pause."""
RECORD_BYTES = 200
"""A verdict's size beside its text, body and note. On disk that is its key's entry and its row."""

R = TypeVar("R")
_log = logging.getLogger(__name__)


class LeaseOver(Exception):
    """The ledger or the coordinator no longer knows this stamp."""


class Session:
    def __init__(self, stamp: Stamp, catalog: CatalogClient, tally: Counter[str]) -> None:
        self.stamp, self.catalog, self.tally = stamp, catalog, tally
        self.shelves = HeldShelves()
        self.starts = HeldStarts()
        self.races = Races(self.shelves)
        self.overruns: Counter[str] = Counter()
        """By key, the live runs that used up their time here. Each doubles that of the next."""
        self.writers = 1
        """How many workers share the ledger."""
        self._allowance, self._allowed_at = float(BURST_BYTES), time.monotonic()
        self._unsaved: deque[VerdictRecord] = deque()
        self._unsaved_bytes = 0
        self._calls: list[tuple[float, pace.Pace]] = []
        """Those under way, oldest first, each with when it began and with its job's pace."""
        self._unanswered_since = math.inf
        self._probing: asyncio.Task[None] | None = None
        self._waiting, self._batch_saved = asyncio.Event(), asyncio.Event()

    @property
    def is_stalled(self) -> bool:
        """Whether this worker may be cut off from the ledger, or the ledger can take no more from it."""
        is_stuck = any(time.monotonic() - since > timing.STUCK for since, _ in self._calls[:1])
        return is_stuck or time.monotonic() - self._unanswered_since > timing.OVERDUE_POLL

    @property
    def is_full(self) -> bool:
        return self._unsaved_bytes >= BACKLOG_BYTES

    async def await_room(self) -> None:
        while self.is_full:
            self._batch_saved.clear()
            await self._batch_saved.wait()

    @property
    def shares(self) -> int:
        return max(self.writers, FEWEST_SHARES)

    @property
    def wants_failures(self) -> bool:
        return self._allowance > KEPT_FOR_NOTES / self.shares

    @property
    def wants_notes(self) -> bool:
        return self._allowance > 0

    async def write(self, command: Write) -> Receipt:
        return await self._timed(self._submit(command))

    async def query(self, query: Query[R]) -> R:
        return await self._timed(self.catalog.query(query))

    async def texts(self, digests: Iterable[str]) -> dict[str, str]:
        wanted, sources = tuple(dict.fromkeys(digests)), list[str]()
        while len(sources) < len(wanted):
            sources += await self.query(GetTexts(wanted[len(sources) :]))
        return dict(zip(wanted, sources, strict=True))

    async def _timed(self, call: Awaitable[R]) -> R:
        self._calls.append(entry := (time.monotonic(), pace.current()))
        usual = timing.LONGEST_HOLD if YIELDS.get() else timing.HOLD
        late = asyncio.get_running_loop().call_later(usual, self._doubt)
        try:
            return await call
        finally:
            late.cancel()
            self._calls.remove(entry)
            entry[1].advance()

    def _doubt(self) -> None:
        if self._unanswered_since == math.inf:
            if self._probing:
                self._probing.cancel()
            self._unanswered_since = time.monotonic() - timing.HOLD
            self._probing = asyncio.create_task(self._probe())

    async def _probe(self) -> None:
        """While the ledger is within reach, a call that waits only stands in a queue.

        Its job then counts as advancing, since a copy on another worker would only lengthen that queue.
        """
        while True:
            await self.catalog.ledger.followers.reach()
            self._unanswered_since = math.inf
            for _, waiting in self._calls:
                waiting.advance()
            await asyncio.sleep(timing.LONGEST_HOLD)
            if not self._calls:
                return
            self._unanswered_since = time.monotonic()

    def add(self, verdicts: Sequence[VerdictRecord], is_young: bool = False) -> None:
        """Queue verdicts for saving. Call it after each slice of search, even with none."""
        then, self._allowed_at = self._allowed_at, time.monotonic()
        hurries = is_young and self.tally["sampled_bytes"] < YOUNG_BYTES / self.shares
        earned = (self._allowed_at - then) * (YOUNG_BYTES_A_SECOND if hurries else CLUSTER_BYTES_A_SECOND)
        stored = sum(RECORD_BYTES + len(wrap([one], [None], compress=True)[0].content) for one in verdicts)
        self._allowance = min(self._allowance + earned / self.shares, BURST_BYTES / self.shares) - stored
        self.tally["sampled_bytes"] += stored
        self._unsaved += verdicts
        self._unsaved_bytes += sum(map(_size, verdicts))
        if self._unsaved:
            self._waiting.set()

    async def save_batches(self) -> None:
        while await self._waiting.wait():
            # Workers that began together must not all save together.
            await asyncio.sleep(BATCH_SECONDS * random.uniform(0.5, 1.5))
            batch = self._take_batch()
            receipt = await self._submit(SaveVerdicts(self.stamp, batch))
            self.tally["repeated"] += len(receipt.repeated)
            self.tally["saved"] += len(batch) - len(receipt.repeated) - len(receipt.refusals)
            self._batch_saved.set()

    def _take_batch(self) -> tuple[VerdictRecord, ...]:
        batch, rest = [], self._unsaved_bytes - BATCH_BYTES
        while self._unsaved and self._unsaved_bytes > rest:
            batch.append(self._unsaved.popleft())
            self._unsaved_bytes -= _size(batch[-1])
        if not self._unsaved:
            self._waiting.clear()
        return tuple(batch)

    async def _submit(self, command: Write) -> Receipt:
        receipt = await self.catalog.submit(command)
        if receipt.stale:
            raise LeaseOver
        for refusal in receipt.refusals:
            _log.error("the ledger refused a verdict", extra={"why": refusal})
        return receipt


def _size(verdict: VerdictRecord) -> int:
    return RECORD_BYTES + len(verdict.source) + len(verdict.body) + len(verdict.note or b"")
