"""A worker's lease, and everything that it saves under it.

Verdicts are saved in batches, and anything that someone waits for is saved at once. When the lease is over,
so is the session: what it had not saved would not count, and is dropped.
"""

import asyncio
import logging
from collections import Counter
from collections.abc import Sequence

from rbfoundry.catalog.commands import Receipt, SaveVerdicts, Write
from rbfoundry.catalog.records import Stamp, VerdictRecord
from rbfoundry.cluster.clients import CatalogClient

BATCH_VERDICTS = 256
BATCH_BYTES = 1 << 20
BATCH_SECONDS = 1.0
MAX_UNSAVED = 8 * BATCH_VERDICTS
"""With this many verdicts waiting for the ledger, the search waits too."""

_log = logging.getLogger(__name__)


class LeaseOver(Exception):
    """The ledger or the coordinator no longer knows this stamp."""


class Session:
    def __init__(self, stamp: Stamp, catalog: CatalogClient, tally: Counter[str]) -> None:
        self.stamp, self.catalog, self.tally = stamp, catalog, tally
        self.has_room = asyncio.Event()
        self.has_room.set()
        self._unsaved: list[VerdictRecord] = []
        self._waiting = asyncio.Event()
        self._full = asyncio.Event()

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
            timer = asyncio.get_running_loop().call_later(BATCH_SECONDS, self._full.set)
            await self._full.wait()
            timer.cancel()
            batch = self._take_batch()
            receipt = await self.write(SaveVerdicts(self.stamp, batch))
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
