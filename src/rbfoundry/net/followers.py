"""Calls that a follower serves, so that the leader stays free for the log and the coordinators.

A client keeps to one follower, its home. A call has no time limit there, since sending it again would only
lengthen the queue that it stands in. The client asks the follower instead how it is. It sends a call to a
second one too if the first has failed, or is behind and somebody waits. The leader gets calls only while no
follower works at all, and never because followers are busy.
"""

import asyncio
import contextlib
import enum
import itertools
import math
import random
import time
from collections.abc import Callable, Sequence
from contextvars import ContextVar

from rbfoundry.ledger.disk import REPLICAS
from rbfoundry.ledger.lanes import Lane
from rbfoundry.ledger.state import Outcome
from rbfoundry.ledger.timing import (
    ATTEMPT_SECONDS,
    DETOUR_SECONDS,
    HOME_SECONDS,
    LOCATE_SECONDS,
    PATIENT_WATCH_SECONDS,
    WATCH_SECONDS,
)
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.directory import Directory
from rbfoundry.net.transport import Channel, Refused, Unreachable

MAX_PAUSE_SECONDS = 0.1
YIELDS = ContextVar("yields", default=False)
"""Whether the current task works for a batch, so that its calls let others pass."""

Call = wire.Submit | wire.Query


class _Is(enum.Enum):
    FIT = enum.auto()
    BEHIND = enum.auto()
    LEADER = enum.auto()
    OUT = enum.auto()


