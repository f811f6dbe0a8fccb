"""The way to the ledger for every other process.

Owns finding the leader, and retrying. A command carries its client's name and a number, so the ledger applies
it once however often it is sent. Calls may overlap, and overlapping commands are saved in any order. If
the followers hear a leader that this process cannot reach, its calls make a detour through one of them.
"""

import asyncio
import contextlib
import itertools
import os
import shlex
from collections.abc import AsyncIterator, Callable, Coroutine, Sequence
from functools import partial

from msgspec.structs import replace

from rbfoundry.core.errors import InputError
from rbfoundry.ledger.application import FORMAT_VERSION, Rejected
from rbfoundry.ledger.disk import REPLICAS
from rbfoundry.ledger.health import Health, ReplicaStatus, Restarts, assess, named
from rbfoundry.ledger.lanes import Lane
from rbfoundry.ledger.state import Outcome
from rbfoundry.ledger.timing import (
    ATTEMPT_SECONDS,
    DETOUR_SECONDS,
    INSPECT_SECONDS,
    LOCATE_SECONDS,
    PATIENT_WATCH_SECONDS,
    WATCH_SECONDS,
)
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.credentials import Credentials
from rbfoundry.net.directory import Directory
from rbfoundry.net.followers import Call, Followers, pause
from rbfoundry.net.layout import Address
from rbfoundry.net.transport import MAX_CALLS_A_CONNECTION, Channel, Refused, Unreachable

