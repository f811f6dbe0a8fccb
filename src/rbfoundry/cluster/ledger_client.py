"""The way to the ledger for every other process.

Owns finding the leader and retrying. A command carries its client's name and a number, so the ledger applies
it once however often it is sent. Calls may overlap, and overlapping commands are saved in any order.
"""

import asyncio
import contextlib
import itertools
import os
import random
import shlex
from collections.abc import Callable, Sequence

import msgspec

from rbfoundry.cluster import ledger_wire as wire
from rbfoundry.cluster.credentials import Credentials, Role
from rbfoundry.cluster.layout import Address
from rbfoundry.cluster.transport import MAX_CALLS_A_CONNECTION, Channel, Refused, Unreachable
from rbfoundry.core.errors import InputError
from rbfoundry.ledger.application import Rejected
from rbfoundry.ledger.disk import REPLICAS
from rbfoundry.ledger.health import Health, ReplicaStatus, assess
from rbfoundry.ledger.state import Outcome

ATTEMPT_SECONDS = 20.0
WATCH_SECONDS = 0.12
"""A leader that leaves calls unanswered this long is asked whether it still leads. Then the others are."""
BULK_BYTES, BULK_WATCHES = 8 << 10, 5
"""Larger calls are given several times as long, or every worker would keep asking a busy leader."""
LOCATE_SECONDS = 0.6
INSPECT_SECONDS = 2.0
MAX_PAUSE_SECONDS = 0.1

_Answer = Outcome | wire.Redirect


class LedgerUnavailable(Exception):
    """The ledger did not answer in the time allowed, or cannot start. A command may yet be saved."""


