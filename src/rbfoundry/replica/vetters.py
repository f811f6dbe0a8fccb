"""The processes that vet costly commands: this replica's and its followers'.

Any replica may lead, so asking a follower trusts nobody new. Too many commands only make a queue. Each is
timed from when a process begins it, and the replica's own process never takes the queue over.
"""

import asyncio
import logging
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial

from rbfoundry.ledger.application import FORMAT_VERSION, Vetting
from rbfoundry.ledger.disk import REPLICAS
from rbfoundry.ledger.state import MACHINE_FAILURES, Outcome, vet
from rbfoundry.ledger.timing import SHARED_VET_SECONDS, VET_SECONDS, YIELDING_VET_SECONDS
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.transport import Channel, Refused, Unreachable
from rbfoundry.replica.threads import off_the_loop
from rbfoundry.system.pools import Pool, PoolFailed
from rbfoundry.system.processes import usable_cores

MAX_PROCESSES = 6
ROUNDS = 2
"""The yielding commands that a follower gets for each process, so that none idles during a round trip."""

_log = logging.getLogger(__name__)


class Unwanted(Exception):
    """By the time that a command's turn came, its callers had gone or this replica no longer led."""


class Vetters:
    def __init__(self, vetting: Vetting | None, followers: Callable[[], Sequence[Channel]]) -> None:
        self._vetting, self._followers = vetting, followers
        self._size = max(1, min(usable_cores() - 1, MAX_PROCESSES))  # A core is left for the replica.
        self._pool: Pool | None = None
        self._turn, self._own_turn = asyncio.Semaphore(REPLICAS * self._size), asyncio.Semaphore(self._size)
        self._yielding_turn = asyncio.Semaphore(ROUNDS * (REPLICAS - 1) * self._size)
        self._thread = asyncio.Lock()
        self._given = Counter[Channel | None]()
        """How many commands each follower has, and under None this replica."""

    @property
    def has_started(self) -> bool:
        return self._pool is not None

    def close(self) -> None:
        if self._pool is not None:
            self._pool.close()
            self._pool = None

    async def anywhere(self, command: bytes, is_wanted: Callable[[], bool]) -> Outcome:
        """On the replica that has least to do, and first of all this one. Raises Unwanted."""
        async with self._turn:
            helper = min((None, *self._followers()), key=self._rounds)
            return await self._on(helper, command, is_wanted, SHARED_VET_SECONDS)

    async def behind_others(self, command: bytes, is_wanted: Callable[[], bool]) -> Outcome:
        """On a follower, so that the leader's cores stay free for its loop and for urgent commands."""
        async with self._yielding_turn:
            free = (one for one in self._followers() if self._rounds(one) < ROUNDS)
            helper = min(free, key=self._given.__getitem__, default=None)
            return await self._on(helper, command, is_wanted, YIELDING_VET_SECONDS)

    def _rounds(self, helper: Channel | None) -> int:
        return self._given[helper] // self._size

    async def _on(
        self, helper: Channel | None, command: bytes, is_wanted: Callable[[], bool], seconds: float
    ) -> Outcome:
        self._given[helper] += 1
        try:
            if helper and is_wanted():
                with suppress(Unreachable, Refused):
                    outcome: Outcome = await helper.call(wire.Vet(command, FORMAT_VERSION), Outcome, seconds)
                    return outcome
            return await self.here(command, is_wanted)
        finally:
            self._given[helper] -= 1

    async def for_leader(self, request: wire.Vet) -> Outcome:
        """A follower's queue is short, since it would not hear if the leader stopped waiting."""
        if request.format != FORMAT_VERSION or self._rounds(None) > ROUNDS:
            raise Refused("this replica has another format, or too much to vet")
        try:
            return await self._on(None, request.payload, lambda: True, 0.0)
        except MACHINE_FAILURES as error:
            raise Refused(repr(error)) from error

    async def here(self, command: bytes, is_wanted: Callable[[], bool] = lambda: True) -> Outcome:
        """A process that hangs or dies is replaced. Only if none works does a thread vet, one at a time."""
        work, seconds, failures = partial(vet, self._vetting, command), VET_SECONDS, 0
        async with self._own_turn:
            while failures < 2:
                if not is_wanted():
                    raise Unwanted
                pool = self._pool = self._pool or Pool(self._size)
                try:
                    async with asyncio.timeout(seconds):
                        return await pool.run(work)
                except TimeoutError:
                    seconds *= 2
                    _log.warning("a vetting process took too long, and is replaced")
                except (PoolFailed, OSError) as error:
                    failures += 1
                    _log.warning("a vetting process failed, and is replaced: %r", error)
                pool.end_idle()  # Whatever struck one may have struck all.
            async with self._thread:
                return await off_the_loop(work)
