"""One incarnation of a replica: performs the machine's effects on real sockets, files and timers.

Owns no rule of the protocol. A disk error ends the incarnation, and `process.py` starts the next.
"""

import asyncio
import contextlib
import itertools
import logging
import secrets
import shutil
import time
from collections.abc import Callable, Coroutine, Iterator
from functools import partial
from typing import Any

from msgspec.structs import replace

from rbfoundry.ledger.application import FORMAT_VERSION, Application, Converting
from rbfoundry.ledger.disk import REPLICAS, DiskUnusable
from rbfoundry.ledger.health import ReplicaStatus
from rbfoundry.ledger.lanes import Lane, Respond
from rbfoundry.ledger.machine import Lag, Machine
from rbfoundry.ledger.memory import Memory
from rbfoundry.ledger.messages import Message, Status
from rbfoundry.ledger.pace import missed_ticks
from rbfoundry.ledger.service import Service
from rbfoundry.ledger.space import Room, bulk_reserve
from rbfoundry.ledger.state import Command, Outcome, State, basis
from rbfoundry.ledger.storage.full import Overflow
from rbfoundry.ledger.storage.milestone import milestone_file
from rbfoundry.ledger.storage.segments import SyncJob
from rbfoundry.ledger.storage.table import RocksTable
from rbfoundry.ledger.storage.volume import Volume
from rbfoundry.ledger.timing import (
    GIVE_UP_TICKS,
    HOLD_SECONDS,
    IN_TOUCH_TICKS,
    INSPECT_SECONDS,
    PATIENCE_TICKS,
    ROUND_SECONDS,
    SILENT_SECONDS,
    TICK_SECONDS,
)
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.directory import Directory
from rbfoundry.net.transport import Channel, Refused
from rbfoundry.replica.conversion import Conversion
from rbfoundry.replica.refill import Refill
from rbfoundry.replica.scrubber import Scrubber, recheck, reread_the_rest
from rbfoundry.replica.snapshots import Lender
from rbfoundry.replica.statuses import state_name, status_of
from rbfoundry.system.syncer import Syncer

CHECKPOINT_TICKS = 40
SCRUB_SECONDS = 24 * 3600
MOST_FILES_A_LEADER_COPIES = 1000
"""For a scrub. Copying and opening so many stops it for 25 ms."""
MAX_BACKLOG = 20_000
"""Of the commands in one lane, and as many again of its queries."""
LAG_BYTES = {Lag.SOME: 1 << 20, Lag.MUCH: 8 << 20, Lag.HOPELESS: 256 << 20}
"""Where each begins. The last also takes a quarter of the state's size, and disk space for a second copy."""
MAX_DEFERRED = 16

_log = logging.getLogger(__name__)


def responder(answer: asyncio.Future[Outcome | None]) -> Respond:
    return lambda outcome: None if answer.done() else answer.set_result(outcome)


