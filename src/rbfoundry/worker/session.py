"""A worker's lease, and everything that it saves under it.

Verdicts are saved in batches, and anything that someone waits for is saved at once. When the lease is over,
so is the session: what it had not saved would not count, and is dropped.
"""

import asyncio
import logging
import random
import time
from collections import Counter, defaultdict
from collections.abc import Sequence

from rbfoundry.catalog.commands import Offer, Receipt, SaveVerdicts, Write
from rbfoundry.catalog.records import Evidence, Stamp, VerdictRecord
from rbfoundry.net.clients import CatalogClient

BATCH_VERDICTS = 512
BATCH_BYTES = 1 << 20
SHORTEST_BATCH_SECONDS, BATCHES_A_SECOND = 0.2, 250
"""A verdict waits for others this long, or longer if all the workers together would send more batches."""
SLOW_SAVE_SECONDS, LEAST_AUDITS = 0.2, 0.05
"""A slower save means a queue at the ledger. After one that took twice as long, the search checks half."""
SLOW_SAVE_WRITERS = 100
"""More workers than this save so seldom that a longer queue must keep the ledger busy while they adjust."""
STALL_SECONDS = 0.25
"""With a proof unsaved for this long, the worker may be cut off from the ledger."""
MAX_UNSAVED = 4 * BATCH_VERDICTS
"""With this many verdicts waiting for the ledger, the search waits too."""

_log = logging.getLogger(__name__)


class LeaseOver(Exception):
    """The ledger or the coordinator no longer knows this stamp."""


class Session:
    """`writers` is how many share the ledger, and `audits` the part of optional checks it can take."""

    def __init__(self, stamp: Stamp, catalog: CatalogClient, tally: Counter[str]) -> None:
        self.stamp, self.catalog, self.tally = stamp, catalog, tally
        self.writers = 1
        self.audits = 1.0
        self.untold: defaultdict[str, bytes] = defaultdict(bytes)
        """Checked keys for the next heartbeat. They outlast their search: others of its family go on."""
        self.has_room = asyncio.Event()
        self.has_room.set()
        self._unsaved: list[VerdictRecord] = []
        self._offered_at: list[float] = []
        self._waiting = asyncio.Event()
        self._full = asyncio.Event()

    @property
    def is_stalled(self) -> bool:
        overdue = any(time.monotonic() - since > STALL_SECONDS for since in self._offered_at)
        return overdue or not self.has_room.is_set()

    async def offer(self, evidence: Sequence[Evidence]) -> bool:
        """Save the evidence on a discovered text. Returns whether it is proven."""
        self._offered_at.append(since := time.monotonic())
        try:
            return (await self.write(Offer(self.stamp, tuple(evidence)))).proven
        finally:
            self._offered_at.remove(since)

    async def write(self, command: Write) -> Receipt:
        receipt = await self.catalog.submit(command)
        if receipt.stale:
            raise LeaseOver
        for refusal in receipt.refusals:
            _log.error("the ledger refused a verdict", extra={"why": refusal})
        return receipt

    def add(self, verdicts: Sequence[VerdictRecord], hurry: bool = False) -> None:
        self._unsaved += verdicts
        if self._unsaved:
            self._waiting.set()
            if hurry or len(self._unsaved) >= BATCH_VERDICTS:
                self._full.set()
        if len(self._unsaved) >= MAX_UNSAVED:
            self.has_room.clear()

    async def save_batches(self) -> None:
        while await self._waiting.wait():
            seconds = max(SHORTEST_BATCH_SECONDS, self.writers / BATCHES_A_SECOND)
            # Workers that began together must not all save together.
            wait = random.uniform(SHORTEST_BATCH_SECONDS, 2 * seconds - SHORTEST_BATCH_SECONDS)
            timer = asyncio.get_running_loop().call_later(wait, self._full.set)
            await self._full.wait()
            timer.cancel()
            batch, sent = self._take_batch(), time.monotonic()
            receipt = await self.write(SaveVerdicts(self.stamp, batch))
            slow = SLOW_SAVE_SECONDS * max(1, self.writers / SLOW_SAVE_WRITERS)
            self.audits = max(slow / max(time.monotonic() - sent, slow), LEAST_AUDITS)
            self.tally["repeated"] += len(receipt.repeated)
            self.tally["saved"] += len(batch) - len(receipt.repeated) - len(receipt.refusals)

    def _take_batch(self) -> tuple[VerdictRecord, ...]:
        count = size = 0
        while count < min(len(self._unsaved), BATCH_VERDICTS) and size < BATCH_BYTES:
            size += len(self._unsaved[count].body) + len(self._unsaved[count].source)
            count += 1
        batch, self._unsaved = tuple(self._unsaved[:count]), self._unsaved[count:]
        if not self._unsaved:
            self._waiting.clear()
            self._full.clear()
        if len(self._unsaved) < MAX_UNSAVED:
            self.has_room.set()
        return batch
