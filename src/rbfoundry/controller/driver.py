"""Gives the machine a clock, sockets and a disk, and performs its effects. `Controller` adds the calls."""

import asyncio
import logging
import math
import os
import secrets
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Self
from weakref import WeakValueDictionary

from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.certificates.addresses import split_address
from rbfoundry.controller.certificates.changes import check_pair
from rbfoundry.controller.config import Limits
from rbfoundry.controller.effects import Surroundings
from rbfoundry.controller.group import NEEDS_ARCHIVE, Group, Keys
from rbfoundry.controller.links import Links
from rbfoundry.controller.node.messages import Verdict
from rbfoundry.controller.sending import Broadcast, Sending, verdicts_in
from rbfoundry.controller.storage.disk import DATABASE, Damaged, Disk, Outdated
from rbfoundry.controller.storage.saver import Saver
from rbfoundry.controller.storage.seal import fingerprint, renew_seal
from rbfoundry.controller.storage.store import MemoryStore, Store
from rbfoundry.controller.streams.member import Machine
from rbfoundry.controller.streams.reading.readers import Reader
from rbfoundry.controller.streams.starting.opening import has_run_on
from rbfoundry.controller.upgrade.migration import migrate_folder, take_archive
from rbfoundry.core.errors import InputError
from rbfoundry.system.listening import bind
from rbfoundry.system.unshared import unshared

_log = logging.getLogger("rbfoundry.live")
_TIMER_STEP_SECONDS = 0.001  # a loop may round a shorter pause down to none, and spin
_LOOK_SECONDS = 0.1  # between two looks at whether a removed member still relays


class ControllerStopped(RuntimeError):
    """The controller was closed, or it failed; then the cause says why."""


class Removed(ControllerStopped):
    """The group has begun an epoch without this member."""


@dataclass
class Outcome:
    """How one run has ended, for calls that outlast it."""

    failure: ControllerStopped | None = None


def listen(address: str, *, own_name: bool = False) -> socket.socket:
    return bind(*split_address(address), own_name=own_name)