class Incarnation:
    def __init__(
        self,
        index: int,
        volume: Volume,
        directory: Directory,
        credentials: Credentials,
        application: Application,
        stopped: Memory | None,
    ) -> None:
        """`stopped` is that of an incarnation which a disk error, or making room, ended."""
        self._loop = asyncio.get_running_loop()
        self.volume = volume
        self._credentials = credentials
        self._application = application
        self._channels = directory.channels(credentials)
        self._table = Overflow(volume.table)
        state = State(self._table, application)
        commit = max(state.applied.op, volume.floor)
        self.machine = Machine(index, secrets.randbits(63), volume, commit, directory, time.time_ns() // 1000)
        self.machine.load(volume.table)
        if stopped is not None:
            self.machine.resume(stopped)
        self.machine.is_old = volume.is_old and self.machine.status is not Status.RECOVERED
        self.service = Service(self.machine, state, time.monotonic)
        self.lender = Lender(volume, self.fail)
        self._measure_space()
        self._ended = False
        self.failure: asyncio.Future[Exception] = self._loop.create_future()
        self._tasks: set[asyncio.Task[None]] = set()
        self._turn_due = self._apply_due = self._is_in_round = False
        self._syncing = self._fetching = self._converting = False
        self.is_applying = False
        """Whether its last turn at applying left saved entries over."""
        self._refill = Refill(self.machine, volume, self._connect, self._install)
        self._conversion = Conversion(volume)
        self._scrub_at = 0 if volume.is_scrubbing else time.monotonic() + SCRUB_SECONDS
        self._doubts: set[bytes] = set()
        """The keys near which borrowers have found damage."""
        self._settle_due = True
        """A recovered replica's folder is the original. Noted often, as a chmod can look like a copy."""
        self._leader: int | None = None
        self.leader_changed: asyncio.Future[None] = self._loop.create_future()
        self._shown: tuple[str, int] | None = None
        self._ticked_at = self._sent_at = time.monotonic()
        self._syncer = Syncer()
        self._spawn(self._tick())
        self._spawn(self._scrub())
        self._spawn(Scrubber().run(volume))
        self._spawn(reread_the_rest(volume))
        self._spawn(self.lender.end_idle_loans())
        self._ask_for_turn()

    # Calls from the network

    def receive(self, message: Message) -> None:
        if not self._ended:
            with self._step():
                self.machine.receive(message)

    def suspect(self, index: int) -> None:
        with self._step():
            self.machine.suspect(index)

    def has_room(self, needed: Room, lane: Lane) -> bool:
        return self.machine.quorum_room >= needed and self.service.commands_waiting(lane) < MAX_BACKLOG

    def save(
        self, command: Command, lane: Lane, is_wanted: Callable[[], bool]
    ) -> asyncio.Future[Outcome | None]:
        """If the future is cancelled while the command waits for its turn, that is not logged."""
        respond = responder(outcome := self._loop.create_future())
        submit = partial(
            self.service.submit, command, respond, lane, lambda: not outcome.done() and is_wanted()
        )
        self.serve(submit, respond)
        return outcome

    def serve(self, begin: Callable[[], None], respond: Respond) -> None:
        if not self._ended:
            with self._step():
                begin()
        if self._ended:
            respond(None)

    @property
    def leader(self) -> int | None:
        """The one to whom it sends clients."""
        return None if self._ended or self._leader is None else self.machine.leader

    async def locate(self, suspect: int | None = None) -> wire.Redirect:
        until = time.monotonic() + HOLD_SECONDS
        while self._leader in (None, suspect) and (left := until - time.monotonic()) > 0:
            await asyncio.wait([self.leader_changed], timeout=left)
        return wire.Redirect(self.leader)

    def attest(self, attest: wire.Attest | wire.Invite) -> None:
        if attest.incarnation != self.machine.incarnation or self._ended:
            raise Refused("the replica restarted while it was being attested")
        with self._step():
            try:
                if isinstance(attest, wire.Invite):
                    self.machine.invite(attest.identity)
                    return
                self.machine.attest(attest.identity)
                _log.warning("replica %d was attested into %s", self.machine.index + 1, attest.identity)
                return
            except ValueError as error:
                problem = str(error)
        raise Refused(problem if not self.failure.done() else "the replica's disk failed")

    async def lend(self, borrow: wire.Borrow) -> wire.Loan:
        if borrow.format < FORMAT_VERSION:
            raise Refused(f"the ledger has format {FORMAT_VERSION}: upgrade whatever asked for a copy of it")
        if self.machine.status is not Status.RECOVERED and self.machine.leadership is None:
            raise Refused(
                f"replica {self.machine.index + 1} has yet to recover, so its state may be a copy's"
            )
        if self.machine.diverged:
            raise Refused(f"replica {self.machine.index + 1} has yet to copy the state that was upgraded")
        if self._table.error is not None:
            raise Refused(f"the disk of replica {self.machine.index + 1} is too full to make a snapshot")
        until = time.monotonic() + INSPECT_SECONDS
        while self.service.state.applied.op < borrow.through and time.monotonic() < until:
            await asyncio.sleep(TICK_SECONDS / 5)
        is_full = False
        try:
            # A flush that failed would end this incarnation, which can still serve queries.
            if not (is_full := not self._ended and not self.volume.has_room_to_copy()):
                await self._flush()
            elif not borrow.or_rows:
                raise Refused(f"the disk of replica {self.machine.index + 1} is too full to make a snapshot")
        except (OSError, DiskUnusable) as error:
            self.fail(error)
        identity, applied = self.volume.meta.identity, self.service.state.applied
        if identity is not None and applied.op >= borrow.through and not (self._ended or self._table.error):
            self._scrub_at = 0  # If the borrower would find damage, so will this replica.
            with self._step():
                return self.lender.lend(identity, applied, is_full)
        raise Refused(f"replica {self.machine.index + 1} has no snapshot through entry {borrow.through}")

    def doubt(self, near: bytes) -> bool:
        self._doubts.add(near)
        return True

    @property
    def is_ready(self) -> bool:
        """Another thread asks, perhaps while a disk holds up the loop."""
        return self.machine.is_current and time.monotonic() - self._ticked_at < GIVE_UP_TICKS * TICK_SECONDS

    def status(self) -> ReplicaStatus:
        status = status_of(self.machine, self.volume, self.service.state.applied.op)
        return replace(
            status, free_bytes=self._free_bytes, bulk_reserve=self._bulk_reserve, problem=self._problem()
        )

    def _problem(self) -> str | None:
        if self.machine.is_old and self.machine.leader is None and not self.volume.meta.blank:
            return (
                "its folder is older than what it has saved, so it counts as a lost disk. To start without "
                f"the later records, delete {milestone_file(self.volume.folder)} and restart it"
            )
        if self._converting:
            return self._conversion.problem
        return self._refill.short_of_room if self.machine.snapshot_source is not None else None

    async def close(self) -> None:
        self._ended = True
        self._syncer.stop()
        self.service.dismiss()
        self.leader_changed.set_result(None)
        self.leader_changed = self._loop.create_future()
        for channel in self._channels:
            channel.close()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        self.lender.close()

    # Effects

    @contextlib.contextmanager
    def _step(self) -> Iterator[None]:
        """Give the machine an input. Its effects wait for the next turn, so that inputs share a batch."""
        try:
            yield
        except Exception as error:
            self.fail(error)
        self._ask_for_turn()

    def fail(self, error: Exception) -> None:
        """After an error nothing more leaves this incarnation, since its memory and its disk may disagree."""
        self._ended = True
        if not self.failure.done():
            self.failure.set_result(error)

    def _ask_for_turn(self) -> None:
        if not self._turn_due:
            self._turn_due = True
            self._loop.call_soon(self._turn)

    def _turn(self) -> None:
        self._turn_due = False
        if self._ended:
            return
        machine = self.machine
        try:
            self._admit()
            if machine.leadership and time.monotonic() > self._sent_at + IN_TOUCH_TICKS * TICK_SECONDS / 2:
                machine.leadership.call_roll()  # A busy loop ticks seldom, but its followers' may not.
            if messages := machine.flush():
                self._sent_at = time.monotonic()
            if self._settle_due and machine.status is Status.RECOVERED:
                self._settle_due = False
                self.volume.settle()
            self.volume.note_synced()
            for receiver, message in messages:
                self._channels[receiver].send(message)
            if not self._syncing and machine.log.synced < machine.log.last.op:
                self._syncing = True
                job = self.volume.log.begin_sync()
                self._syncer.start(job.run, partial(self._synced, job))
            if not self._fetching and machine.snapshot_source is not None:
                self._fetching = True
                self._spawn(self._fetch_snapshot(machine.snapshot_source))
            self.volume.note_commit(machine.commit)
            # Applying is the slow part, so it waits until the messages and the sync are on their way.
            if not self._apply_due:
                self._apply_due = True
                self._loop.call_soon(self._apply)
        except Exception as error:
            self.fail(error)
        leading = machine.leadership
        named = leading is None or (leading.has_support(IN_TOUCH_TICKS) and not leading.caretaker)
        if (leader := machine.leader if named else None) != self._leader:
            self._leader = leader
            self.leader_changed.set_result(None)
            self.leader_changed = self._loop.create_future()
        if (shown := (state_name(machine), machine.view)) != self._shown:
            if self._shown and self._shown[0] == "leader":
                _log.warning("replica %d stops leading: %s", machine.index + 1, machine.why_deposed)
            self._shown = shown
            _log.info("replica %d is %s in view %d", machine.index + 1, *shown)

    def _admit(self) -> None:
        """A round of messages and syncs costs as much as several commands, so batches share few rounds."""

        def end_round() -> None:
            self._is_in_round = False
            self._ask_for_turn()

        if self.service.awaits_admission(Lane.BULK):
            self.service.admit(Lane.BULK)
        if not self._is_in_round and self.service.awaits_admission(Lane.BATCH):
            self._is_in_round = True
            self._loop.call_later(ROUND_SECONDS, end_round)
            self.service.admit(Lane.BATCH)

    def _apply(self) -> None:
        """The leader waits for a follower's acknowledgement, so its state comes second if nobody reads."""
        machine, self._apply_due = self.machine, False
        if self._converting:
            return
        if machine.leader not in (None, machine.index):
            is_near = machine.commit - self.service.state.applied.op < MAX_DEFERRED
            if self._syncing and is_near and not self.service.has_reads:
                return
            if machine.diverged or (self._refill.is_downloading and machine.snapshot_source is not None):
                return  # This state is about to be replaced.
        try:
            applied = self.service.state.applied
            is_more = not self._ended and self.service.advance()
            self.is_applying = self.service.state.applied.op < machine.commit
            if is_more or (
                self.service.state.applied != applied and self.service.awaits_admission(Lane.BULK)
            ):
                self._ask_for_turn()
            elif not (self._ended or self._table.error) and (converter := self.service.due_conversion()):
                self._converting = True
                self._spawn(self._convert(converter))
        except Exception as error:
            self.fail(error)

    def _synced(self, job: SyncJob, error: Exception | None) -> None:
        if error is not None:
            self.fail(error)
            return
        self._syncing = False
        self.volume.log.end_sync(job)
        self._turn()

    async def _tick(self) -> None:
        for ticks in itertools.count(1):
            worked = time.thread_time()
            await asyncio.sleep(TICK_SECONDS)
            if self._ended:
                return
            before, self._ticked_at = self._ticked_at, time.monotonic()
            passed, worked = self._ticked_at - before, time.thread_time() - worked
            if self.machine.leadership and passed > IN_TOUCH_TICKS * TICK_SECONDS:
                _log.info("the leader's tick took %.1f s, in which it computed for %.1f s", passed, worked)
            with self._step():
                self.machine.lag = self._lag()
                self.machine.tick(missed_ticks(passed, worked))
                if ticks % 4 == 0:
                    self._settle_due = True
                    self._measure_space()
                # Replicas that share a disk take turns.
                if (ticks + self.machine.index * CHECKPOINT_TICKS // REPLICAS) % CHECKPOINT_TICKS == 0:
                    self._checkpoint()

    async def _scrub(self) -> None:
        while not self._ended:
            await asyncio.sleep(TICK_SECONDS / 4 if self.volume.scrub() else 5 * TICK_SECONDS)
            if self._doubts and self._table.error is None and self.volume.has_room_to_copy():
                await self._flush()
                if not self._ended:
                    await recheck(self.volume, self._doubts.pop())
            if time.monotonic() > self._scrub_at and self.machine.room is Room.BULK:
                self._scrub_at = time.monotonic() + SCRUB_SECONDS
                await self._flush()
                if not self._ended:
                    is_costly = self.volume.table.file_count > MOST_FILES_A_LEADER_COPIES
                    self.volume.begin_scrub(in_place=is_costly and self.machine.leadership is not None)

    async def _flush(self) -> None:
        """Copying the table stops this loop until it is flushed, so most of that is done beforehand."""
        if not self._ended:
            self.volume.table.flush(wait=False)
        while not self._ended and self.volume.table.flushing:
            await asyncio.sleep(TICK_SECONDS / 5)

    def _lag(self) -> Lag:
        if self._conversion.is_pausing:
            return Lag.SOME
        log = self.volume.log
        backlog = log.bytes_after(self.service.state.applied.op) - log.bytes_after(self.machine.commit)
        if backlog < LAG_BYTES[Lag.MUCH]:
            return Lag.LITTLE if backlog < LAG_BYTES[Lag.SOME] else Lag.SOME
        size = self.volume.table.size_bytes
        has_room = self._free_bytes > 2 * (size + backlog)
        return Lag.HOPELESS if has_room and backlog > max(size // 4, LAG_BYTES[Lag.HOPELESS]) else Lag.MUCH

    def _measure_space(self) -> None:
        disk = shutil.disk_usage(self.volume.folder)
        self._free_bytes = disk.free
        self._bulk_reserve = bulk_reserve(disk.total, self.volume.table.size_bytes)
        self.machine.room = Room.left(disk.free, self._bulk_reserve)

    def _checkpoint(self) -> None:
        machine, position = self.machine, self.service.state.applied
        has_caught_up = (
            machine.is_current and position.view == machine.view and machine.snapshot_source is None
        )
        if has_caught_up and not self._fetching and self.volume.incoming.exists():
            self._fetching = True
            self._spawn(self._fetch_snapshot(None))
        if self._table.error is not None and self.machine.room is not Room.NONE:
            raise self._table.error  # There is room to open the table again.
        if self._table.error is not None or self.machine.quorum_room is Room.NONE:
            return
        needed = applied = position.op
        if self.machine.leadership is not None:
            needed = self.machine.leadership.oldest_needed(PATIENCE_TICKS)
        try:
            self.volume.checkpoint(applied, needed)
        except OSError as error:
            self._table.begin(error)

    async def _fetch_snapshot(self, source: int | None) -> None:
        try:
            if source is None:
                await self._refill.give_up()
            else:
                await self._refill.fetch(source, self.service.state.applied.op)
        finally:
            self._fetching = False

    def _connect(self, index: int) -> Channel:
        return Channel(self._channels[index].address, self._credentials, Role.REPLICA, SILENT_SECONDS)

    def _install(self, loan: wire.Loan, table: RocksTable) -> bool:
        machine, applied = self.machine, self.service.state.applied.op
        if self._ended or not machine.accepts_snapshot(
            loan.identity, loan.view, loan.position.op, applied, basis(table)
        ):
            return False
        with self._step():
            machine.restoring(loan.position)
            self._switch_to(table)
            machine.load(table)
            _log.info("replica %d installed a snapshot at entry %d", machine.index + 1, loan.position.op)
        return True

    async def _convert(self, converter: Converting) -> None:
        """It applies nothing meanwhile. A snapshot may still take the place of the state."""
        state = self.service.state
        await self._flush()
        if self._ended:
            return
        if (copy := await self._conversion.converted_copy(converter)) is None:
            self.machine.step_aside()
            await self._conversion.pause()
        elif not self._ended and self.service.state is state:
            self._switch_to(RocksTable(self.volume.take(copy)))
        self._conversion.discard()
        self._converting = False
        self._ask_for_turn()

    def _switch_to(self, table: RocksTable) -> None:
        self.volume.install(table)
        self._table = Overflow(table)
        self.service.state = State(self._table, self._application)

    def _spawn(self, work: Coroutine[Any, Any, None]) -> None:
        def finished(task: asyncio.Task[None]) -> None:
            self._tasks.discard(task)
            if not task.cancelled() and isinstance(error := task.exception(), Exception):
                self.fail(error)

        task = self._loop.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(finished)
