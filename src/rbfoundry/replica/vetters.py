"""The processes that vet costly commands: this replica's, and when those are all busy its followers'.

Any replica may lead, so asking a follower trusts nobody new. Too many commands only make a queue. Each is
timed from when a process begins it, and the replica's own process never takes the queue over.
"""

import asyncio
import logging
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import nullcontext, suppress
from functools import partial

from rbfoundry.ledger.application import FORMAT_VERSION, Vetting
from rbfoundry.ledger.disk import REPLICAS
from rbfoundry.ledger.state import MACHINE_FAILURES, Outcome, vet
from rbfoundry.ledger.timing import SHARED_VET_SECONDS, VET_SECONDS
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.transport import Channel, Refused, Unreachable
from rbfoundry.replica.threads import off_the_loop
from rbfoundry.system.pools import Pool, PoolFailed
from rbfoundry.system.processes import usable_cores

MAX_PROCESSES = 6

_log = logging.getLogger(__name__)


class Unwanted(Exception):
    """By the time that a command's turn came, its callers had gone or this replica no longer led."""


class Vetters:
    def __init__(self, vetting: Vetting | None, followers: Callable[[], Sequence[Channel]]) -> None:
        self._vetting, self._followers = vetting, followers
        self._size = max(1, min(usable_cores() - 1, MAX_PROCESSES))  # A core is left for the replica.
        self._pool: Pool | None = None
        self._turn, self._own_turn = asyncio.Semaphore(REPLICAS * self._size), asyncio.Semaphore(self._size)
        self._yielding_turn = asyncio.Semaphore(REPLICAS * self._size)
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

    async def anywhere(self, command: bytes, is_wanted: Callable[[], bool], yields: bool) -> Outcome:
        """One that `yields` queues apart, and is passed by the others. Raises Unwanted."""
        async with self._yielding_turn if yields else nullcontext(), self._turn:
            helper = min((None, *self._followers()), key=lambda one: self._given[one] // self._size)
            self._given[helper] += 1
            try:
                if helper and is_wanted():
                    with suppress(Unreachable, Refused):
                        call = wire.Vet(command, FORMAT_VERSION)
                        outcome: Outcome = await helper.call(call, Outcome, SHARED_VET_SECONDS)
                        return outcome
                return await self.here(command, is_wanted)
            finally:
                self._given[helper] -= 1

    async def for_leader(self, request: wire.Vet) -> Outcome:
        """A follower keeps no queue, since it would not hear if the leader stopped waiting."""
        if request.format != FORMAT_VERSION or self._own_turn.locked():
            raise Refused("this replica has another format, or no free process")
        try:
            return await self.here(request.payload)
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