MOST_CALLS = {Lane.FIRST: 512, Lane.SINGLE: MAX_CALLS_A_CONNECTION // 2, Lane.BATCH: 4096, Lane.BULK: 512}
"""Bulk can wait long for disk space, and no lane may keep another's calls out."""


class LedgerUnavailable(Exception):
    """The ledger did not answer in the time allowed, or cannot start. A command may yet be saved."""


def silence(seconds: float | None) -> str:
    return f"the ledger did not answer in {seconds:g} s; `rbfoundry ledger status` says why"


@contextlib.asynccontextmanager
async def within(timeout: float | None, wait: float = 0.0) -> AsyncIterator[None]:
    try:
        async with asyncio.timeout(None if timeout is None else timeout + wait):
            yield
    except TimeoutError:
        raise LedgerUnavailable(silence(timeout)) from None


class LedgerClient:
    """It follows moves from its first call on. One that may stay unused shares another's `directory`."""

    def __init__(
        self, addresses: Sequence[Address], credentials: Credentials, directory: Directory | None = None
    ) -> None:
        if len(addresses) != REPLICAS:
            raise InputError(f"{', '.join(map(str, addresses))}: expected {REPLICAS} replicas' addresses")
        self.directory, self.credentials = directory or Directory(addresses, credentials), credentials
        self.channels = self.directory.channels(credentials)
        self._following_moves: asyncio.Task[None] | None = None
        self._restarts = [Restarts() for _ in addresses]
        """The replicas count each other's too, but forget them when they restart themselves."""
        self._name = os.urandom(16)
        self._numbers = itertools.count()
        self._open: dict[int, None] = {}
        self._target = 0
        self.leader: int | None = None
        """The replica that last answered as the leader."""
        self.followers = Followers(self.directory, self.channels)
        self._rooms = {lane: asyncio.Semaphore(most) for lane, most in MOST_CALLS.items()}
        self._attempts: set[asyncio.Timeout] = set()
        self._calls = self._patient_calls = 0
        self._answers = 0
        self._watchdog: asyncio.Task[None] | None = None
        self._cut_off: int | None = None
        """The leader, while calls make a detour."""
        self._detour: asyncio.Task[None] | None = None

    async def submit(
        self,
        command: bytes,
        timeout: float | None = None,
        *,
        bulk: bool = False,
        yields: bool = False,
        at_follower: bool = False,
    ) -> bytes:
        """Save a command on 3 of 5 replicas, and return the application's answer. Raises Rejected.

        `bulk` is for the many that nobody waits for. They go last, and stop first when disks fill.
        A command that `yields` lets others pass it. Both are slower to doubt a silent replica.
        One that is vetted `at_follower` reaches the leader in a group, and costs it far less.
        """
        number = next(self._numbers)
        self._open[number] = None

        def request() -> wire.Submit:
            oldest_open = next(iter(self._open))
            return wire.Submit(
                self._name,
                number,
                oldest_open,
                command,
                bulk,
                yields,
                ledger=self.directory.ledger,
                format=FORMAT_VERSION,
            )

        try:
            return await self._call(request, timeout, 0.0, at_follower)
        finally:
            del self._open[number]

    async def query(
        self,
        query: bytes,
        wait: float = 0.0,
        timeout: float | None = None,
        *,
        lane: Lane = Lane.SINGLE,
        at_follower: bool = False,
    ) -> bytes:
        """A linearizable read. If the application has nothing yet, the leader holds it up to `wait` seconds.

        `timeout` is on top of `wait`. One that waits is never answered `at_follower`. Raises Rejected.
        """
        clock = asyncio.get_running_loop().time
        wait = min(max(wait, 0.0), wire.MAX_WAIT_SECONDS)
        until = clock() + wait

        def request() -> wire.Query:
            return wire.Query(
                query,
                min(max(until - clock(), 0.0), wait),
                ledger=self.directory.ledger,
                format=FORMAT_VERSION,
                lane=lane,
            )

        return await self._call(request, timeout, wait, at_follower and not wait)

    async def health(self, timeout: float = INSPECT_SECONDS) -> Health:
        """Ask every replica how it is. This needs no quorum."""
        is_told, asked = self.directory.is_told(), [channel.address for channel in self.channels]
        statuses = await asyncio.gather(*(self._inspect(index, timeout) for index in range(REPLICAS)))
        if asked != [channel.address for channel in self.channels]:
            return await self.health(timeout)
        await self._inspect_hidden(statuses, timeout)
        options = "--replicas", ",".join(map(str, asked)), "--credentials", str(self.credentials.folder)
        health = assess(statuses, shlex.join(options), self.directory.ledger)
        health.warnings.extend(filter(None, [self.credentials.expiry_warning()]))
        if left := [
            r for r in statuses if r.state == "unreachable" and self.directory.has_left(r.number - 1)
        ]:
            health.warnings.append(
                f"this list has an address that was left for {named(left)}. A replica that is meant to run "
                "there again needs `rbfoundry ledger move`"
            )
        health.warnings.extend([] if is_told else [self.credentials.untold])
        return health

    async def ready(self, timeout: float | None = None) -> None:
        """Wait until the ledger has a leader. If too many disks are lost for that, say so at once."""
        health = None
        try:
            async with asyncio.timeout(timeout):
                for attempt in itertools.count():
                    self.directory.is_told()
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
                    await pause(attempt + 2)
        return False

    def aim(self, index: int) -> None:
        """Move every open call to this replica. A wrong hint costs only time."""
        if index not in (self._target, self._cut_off):
            self._target = index
            self._answers += 1
            while self._attempts:
                self._attempts.pop().reschedule(0)

    def close(self) -> None:
        for task in filter(None, (self._watchdog, self._following_moves)):
            task.cancel()
        self._end_detour()
        self.followers.close()
        for channel in self.channels:
            channel.close()

    async def _call(
        self, request: Callable[[], Call], timeout: float | None, wait: float, at_follower: bool
    ) -> bytes:
        self._following_moves = _kept_running(
            self._following_moves, partial(self.directory.follow, self.channels)
        )
        try:
            async with within(timeout, wait), self._rooms[request().lane]:
                return (
                    await (self.followers.ask(request) if at_follower else self._ask(request, wait))
                ).unwrap()
        except Refused as error:
            raise Rejected(str(error)) from error

    async def _ask(self, request: Callable[[], Call], wait: float) -> Outcome:
        self._watchdog = _kept_running(self._watchdog, self._watch)
        is_patient = request().lane >= Lane.BATCH
        self._calls, self._patient_calls = self._calls + 1, self._patient_calls + is_patient
        try:
            attempt = 0
            lost: set[int] = set()  # Those that failed to answer since a leader was last named.
            while True:
                await self.directory.until_told()
                index, call = self._target, request()
                answer = await self._attempt(index, call, ATTEMPT_SECONDS + wait)
                if isinstance(answer, Outcome):
                    self._answers += 1
                    self.leader = index if self._cut_off is None else self._cut_off
                    return answer
                if answer is not None and (named := answer.leader) is not None and named in lost:
                    # It has yet to notice. A dead replica's port may still take connections, and hold them.
                    answer = await self._locate(index, LOCATE_SECONDS, named)
                    if answer is not None and answer.leader == named != index:
                        self._begin_detour(named)
                if answer is None:
                    lost.add(index)
                elif answer.leader is None:
                    lost.discard(index)
                else:
                    lost.clear()
                await self._follow(index, answer, attempt)
                attempt += 1
        finally:
            self._calls, self._patient_calls = self._calls - 1, self._patient_calls - is_patient

    async def _locate(self, index: int, timeout: float, suspect: int | None = None) -> wire.Redirect | None:
        question = wire.Locate(suspect, ledger=self.directory.ledger)
        return await _ask_for_leader(self.channels[index], question, timeout)

    async def _attempt(self, index: int, request: Call, timeout: float) -> wire.Answer | None:
        sent = request if self._cut_off is None else wire.PassOn(request)
        try:
            async with asyncio.timeout(None) as interruption:
                self._attempts.add(interruption)
                try:
                    return await self.channels[index].call(sent, wire.Answer, timeout)
                finally:
                    self._attempts.discard(interruption)
        except (Unreachable, TimeoutError):
            return None

    async def _follow(self, asked: int, redirect: wire.Redirect | None, attempt: int) -> bool:
        """Choose whom to ask next. Returns whether a leader was named."""
        leader = None if redirect is None else redirect.leader
        if self._target == asked:  # Otherwise another call has moved on already.
            if leader is None:
                self.aim(self._next_after(asked))
            elif leader != self._cut_off:
                self._end_detour()
                self.aim(leader)
        await pause(attempt)
        return leader is not None

    def _next_after(self, index: int) -> int:
        following = (index + 1) % REPLICAS
        return (following + (following == self._cut_off)) % REPLICAS

    def _begin_detour(self, leader: int) -> None:
        async def until_it_answers() -> None:
            while await self._locate(leader, DETOUR_SECONDS) is None:
                await asyncio.sleep(LOCATE_SECONDS)
            self._cut_off = self._detour = None
            self.aim(leader)

        if self._cut_off != leader:
            self._end_detour()
            self._cut_off, self._detour = leader, asyncio.create_task(until_it_answers())
        if self._target == leader:
            self.aim(self._next_after(leader))

    def _end_detour(self) -> None:
        if self._detour is not None:
            self._detour.cancel()
        self._cut_off = self._detour = None

    async def _watch(self) -> None:
        """Notice a leader that is paused, cut off or powerless, whose connection stays open and silent."""
        clock = asyncio.get_running_loop().time
        while self._calls:
            answers, until = self._answers, clock() + PATIENT_WATCH_SECONDS
            await asyncio.sleep(WATCH_SECONDS)
            while 0 < self._calls == self._patient_calls and clock() < until:
                await asyncio.sleep(WATCH_SECONDS)
            if self._calls and answers == self._answers:
                await self._doubt(self._target, answers)

    async def _doubt(self, index: int, answers: int) -> None:
        """Ask the replica that has the calls only once, since it may be silent because it is busy.

        On a detour the question goes the way of the calls, since a follower may hear a leader that it cannot
        reach.
        """
        locate = wire.Locate(ledger=self.directory.ledger)
        question = locate if self._cut_off is None else wire.PassOn(locate)
        own = asyncio.create_task(_ask_for_leader(self.channels[index], question, ATTEMPT_SECONDS))
        clock = asyncio.get_running_loop().time
        hopeless = clock() + DETOUR_SECONDS
        try:
            await asyncio.wait([own], timeout=WATCH_SECONDS)
            while self._calls and answers == self._answers:
                leader = index if self._cut_off is None else self._cut_off
                if (said := own.result() if own.done() else None) is not None and said.leader == leader:
                    return
                named = await self._leader_named(index, leader)
                if answers != self._answers:
                    return
                if named is not None and named != leader:
                    self._end_detour()
                    self.aim(named)
                elif named is not None and not own.done() and clock() > hopeless:
                    self._begin_detour(leader)
                    self.aim(self._next_after(index))
                elif own.done():
                    return
        finally:
            own.cancel()

    async def _leader_named(self, silent: int, suspect: int) -> int | None:
        """The first other leader that the other replicas name, or else `suspect` if they name that one."""
        others = [index for index in range(REPLICAS) if index != silent]
        asking = [asyncio.create_task(self._locate(index, LOCATE_SECONDS, suspect)) for index in others]
        named = None
        try:
            for answer in asyncio.as_completed(asking):
                if (said := await answer) and said.leader is not None and (named := said.leader) != suspect:
                    return named
        finally:
            for task in asking:
                task.cancel()
        await asyncio.sleep(WATCH_SECONDS / 4)
        return named

    async def _inspect_hidden(self, statuses: list[ReplicaStatus], timeout: float) -> None:
        """Fill in those that do not answer from here: a leader through a follower, and others through it."""

        def is_hidden(number: int | None) -> bool:
            return number is not None and statuses[number - 1].state == "unreachable"

        async def ask(via: int, request: wire.Inspect | wire.PassOn, number: int) -> None:
            hidden = statuses[number - 1]
            with contextlib.suppress(Unreachable, Refused):  # A Redirect is refused as the wrong reply.
                status: ReplicaStatus = await self.channels[via - 1].call(request, ReplicaStatus, timeout)
                if status.number == number:
                    detour = f"it is reached from here only through replica {via} ({hidden.problem})"
                    problem = "; ".join(filter(None, (detour, status.problem)))
                    statuses[number - 1] = replace(status, address=hidden.address, problem=problem)

        follower = next((status for status in statuses if is_hidden(status.follows)), None)
        if follower is not None and follower.follows is not None:
            await ask(follower.number, wire.PassOn(wire.Inspect()), follower.follows)
        await asyncio.gather(
            *(
                ask(follower.number, wire.PassOn(wire.Inspect(number - 1)), number)
                if follower is not None and follower.follows == leader.number
                else ask(leader.number, wire.Inspect(number - 1), number)
                for leader in statuses
                for number in filter(is_hidden, leader.hears)
            )
        )

    async def _inspect(self, index: int, timeout: float) -> ReplicaStatus:
        channel = self.channels[index]
        try:
            status: ReplicaStatus = await channel.call(wire.Inspect(), ReplicaStatus, timeout)
            if status.number != index + 1:
                raise Refused(f"{channel.address} is replica {status.number}; list the addresses in order")
            if status.peers != tuple(str(one.address) for one in self.channels):
                await self.directory.share(channel, timeout)
        except (Unreachable, Refused) as error:
            status = ReplicaStatus(
                index + 1, "unreachable", problem=str(error), untrusted=bool(channel.distrust)
            )
        if status.incarnation:
            self._restarts[index].heard(status.incarnation)
        restarts = max(status.restarts, self._restarts[index].recent)
        return replace(status, address=str(channel.address), restarts=restarts)


def _kept_running(
    task: asyncio.Task[None] | None, work: Callable[[], Coroutine[None, None, None]]
) -> asyncio.Task[None]:
    """Raises the error that ended it, if one did."""
    if task is not None and task.done() and not task.cancelled():
        task.result()
    return asyncio.create_task(work()) if task is None or task.done() else task


async def _ask_for_leader(
    channel: Channel, question: wire.Locate | wire.PassOn, timeout: float
) -> wire.Redirect | None:
    try:
        return await channel.call(question, wire.Redirect, timeout)
    except (Unreachable, Refused):
        return None


def _holds(replica: ReplicaStatus, op: int, health: Health) -> bool:
    leader = None if health.leader is None else health.replicas[health.leader - 1]
    return (
        leader is not None
        and replica.recovered
        and replica.identity == leader.identity
        and replica.matched >= op
    )
