"""Gets an idle worker ready for its first request, which would otherwise wait for thousands of page faults.

It searches for a moment and drops what it finds: nothing is saved, learned or kept.
"""

import ctypes
from collections.abc import Callable

from rbfoundry.core.model import Model
from rbfoundry.search.goal import Goal
from rbfoundry.search.searcher import Searcher
from rbfoundry.worker.proving import recheck_of, record_of

IDLE_SECONDS = 0.05
"""A cluster that was started for one request has it by now."""
GENERATIONS = 3
HEAP_BYTES, BLOCK_BYTES = 4 << 20, 1 << 20
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8


def keep_heap() -> None:
    """Have the C library keep a generation's arrays mapped for the next, whichever thread runs it."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_MMAP_THRESHOLD, 4 * BLOCK_BYTES)
        mallopt(_M_TRIM_THRESHOLD, 8 * HEAP_BYTES)
        mallopt(_M_ARENA_MAX, 1)


def rehearse(weights: bytes, is_idle: Callable[[], bool]) -> None:
    searcher = Searcher(Goal(6, (Model(6, liars=1),), budget=60), seed=0, weights=weights)
    checked = [one for _ in range(GENERATIONS) if is_idle() for one in searcher.run(0).checked]
    if checked and is_idle():
        recheck_of(record_of(checked[0].source, checked[0].verdict, None))
    _ = [b"\1" * BLOCK_BYTES for _ in range(HEAP_BYTES // BLOCK_BYTES) if is_idle()]