class LedgerClient:
    def __init__(self, addresses: Sequence[Address], credentials: Credentials) -> None:
        if len(addresses) != REPLICAS:
            raise InputError(f"{', '.join(map(str, addresses))}: expected {REPLICAS} replicas' addresses")
        self.channels = [
            Channel(address, credentials, Role.REPLICA, wire.SILENT_SECONDS) for address in addresses
        ]
        self._options = (
            f"--replicas {shlex.quote(','.join(map(str, addresses)))} "
            f"--credentials {shlex.quote(str(credentials.folder))}"
        )
        self._name = os.urandom(16)
        self._numbers = itertools.count()
        self._open: dict[int, None] = {}
        self._target = 0
        self._room = asyncio.Semaphore(MAX_CALLS_A_CONNECTION // 2)
        self._attempts: set[asyncio.Timeout] = set()
        self._calls = self._small_calls = 0
        self._answers = 0
        self._watchdog: asyncio.Task[None] | None = None

    async def submit(self, command: bytes, timeout: float | None = None) -> bytes:
        """Save a command on 3 of 5 replicas, and return the application's answer. Raises Rejected."""
        number = next(self._numbers)
        self._open[number] = None
        try:
            return await self._ask(
                lambda: wire.Submit(self._name, number, next(iter(self._open)), command), 0.0, timeout
            )
        finally:
            del self._open[number]

    async def query(self, query: bytes, wait: float = 0.0, timeout: float | None = None) -> bytes:
        """A linearizable read. If the application has nothing yet, the leader holds it up to `wait` seconds.

        `timeout` is on top of `wait`. Raises Rejected.
        """
        clock = asyncio.get_running_loop().time
        wait = min(max(wait, 0.0), wire.MAX_WAIT_SECONDS)
        until = clock() + wait
        return await self._ask(lambda: wire.Query(query, min(max(until - clock(), 0.0), wait)), wait, timeout)

    async def health(self, timeout: float = INSPECT_SECONDS) -> Health:
        """Ask every replica how it is. This needs no quorum."""
        statuses = await asyncio.gather(*(self._inspect(index, timeout) for index in range(REPLICAS)))
        return assess(statuses, self._options)

    async def ready(self, timeout: float | None = None) -> None:
        """Wait until the ledger has a leader. If too many disks are lost for that, say so at once."""
        health = None
        try:
            async with asyncio.timeout(timeout):
                for attempt in itertools.count():
                    index = self._target
                    if await self._follow(index, await self._locate(index, INSPECT_SECONDS), attempt):
                        return
                    if attempt and (health := await self.health()).lost:
                        break
        except TimeoutError:
            health = await self.health()
        if health is not None:
            raise LedgerUnavailable(health.explanation)

    async def settle(self, timeout: float) -> bool:
        """Wait until all five replicas hold everything saved so far. Returns whether they do."""
        goal = None
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                for attempt in itertools.count():
                    health = await self.health()
                    if goal is None and health.leader is not None:
                        goal = health.replicas[health.leader - 1].head
                    if goal is not None and all(_holds(r, goal, health) for r in health.replicas):
                        return True
                    if health.lost:
                        break
                    await _pause(attempt + 2)
        return False

    def close(self) -> None:
        if self._watchdog is not None:
            self._watchdog.cancel()
        for channel in self.channels:
            channel.close()

    async def _ask(
        self, request: Callable[[], wire.Submit | wire.Query], wait: float, timeout: float | None
    ) -> bytes:
        small = len(request().payload) <= BULK_BYTES
        self._calls += 1
        self._small_calls += small
        if self._watchdog is None or self._watchdog.done():
            self._watchdog = asyncio.create_task(self._watch())
        try:
            async with asyncio.timeout(None if timeout is None else timeout + wait), self._room:
                attempt = 0
                while True:
                    index = self._target
                    answer = await self._attempt(index, request(), ATTEMPT_SECONDS + wait)
                    if isinstance(answer, Outcome):
                        self._answers += 1
                        return answer.unwrap()
                    await self._follow(index, answer, attempt)
                    attempt += 1
        except Refused as error:
            raise Rejected(str(error)) from error
        except TimeoutError:
            raise LedgerUnavailable(
                f"the ledger did not answer in {timeout:g} s; `rbfoundry status` says why"
            ) from None
        finally:
            self._calls -= 1
            self._small_calls -= small

    async def _attempt(self, index: int, request: wire.Submit | wire.Query, timeout: float) -> _Answer | None:
        try:
            async with asyncio.timeout(None) as interruption:
                self._attempts.add(interruption)
                try:
                    return await self.channels[index].call(request, _Answer, timeout)
                finally:
                    self._attempts.discard(interruption)
        except (Unreachable, TimeoutError):
            return None

    async def _follow(self, asked: int, redirect: wire.Redirect | None, attempt: int) -> bool:
        """Choose whom to ask next. Returns whether a leader was named."""
        leader = None if redirect is None else redirect.leader
        if self._target == asked:  # Otherwise another call has moved on already.
            self._aim(((asked + 1) if leader is None else leader) % REPLICAS)
        await _pause(attempt)
        return leader is not None

    def _aim(self, index: int) -> None:
        """Move every open call to this replica."""
        if index != self._target:
            self._target = index
            self._answers += 1
            while self._attempts:
                self._attempts.pop().reschedule(0)

    async def _watch(self) -> None:
        """Notice a leader that is paused, cut off or powerless, whose connection stays open and silent."""
        watches = BULK_WATCHES
        while self._calls:
            answers = self._answers
            for _ in range(watches):
                await asyncio.sleep(WATCH_SECONDS)
                if self._small_calls or answers != self._answers:
                    break
            if self._calls and answers == self._answers:
                await self._doubt(self._target, answers)
            watches = BULK_WATCHES * (1 if answers != self._answers else 3)

    async def _doubt(self, index: int, answers: int) -> None:
        """Ask the leader only once, since it may be silent because it is busy."""
        own = asyncio.create_task(self._locate(index, ATTEMPT_SECONDS))
        try:
            await asyncio.wait([own], timeout=WATCH_SECONDS)
            while self._calls and answers == self._answers:
                if own.done() and (said := own.result()) is not None and said.leader == index:
                    return
                if (leader := await self._other_leader(index)) is not None and answers == self._answers:
                    self._aim(leader)
                elif own.done():
                    return
        finally:
            own.cancel()

    async def _other_leader(self, suspect: int) -> int | None:
        """The first other leader that a replica names. Bulk asks one replica, to spare them all a crowd."""
        others = [index for index in range(REPLICAS) if index != suspect]
        asked = others if self._small_calls else [random.choice(others)]
        asking = [asyncio.create_task(self._locate(index, LOCATE_SECONDS, suspect)) for index in asked]
        try:
            for answer in asyncio.as_completed(asking):
                if (said := await answer) is not None and said.leader not in (None, suspect):
                    return said.leader
        finally:
            for task in asking:
                task.cancel()
        await asyncio.sleep(WATCH_SECONDS / 4)
        return None

    async def _locate(self, index: int, timeout: float, suspect: int | None = None) -> wire.Redirect | None:
        try:
            return await self.channels[index].call(wire.Locate(suspect), wire.Redirect, timeout)
        except (Unreachable, Refused):
            return None

    async def _inspect(self, index: int, timeout: float) -> ReplicaStatus:
        channel = self.channels[index]
        try:
            status: ReplicaStatus = await channel.call(wire.Inspect(), ReplicaStatus, timeout)
            if status.number != index + 1:
                raise Refused(f"{channel.address} is replica {status.number}; list the addresses in order")
        except (Unreachable, Refused) as error:
            status = ReplicaStatus(index + 1, "unreachable", problem=str(error))
        return msgspec.structs.replace(status, address=str(channel.address))


def _holds(replica: ReplicaStatus, op: int, health: Health) -> bool:
    leader = None if health.leader is None else health.replicas[health.leader - 1]
    return (
        leader is not None
        and replica.recovered
        and replica.identity == leader.identity
        and replica.matched >= op
    )


async def _pause(attempt: int) -> None:
    if attempt >= 2:
        await asyncio.sleep(min(0.001 * 2 ** min(attempt - 2, 10), MAX_PAUSE_SECONDS))
