"""Calls that hand bulk to one replica. Owns when to stop waiting for it, and no choice of whom to ask next.

Bulk may queue for seconds at a replica that is well, so a late answer proves nothing. The replica is asked
whether it has a leader, and a call is given up only if that question fails too.
"""

import asyncio
import math
import time
from typing import Any

from rbfoundry.cluster import ledger_wire as wire
from rbfoundry.cluster.transport import Channel, Refused, Unreachable
from rbfoundry.ledger.state import Outcome

ATTEMPT_SECONDS = 20.0
LEAST_PATIENCE_SECONDS, MOST_PATIENCE_SECONDS = 0.25, 4.0
"""Before the question, and again for its answer. It doubles with each failure: the replica may be slow."""
GRUDGE_SECONDS = 30.0


class Line:
    def __init__(self, channel: Channel) -> None:
        self._channel = channel
        self._answers = 0
        self._patience = LEAST_PATIENCE_SECONDS
        self._failed_at = -math.inf

    @property
    def grudge(self) -> float:
        """For how many more seconds its last failure counts against it."""
        return max(self._failed_at + GRUDGE_SECONDS - time.monotonic(), 0.0)

    async def call(
        self, request: wire.Bulk | wire.Forward, *interruptions: asyncio.Future[None]
    ) -> wire.Answer | None:
        """Returns None if the call was given up. It may yet take effect. Raises Refused."""
        patience = self._patience if self.grudge else LEAST_PATIENCE_SECONDS
        call = asyncio.create_task(_answer(self._channel, request))
        try:
            await self._watch([call, *interruptions], patience)
            answer = call.result() if call.done() else None
        finally:
            call.cancel()
        if isinstance(answer, Outcome):
            self._answers, self._failed_at = self._answers + 1, -math.inf
        else:
            self._patience, self._failed_at = min(2 * patience, MOST_PATIENCE_SECONDS), time.monotonic()
        return answer

    async def _watch(self, ends: list[asyncio.Future[Any]], patience: float) -> None:
        """Until one of `ends` is done, or the replica is found silent or leaderless."""
        while True:
            answers = self._answers
            done, _ = await asyncio.wait(ends, timeout=patience, return_when=asyncio.FIRST_COMPLETED)
            if done:
                return
            if answers == self._answers:
                question = asyncio.create_task(locate(self._channel, patience))
                try:
                    await asyncio.wait([question, *ends], return_when=asyncio.FIRST_COMPLETED)
                    if not question.done() or (said := question.result()) is None or said.leader is None:
                        return
                finally:
                    question.cancel()


async def locate(channel: Channel, timeout: float, suspect: int | None = None) -> wire.Redirect | None:
    try:
        return await channel.call(wire.Locate(suspect), wire.Redirect, timeout)
    except (Unreachable, Refused):
        return None


async def _answer(channel: Channel, request: wire.Bulk | wire.Forward) -> wire.Answer | None:
    try:
        return await channel.call(request, wire.Answer, ATTEMPT_SECONDS)
    except Unreachable:
        return None