class Followers:
    def __init__(self, directory: Directory, channels: Sequence[Channel]) -> None:
        self._directory, self._channels = directory, channels
        self.home: int | None = None
        self._home_leads, self._found_at, self._home_seconds = False, 0.0, math.inf
        self._finding: asyncio.Task[None] | None = None
        self._probes: dict[int, asyncio.Task[_Is]] = {}
        self._calls = 0
        self._round_trips = [0.0] * REPLICAS
        """Of each replica's last probe, or a guess that rises while none is answered."""

    async def ask(self, request: Callable[[], Call]) -> Outcome:
        """Raises Refused."""
        answer: asyncio.Future[Outcome] = asyncio.Future()
        attempts: dict[int, asyncio.Task[None]] = {}
        self._calls += 1
        driver = asyncio.create_task(self._drive(request, answer, attempts))
        try:
            await asyncio.wait([answer, driver], return_when=asyncio.FIRST_COMPLETED)
            return (answer if answer.done() else driver).result()
        finally:
            self._calls -= 1
            for task in driver, *attempts.values():
                task.cancel()

    async def reach(self) -> None:
        """Returns once a replica that has a leader answers. That waits in no queue, and for no log."""
        for turn in itertools.count():
            if (await self._survey()).keys() - {_Is.OUT}:
                return
            await pause(turn + 2)

    def close(self) -> None:
        for task in filter(None, (self._finding, *self._probes.values())):
            task.cancel()

    async def _drive(
        self,
        request: Callable[[], Call],
        answer: asyncio.Future[Outcome],
        attempts: dict[int, asyncio.Task[None]],
    ) -> Outcome:
        """It goes on until the answer has come. A replica never has the call twice."""
        await self._directory.until_told()
        turn = 0
        while not answer.done():
            index, call = await self._at_home(), request()
            if index not in attempts or attempts[index].done():
                sent = call if self._home_leads else wire.PassOn(call, here=True)
                attempts[index] = asyncio.create_task(self._attempt(index, sent, answer))
            await self._watch(index, attempts[index], is_patient=call.lane >= Lane.BATCH)
            if attempts[index].done() and not answer.done():
                self._leave(index)
                await pause(turn := turn + 1)
        return await asyncio.Future()

    async def _attempt(self, index: int, call: Call | wire.PassOn, answer: asyncio.Future[Outcome]) -> None:
        try:
            began = time.monotonic()
            reply: wire.Answer = await self._channels[index].call(call, wire.Answer, None)
            self._round_trips[index] = min(self._round_trips[index], time.monotonic() - began)
            if isinstance(reply, Outcome) and not answer.done():
                answer.set_result(reply)
        except Unreachable:
            pass
        except Refused as error:
            if not answer.done():
                answer.set_exception(error)

    async def _watch(self, index: int, attempt: asyncio.Task[None], *, is_patient: bool) -> None:
        """Returns when the attempt has ended, or another replica should have the call too."""
        seconds, was_out = PATIENT_WATCH_SECONDS if is_patient else WATCH_SECONDS, False
        while not (await asyncio.wait([attempt], timeout=seconds))[0]:
            probe = self._probe(index)
            await asyncio.wait([attempt, probe], return_when=asyncio.FIRST_COMPLETED)
            if attempt.done():
                return
            found = probe.result()
            if found is _Is.OUT or (found is _Is.LEADER) != self._home_leads:
                self._leave(index)
            elif found is _Is.BEHIND:  # All may be, so it stays the home until a fit one has been found.
                self._home_seconds = min(self._home_seconds, DETOUR_SECONDS)
            if (was_out and found is _Is.OUT) or (not is_patient and found in (_Is.OUT, _Is.BEHIND)):
                return
            was_out = found is _Is.OUT
            seconds = PATIENT_WATCH_SECONDS if is_patient and not was_out else LOCATE_SECONDS

    def _leave(self, index: int) -> None:
        if self.home == index:
            self.home = None

    async def _at_home(self) -> int:
        while True:
            is_due = self.home is None or time.monotonic() > self._found_at + self._home_seconds
            if is_due and (self._finding is None or self._finding.done()):
                self._finding = asyncio.create_task(self._find())
            if self.home is not None:
                return self.home
            if self._finding is not None:
                await asyncio.shield(self._finding)

    async def _find(self) -> None:
        """A new leader may speak before its followers, so it must be alone in two surveys running."""
        alone = None
        for turn in itertools.count():
            found = await self._survey()
            index = found.get(_Is.FIT)
            if index is None and _Is.BEHIND in found:
                index = found[_Is.BEHIND] if self.home is None or self._home_leads else self.home
            if index is not None or (alone is not None and alone == found.get(_Is.LEADER)):
                self._home_leads, self.home = index is None, alone if index is None else index
                seconds = DETOUR_SECONDS if self._home_leads else HOME_SECONDS
                self._found_at, self._home_seconds = time.monotonic(), seconds * random.uniform(0.5, 1.5)
                return
            if not self._calls:
                return
            alone = found.get(_Is.LEADER)
            await pause(turn + 2)

    async def _survey(self) -> dict[_Is, int]:
        """Ask the replicas in a random order until one is fit. A slow one is left to the next survey."""
        asked = {probe: index for index, probe in self._probes.items() if not probe.done()}
        order = [index for index in random.sample(range(REPLICAS), REPLICAS) if index not in asked.values()]
        found, until = dict[_Is, int](), time.monotonic() + LOCATE_SECONDS
        while (order or (asked and time.monotonic() < until)) and _Is.FIT not in found:
            if order:
                asked[self._probe(order[-1])], until = order[-1], time.monotonic() + LOCATE_SECONDS
                order.pop()
            done, _ = await asyncio.wait(asked, timeout=WATCH_SECONDS, return_when=asyncio.FIRST_COMPLETED)
            for probe in done:
                found.setdefault(probe.result(), asked.pop(probe))
        return found

    def _probe(self, index: int) -> asyncio.Task[_Is]:
        async def probe() -> _Is:
            question = wire.PassOn(wire.Locate(ledger=self._directory.ledger), here=True)
            began, timeout = time.monotonic(), LOCATE_SECONDS + self._round_trips[index]
            self._round_trips[index] = min(2 * timeout, ATTEMPT_SECONDS)
            with contextlib.suppress(Unreachable, Refused):
                reply: wire.Answer = await self._channels[index].call(question, wire.Answer, timeout)
                self._round_trips[index] = time.monotonic() - began
                if isinstance(reply, Outcome):
                    return _Is.FIT
                if reply.leader is not None:
                    return _Is.LEADER if reply.leader == index else _Is.BEHIND
            return _Is.OUT

        if index not in self._probes or self._probes[index].done():
            self._probes[index] = asyncio.create_task(probe())
        return self._probes[index]


async def pause(attempt: int) -> None:
    if attempt >= 2:
        await asyncio.sleep(min(0.001 * 2 ** min(attempt - 2, 10), MAX_PAUSE_SECONDS))
