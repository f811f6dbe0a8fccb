"""Calls that hand bulk to one replica. Owns when to stop waiting for it, and no choice of whom to ask next.

Bulk may queue for seconds at a replica that is well, so a late answer proves nothing. The replica is asked
whether it has a leader, and a call is given up only if that question fails too.
"""

import asyncio
import contextlib
import math
import time

from rbfoundry.ledger.state import Outcome
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.transport import Channel, Refused, Unreachable

ATTEMPT_SECONDS = 20.0
LEAST_PATIENCE_SECONDS, MOST_PATIENCE_SECONDS = 0.25, 4.0
"""Before the question, and again for its answer. It doubles each time it runs out, in case of slowness."""
GRUDGE_SECONDS = 30.0


class Line:
    def __init__(self, channel: Channel) -> None:
        self._channel = channel
        self._calls: set[asyncio.Timeout] = set()
        self._watchdog: asyncio.Task[None] | None = None
        self._patience = LEAST_PATIENCE_SECONDS
        self._silent_since = self._failed_at = -math.inf

    @property
    def grudge(self) -> float:
        """For how many more seconds its last failure counts against it."""
        return max(self._failed_at + GRUDGE_SECONDS - time.monotonic(), 0.0)

    async def call(self, request: wire.Bulk | wire.Forward) -> wire.Answer | None:
        """Returns None if the call was given up. It may yet take effect. Raises Refused."""
        if not self.grudge:
            self._patience = LEAST_PATIENCE_SECONDS
        if not self._calls:
            self._silent_since = time.monotonic()
        if self._watchdog is None or self._watchdog.done():
            self._watchdog = asyncio.create_task(self._watch())
        answer: wire.Answer | None = None
        with contextlib.suppress(Unreachable, TimeoutError):
            async with asyncio.timeout(None) as interruption:
                self._calls.add(interruption)
                try:
                    answer = await self._channel.call(request, wire.Answer, ATTEMPT_SECONDS)
                finally:
                    self._calls.discard(interruption)
        if isinstance(answer, Outcome):
            self._silent_since, self._failed_at = time.monotonic(), -math.inf
        else:
            self._failed_at = time.monotonic()
        return answer

    def give_up(self) -> None:
        """End the open calls."""
        while self._calls:
            self._calls.pop().reschedule(0)

    def close(self) -> None:
        if self._watchdog is not None:
            self._watchdog.cancel()
        self._channel.close()

    async def _watch(self) -> None:
        while self._calls:
            since = self._silent_since
            await asyncio.sleep(since + self._patience - time.monotonic())
            if self._calls and since == self._silent_since:
                said = await locate(self._channel, self._patience)
                if since == self._silent_since and (said is None or said.leader is None):
                    self._patience = min(2 * self._patience, MOST_PATIENCE_SECONDS)
                    self.give_up()
                self._silent_since = time.monotonic()


async def locate(channel: Channel, timeout: float, suspect: int | None = None) -> wire.Redirect | None:
    try:
        return await channel.call(wire.Locate(suspect), wire.Redirect, timeout)
    except (Unreachable, Refused):
        return None
