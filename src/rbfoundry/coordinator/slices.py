"""Runs the scheduler's long computations a slice at a time, so that none holds up the event loop.

The scheduler reads no clock. It offers its work as small steps, and these functions decide how many to take.
"""

import asyncio
import time
from collections.abc import Callable, Generator, Iterable, Iterator
from typing import Any, TypeVar

SLICE_SECONDS = 0.0005

R = TypeVar("R")
Steps = Generator[None, None, R]
"""A computation that may be interrupted wherever it yields."""
Limit = Callable[[Iterable[Any]], Iterable[Any]]
"""Passes on at least one item, and takes none that it does not pass on."""


def one_slice(items: Iterable[R]) -> Iterator[R]:
    """A `Limit` by the time that the caller spends on the items."""
    until = time.perf_counter() + SLICE_SECONDS
    for item in items:
        yield item
        if time.perf_counter() >= until:
            return


async def in_slices(steps: Steps[R]) -> R:
    try:
        while True:
            until = time.perf_counter() + 4 * SLICE_SECONDS
            while time.perf_counter() < until:
                next(steps)
            await asyncio.sleep(0)
    except StopIteration as end:
        result: R = end.value
        return result
