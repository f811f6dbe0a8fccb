"""Processes for what a question on a network needs before it is saved: digests, bounds and refusals.

That can take seconds of Python, and on a thread it would still hold up the loop that keeps the lead.
"""

import asyncio
from collections import deque
from collections.abc import Callable, Hashable
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar
from weakref import WeakValueDictionary

from rbfoundry import api
from rbfoundry.system.pools import Pool, PoolFailed
from rbfoundry.system.processes import usable_cores

MOST_PROCESSES = 7
"""For one engineer. The pool has one more, so nobody can hold them all."""
MOST_WAITING = 2000
MOST_KEPT = 256
"""Results, for questions that are asked again."""

R = TypeVar("R")


class Computing:
    """Its processes start when they are first needed, and end with the coordinator."""

    def __init__(self) -> None:
        self._each = min(usable_cores(), MOST_PROCESSES)
        self._pool: Pool | None = None
        self._calls: dict[Hashable, asyncio.Future[Any]] = {}
        self._kept: deque[Hashable] = deque()
        self._turns: WeakValueDictionary[str, asyncio.Semaphore] = WeakValueDictionary()

    async def run(
        self, call: Hashable, compute: Callable[[], R], engineer: str = "", is_brief: bool = False
    ) -> R:
        """Raises Unavailable if a process is lost. The next try has new ones.

        A client hangs up after some seconds and sends the same `call` again, which waits for the same work.
        A process takes 0.3 s to start, so until there is one, a lone call that `is_brief` runs on a thread.
        """
        if call not in self._calls:
            if len(self._calls) - len(self._kept) >= MOST_WAITING:
                raise api.Unavailable("the coordinator has too many networks to work on")
            is_here = is_brief and self._pool is None and len(self._calls) == len(self._kept)
            self._calls[call] = asyncio.ensure_future(self.in_turn(compute, engineer, is_here))
            self._calls[call].add_done_callback(partial(self._forget, call))
        result: R = await asyncio.shield(self._calls[call])
        return result

    def _forget(self, call: Hashable, work: "asyncio.Future[Any]") -> None:
        if work.cancelled() or work.exception():
            del self._calls[call]
        else:
            self._kept.append(call)
            if len(self._kept) > MOST_KEPT:
                del self._calls[self._kept.popleft()]

    async def in_turn(self, compute: Callable[[], R], engineer: str, is_here: bool = False) -> R:
        """An engineer's further calls wait outside the processes' queue, so another's goes ahead of them."""
        if is_here:
            with suppress(RuntimeError):  # No thread could be started.
                return await asyncio.to_thread(compute)
        async with self._turns.setdefault(engineer, asyncio.Semaphore(self._each)):
            return await self._compute(compute)

    async def _compute(self, compute: Callable[[], R]) -> R:
        pool = self._pool = self._pool or Pool(self._each + 1)
        try:
            return await pool.run(compute)
        except (PoolFailed, OSError) as error:
            if pool is self._pool:
                pool.close()
                self._pool = None
            raise api.Unavailable(f"the coordinator could not work on the network: {error}") from error
