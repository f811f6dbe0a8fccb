"""Keeps Python's search for reference cycles from stopping a busy coordinator.

With 2,000 workers, a search of all objects takes half a second, which is long enough to lose the lead.
Nearly all garbage is freed by its reference count or dies young, so young objects are searched often, and
the rest only when memory has grown by more than the open work explains.
"""

import asyncio
import gc
import mmap
from collections.abc import Callable
from pathlib import Path

SWEEP_SECONDS, SWEEPS_A_ROUND = 0.004, 60
LEAST_LIMIT_BYTES, GROWTH = 400 << 20, 1.25
ITEM_BYTES = 40 << 10
"""For each worker and request. A request on a network takes about half of that."""
LARGE = 500
"""With more of those than this, a coordinator is busy."""


async def sweep(size: Callable[[], int], is_loading: Callable[[], bool]) -> None:
    """While it is not busy, Python's own schedule will do. What it makes while loading nearly all lasts."""
    limit = 0
    while True:
        await asyncio.sleep(SWEEPS_A_ROUND * SWEEP_SECONDS)
        while size() > LARGE:
            gc.disable()  # A burst of new objects would start a search of all.
            for _ in range(SWEEPS_A_ROUND):
                if is_loading():
                    _make_all_old()
                else:
                    gc.collect(1)
                await asyncio.sleep(SWEEP_SECONDS)
            if _resident_bytes() > max(limit, LEAST_LIMIT_BYTES + ITEM_BYTES * size()):
                gc.collect()
                limit = int(_resident_bytes() * GROWTH)
        gc.enable()


def _make_all_old() -> None:
    gc.freeze()
    gc.unfreeze()


def _resident_bytes() -> int:
    try:
        return int(Path("/proc/self/statm").read_text().split()[1]) * mmap.PAGESIZE
    except OSError:  # It may have no file to spare.
        return 0
