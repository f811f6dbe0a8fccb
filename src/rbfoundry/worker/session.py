"""A worker's lease, and everything that it saves under it.

Anything that someone waits for is saved at once. The search's own verdicts only teach the learner, so they go
in batches, and those that the ledger has no room or time for are dropped. When the lease is over, so is the
session: what it had not saved would not count.
"""

import asyncio
import logging
import random
import time
from collections import Counter
from collections.abc import Sequence

from rbfoundry.catalog.commands import Receipt, SaveVerdicts, Write
from rbfoundry.catalog.records import Stamp, VerdictRecord
from rbfoundry.net import timing
from rbfoundry.net.clients import CatalogClient

BATCH_SECONDS = 0.5
"""A verdict waits about this long for others."""
CLUSTER_BYTES_A_SECOND, FEWEST_SHARES = 50_000, 50
"""The most that all searches together may save, before compression, which is 4.3 GB a day. A worker has an
equal share, but no more than one of this many."""
BURST_BYTES = 512 << 10
"""What a worker may save ahead of that rate. It also bounds what waits for a ledger that is away."""
RECORD_BYTES = 200
"""A verdict's size beside its text, body and note."""

_log = logging.getLogger(__name__)


class LeaseOver(Exception):
    """The ledger or the coordinator no longer knows this stamp."""


class Session:
    """`writers` is how many workers share the ledger."""

    def __init__(self, stamp: Stamp, catalog: CatalogClient, tally: Counter[str]) -> None:
        self.stamp, self.catalog, self.tally = stamp, catalog, tally
        self.writers = 1
        self._unsaved: list[VerdictRecord] = []
        self._unsaved_bytes = 0
        self._allowance, self._allowed_at = float(BURST_BYTES), time.monotonic()
        self._writing_since: list[float] = []
        self._waiting = asyncio.Event()

    @property
    def is_stalled(self) -> bool:
        """Whether a result has waited so long that this worker may be cut off from the ledger."""
        return any(time.monotonic() - since > timing.OVERDUE_POLL for since in self._writing_since)

    async def write(self, command: Write) -> Receipt:
        self._writing_since.append(since := time.monotonic())
        try:
            return await self._submit(command)
        finally:
            self._writing_since.remove(since)

    def add(self, verdicts: Sequence[VerdictRecord]) -> list[VerdictRecord]:
        """Returns those that will be saved."""
        then, self._allowed_at = self._allowed_at, time.monotonic()
        earned = (self._allowed_at - then) * CLUSTER_BYTES_A_SECOND / max(self.writers, FEWEST_SHARES)
        self._allowance, kept = min(self._allowance + earned, BURST_BYTES), []
        for verdict in verdicts:
            size = RECORD_BYTES + len(verdict.source) + len(verdict.body) + len(verdict.note or b"")
            if size <= min(self._allowance, BURST_BYTES - self._unsaved_bytes):
                self._allowance -= size
                self._unsaved_bytes += size
                kept.append(verdict)
        self.tally["dropped"] += len(verdicts) - len(kept)
        self._unsaved += kept
        if self._unsaved:
            self._waiting.set()
        return kept

    async def save_batches(self) -> None:
        while await self._waiting.wait():
            # Workers that began together must not all save together.
            await asyncio.sleep(BATCH_SECONDS * random.uniform(0.5, 1.5))
            batch, self._unsaved, self._unsaved_bytes = tuple(self._unsaved), [], 0
            self._waiting.clear()
            receipt = await self._submit(SaveVerdicts(self.stamp, batch))
            self.tally["repeated"] += len(receipt.repeated)
            self.tally["saved"] += len(batch) - len(receipt.repeated) - len(receipt.refusals)

    async def _submit(self, command: Write) -> Receipt:
        receipt = await self.catalog.submit(command)
        if receipt.stale:
            raise LeaseOver
        for refusal in receipt.refusals:
            _log.error("the ledger refused a verdict", extra={"why": refusal})
        return receipt
