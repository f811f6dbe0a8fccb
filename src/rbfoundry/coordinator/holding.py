"""Holds workers' calls until there is news for them or their time is up, and lets only a few go at a time.

A worker calls again as soon as it is answered. So this also bounds the calls that one turn of the event loop
has to read, and however many workers there are, the loop comes round to the ledger in time.
"""

import asyncio
import math

from rbfoundry.coordinator import timing
from rbfoundry.coordinator.queues import KeyedQueue

MOST_IN_A_TURN = 12


class Holding:
    def __init__(self) -> None:
        self._calls: dict[str, asyncio.Future[None]] = {}
        self._due = KeyedQueue[str]()
        self._timer: asyncio.Handle | None = None
        self._timer_at = math.inf

    def hold(self, name: str, seconds: float) -> "asyncio.Future[None]":
        """An earlier call of that name is cancelled, since its caller no longer reads the reply."""
        loop = asyncio.get_running_loop()
        if earlier := self._calls.get(name):
            earlier.cancel()
        call = self._calls[name] = loop.create_future()
        self._due.put(name, loop.time() + seconds)
        self._set_timer()
        return call

    def release(self, name: str) -> None:
        """A call with news goes ahead of those whose time is up, but not for ever."""
        if name in self._calls:
            self._due.advance(name, asyncio.get_running_loop().time() - timing.LATE)
            self._set_timer()

    def release_all(self) -> None:
        for name in self._calls:
            self.release(name)

    def _set_timer(self) -> None:
        if self._due and (due := self._due.lowest) < self._timer_at:
            if self._timer:
                self._timer.cancel()
            loop = asyncio.get_running_loop()
            # One that is due is never set again, which would put it off by a turn each time.
            self._timer, self._timer_at = (
                loop.call_at(due, self._let_go),
                due if due > loop.time() else -math.inf,
            )

    def _let_go(self) -> None:
        until, self._timer_at = max(self._timer_at, asyncio.get_running_loop().time()), math.inf
        for _, name in zip(range(MOST_IN_A_TURN), self._due.take(until), strict=False):
            if not (call := self._calls.pop(name)).done():
                call.set_result(None)
        self._set_timer()
