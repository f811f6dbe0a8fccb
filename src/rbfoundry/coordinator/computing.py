"""Processes for what a question on a network needs before it is saved: digests, bounds and refusals.

That can take seconds of Python, and on a thread it would still hold up the loop that keeps the lead.
"""

import asyncio
import multiprocessing
import os
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from typing import TypeVar

from rbfoundry import api
from rbfoundry.system.processes import end_with_parent, usable_cores

MOST_PROCESSES = 4

R = TypeVar("R")


class Computing:
    """Its processes start when they are first needed, and end with the coordinator."""

    def __init__(self) -> None:
        self._pool: ProcessPoolExecutor | None = None

    async def run(self, compute: Callable[[], R]) -> R:
        """Raises Unavailable if a process is lost. The next call has new ones."""
        count, afresh, pool = (
            min(usable_cores(), MOST_PROCESSES),
            multiprocessing.get_context("spawn"),
            self._pool,
        )
        try:
            pool = self._pool = pool or ProcessPoolExecutor(count, afresh, end_with_parent, (os.getpid(),))
            return await asyncio.shield(asyncio.wrap_future(pool.submit(compute)))
        except (RuntimeError, OSError) as error:
            if pool is not None and pool is self._pool:
                pool.shutdown(wait=False)
                self._pool = None
            raise api.Unavailable(f"the coordinator could not work on the network: {error}") from error