class Driver:
    """An asynchronous context manager. It stops for good at the first error of its disk or its machine."""

    machine_class = Machine
    surroundings = Surroundings(
        time.monotonic, time.time_ns, secrets.token_bytes, processor_seconds=lambda: time.thread_time()
    )

    def __init__(
        self,
        bundle: Bundle,
        group: Group,
        keys: Keys,
        folder: Path,
        *,
        first_start: bool = False,
        archive: Path | None = None,
        listening: str | socket.socket | None = None,
        limits: Limits = Limits(),  # noqa: B008 - it is frozen
        on_alarm: Callable[[str], None] = _log.warning,
    ) -> None:
        self._entry = group.entry_of(keys, or_former=Path(folder, DATABASE).exists())
        self.check_bundle(bundle, group)
        if not (group.certificate.generation or Path(folder, DATABASE).exists()):
            raise InputError(
                f"epoch {group.epoch} of group {group.name} {NEEDS_ARCHIVE}. If the group never ran, make "
                "the archive with --empty"
            )
        self.folder, self.alarms_raised = Path(folder).absolute(), 0
        self.on_verdict: Callable[[Verdict], None] | None = None  # on each of this member's broadcasts
        self.required_position: int | None = None  # the start is refused unless a reader can go on from it
        self._bundle, self._group, self._keys, self._limits = bundle, group, keys, limits
        self._first_start, self._listening, self._on_alarm = first_start, listening, on_alarm
        self._archive = archive
        self._resources = ExitStack()
        self._running = self._readable = False
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = math.inf
        self._saver: Saver | None = None
        self._syncs = 0  # that have ended
        self._begin_run()

    def _begin_run(self) -> None:
        """Calls of an earlier run may still be under way, and must get nothing of this one."""
        self._turn_due = self._syncing = False
        self._failure: Exception | None = None
        self._outcome = Outcome()
        self._stays_until = math.inf  # once it has been removed
        self._turns = asyncio.Lock(), asyncio.Lock()  # so that progress wakes one caller of each lane
        self._progress, self._news = asyncio.Event(), asyncio.Event()  # of any kind; for readers
        self._unconfirmed: dict[str, asyncio.Event] = {}
        self._named_readers: WeakValueDictionary[str, Reader] = WeakValueDictionary()  # the newest of each

    def check_bundle(self, bundle: Bundle, group: Group) -> None:
        check_pair(group.certificate)
        bundle.check(group.certificate)

    def open_store(self, folder: Path) -> Store:
        try:
            return Disk(folder)
        except Outdated:
            if self._first_start:
                raise InputError(f"{folder} has been used, so this is not a first start") from None
        migrate_folder(folder, self._keys.member, self._group.chain, self._archive, self._rehearse)
        return Disk(folder)

    def _rehearse(self, draft: Store) -> Machine:
        """A start that will be refused must leave an earlier release's folder as it is."""
        machine = self._open_machine(draft, first_start=False)
        if not isinstance(self._listening, socket.socket):
            self._listen(machine).close()
        return machine

    def _open_machine(self, store: Store, first_start: bool, mark: str = "") -> Machine:
        given = self._keys, self._group.chain, self._bundle
        world, drained = self.surroundings._replace(fingerprint=mark), self._group.drained or ()
        machine = self.machine_class(
            *given, store, world, self._limits, first_start=first_start, drained=drained
        )
        if self.required_position is not None:
            machine.open_reader(self.required_position)
        return machine

    def _listen(self, machine: Machine) -> socket.socket:
        if isinstance(self._listening, socket.socket):
            return self._listening
        address = self._group.address_of(machine.chain.latest.entry(self._keys.public) or self._entry)
        return listen(self._listening or address, own_name=not self._listening)

    async def __aenter__(self) -> Self:
        if self._running:
            raise InputError(f"this controller is running on {self.folder}: leave it before entering again")
        self._loop = asyncio.get_running_loop()
        self._begin_run()
        try:
            try:
                self._start(self._first_start)
            except Damaged:
                self._start(first_start=False)  # which sets the damaged files aside
        except OSError as error:
            self._failure = error
            raise self._stopped() from error
        return self

    def _start(self, first_start: bool) -> None:
        group, keys = self._group, self._keys
        with ExitStack() as resources, ExitStack() as if_refused:
            self._store = store = self.open_store(self.folder)
            resources.callback(store.close)
            if isinstance(store, Disk):
                resources.enter_context(unshared(self.folder.stat()))
            damaged = store.set_aside if isinstance(store, Disk) else None
            alarm = (
                "the history was damaged, so this member starts afresh: "
                f"unless the disk is nearly full, its files are in {damaged}"
            )
            if damaged:  # no later start would know
                if_refused.callback(self._on_alarm, alarm)
            mark = fingerprint(self.folder) if isinstance(store, Disk) else ""
            if isinstance(store, Disk) and not has_run_on(store, mark):
                store.check()  # a copy may be torn or mixed, and peers would take it for a holder
            self.machine = self._open_machine(store, first_start and not damaged, mark)
            if self._archive:
                take_archive(self.machine, self._archive)
            listening = self._listen(self.machine)
            resources.callback(listening.close)
            if listening is not self._listening:
                resources.enter_context(unshared(os.fstat(listening.fileno())))
            self.sending = Sending(self.machine)
            self.links = Links(self.machine, group, keys, self._limits, self._run)
            resources.callback(self.links.close)
            if not isinstance(store, MemoryStore):
                self._saver = Saver(store.sync, self._on_synced)
                resources.callback(self._saver.stop)
            self._running = self._readable = True
            self.links.start(listening)
            self.wake()
            if damaged:
                self.alarm(alarm)
            if_refused.pop_all()
            self._resources = resources.pop_all()

    async def __aexit__(self, *_: object) -> None:
        with self._resources:
            try:
                self._readable = False
                self._halt()
                known = self._failure
                if self._syncing and self._saver:
                    await self._saver.finish()
                if self._failure and not known:
                    raise self._failure
                if self._failure is None and not self._syncing:  # else the last sync's result is lost
                    self.machine.close()
                    self._store.sync()
                    self.machine.synced()
                    self._perform()
                    if isinstance(self._store, Disk):
                        renew_seal(self.folder)
            except Exception as error:
                self._failure = error
                raise self._stopped() from error
            finally:
                self._release_callers()

    def _halt(self) -> None:
        self._running = False
        self.links.close()
        if self._timer is not None:
            self._timer.cancel()
        self._timer, self._timer_at = None, math.inf

    def fail(self, error: Exception) -> None:
        """Stop at once and save nothing more. A member that cannot write, or has a bug, must not go on."""
        self._failure, self._readable = self._failure or error, False
        self._halt()
        self._release_callers()

    def _fail_in_a_step(self, error: BaseException) -> None:
        """A signal's handler can raise between any two lines. That too leaves half a step, and goes on."""
        if isinstance(error, Exception):
            self.fail(error)
        else:
            self._syncing = False  # Its result may have been lost. Closing the store waits for a sync.
            self.fail(RuntimeError(f"{type(error).__name__} has interrupted it"))
            raise error

    def alarm(self, text: str) -> None:
        self._run(self.machine.alarm, text)

    def _release_callers(self) -> None:
        self._outcome.failure = self._stopped() if self._failure else None
        self.sending.give_up(self._stopped())
        for event in (self._progress, self._news, *self._unconfirmed.values()):
            event.set()

    def _stopped(self) -> ControllerStopped:
        if self._failure is not None:
            error = ControllerStopped(f"the controller failed: {self._failure}")
            error.__cause__ = self._failure
            return error
        if hasattr(self, "machine") and self.machine.removed:
            if (name := self._keys.member) in self.machine.chain.latest.names:
                return Removed(f"the key of {name} has been replaced: restart it with its new key")
            return Removed(f"{name} has been removed from group {self._group.name}")
        return ControllerStopped("the controller is not running")

    def _check_running(self) -> None:
        if not self._running:
            raise self._stopped()

    async def _wait_for_progress(self) -> None:
        self._progress.clear()
        await self._progress.wait()

    async def _wait_for_room(self, broadcast: Broadcast) -> None:
        try:
            async with self._turns[broadcast.urgent]:
                while self.sending.lacks_room(broadcast):
                    await self._wait_for_progress()
        finally:
            self.sending.cancel(broadcast)

    # Driving the machine.

    def _run(self, action: Callable[..., object], *arguments: object) -> None:
        if self._running:
            try:
                action(*arguments)
            except BaseException as error:
                self._fail_in_a_step(error)
            self.wake()

    @contextmanager
    def _calling(self) -> Iterator[None]:
        """Around a program's call. Even one that only reads may be the first to meet a failed write."""
        try:
            yield
        except OSError as error:
            self.fail(error)
            raise self._stopped() from error
        except BaseException as error:
            if not isinstance(error, Exception):
                self._fail_in_a_step(error)
            raise

    def wake(self) -> None:
        """Give the machine a turn, once this round of the event loop has given it all its inputs."""
        if not self._turn_due:
            self._turn_due = True
            self._loop.call_soon(self._turn)

    def _turn(self) -> None:
        self._turn_due = False
        if self._running:
            try:
                began, events, is_idle = time.thread_time(), self.machine.log.last, self._syncing
                if not self.machine.tick():
                    self._perform()
                elif self._saver is None:
                    self._store.sync()
                    self._on_synced(None)
                else:
                    self._syncing = True
                    self._saver.start()
                    if self._syncing:
                        self._perform()
                if not is_idle:  # During a sync, the frames' work is still to come.
                    seconds = time.thread_time() - began
                    self.links.end_turn(seconds, has_delivered=self.machine.log.last > events)
            except BaseException as error:
                self._fail_in_a_step(error)

    def _on_synced(self, error: Exception | None) -> None:
        self._syncs, self._syncing = self._syncs + 1, False
        self._progress.set()
        try:
            if error is not None:
                raise error
            if self._failure is None:
                self.machine.synced()
                self._perform()
        except BaseException as failure:
            self._fail_in_a_step(failure)

    def _perform(self) -> None:
        effects = self.machine.effects()
        for key, frame in effects.frames:
            self.links.send(key, frame)
        for key in effects.hang_up:
            self.links.hang_up(key)
        self.sending.answer(effects)
        for verdict in verdicts_in(effects) if self._unconfirmed or self.on_verdict else ():
            if verdict.id in self._unconfirmed:
                self._unconfirmed.pop(verdict.id).set()
            if self.on_verdict is not None:
                self.on_verdict(verdict)
        for text in effects.alarms:
            self.alarms_raised += 1
            self._on_alarm(text)
        if effects.readable:
            self._news.set()
        self._progress.set()
        if effects.regrouped and self._running:
            self.links.regroup()
        if self.machine.removed and self.machine.deadline == math.inf and not self._syncing:
            self._leave()
        if self._running:
            self.sending.fill_room()
            self.set_timer()

    def _leave(self) -> None:
        """The removed member's last events are on the disk, and its last frames have left.

        It goes on relaying for a while, since other removed members may hear of the closing through it.
        """
        now = self.surroundings.monotonic()
        self._stays_until = min(self._stays_until, now + self._limits.silence_seconds)
        if self._running and now < self._stays_until and any(self.links.router.relay.open.values()):
            self._timer = self._timer or self._loop.call_later(_LOOK_SECONDS, self._on_timer)
        else:
            self._halt()
            self._release_callers()

    def set_timer(self) -> None:
        now = self.surroundings.monotonic()
        deadline = now + self._limits.timing.stall if self._syncing else self.machine.deadline
        if (pause := deadline - now) <= 0:
            self.wake()
        elif deadline < self._timer_at:
            if self._timer is not None:
                self._timer.cancel()
            self._timer_at = deadline
            self._timer = self._loop.call_later(max(pause, _TIMER_STEP_SECONDS), self._on_timer)

    def _on_timer(self) -> None:
        self._timer, self._timer_at = None, math.inf
        if self._syncing:
            self._run(self.machine.health)  # which raises the alarm if the disk hangs
        self.wake()
