"""Keeps Python's search for reference cycles from stopping a busy coordinator.

With 2,000 workers, a search of all objects takes half a second, which is long enough to lose the lead.
Even searches of the young ones take a fifteenth of its time. Nearly all its garbage is freed by its reference
count, so it searches only when memory has grown by more than the open work explains.
"""

import asyncio
import gc
import mmap
from collections.abc import Callable
from pathlib import Path

LOOK_SECONDS = 0.25
LEAST_LIMIT_BYTES, GROWTH = 400 << 20, 1.25
ITEM_BYTES = 30 << 10
"""For each worker and request. A request on a network takes about two thirds of that."""
LARGE = 500
"""With more of those than this, a coordinator is busy."""


async def sweep(size: Callable[[], int]) -> None:
    """While it is not busy, Python's own schedule will do."""
    limit = 0
    while True:
        await asyncio.sleep(LOOK_SECONDS)
        if (items := size()) <= LARGE:
            if not gc.isenabled():  # Or its first search would take all that is left for young.
                gc.freeze()
                gc.unfreeze()
            gc.enable()
            continue
        gc.disable()
        limit = max(limit, LEAST_LIMIT_BYTES + ITEM_BYTES * items)  # A process keeps what its work has freed.
        if _resident_bytes() > limit:
            gc.collect()
            limit = int(_resident_bytes() * GROWTH)


def _resident_bytes() -> int:
    try:
        return int(Path("/proc/self/statm").read_text().split()[1]) * mmap.PAGESIZE
    except OSError:  # It may have no file to spare.
        return 0
