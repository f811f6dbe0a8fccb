"""The controller that a program embeds. It gives the machine a clock, sockets and a disk."""

import asyncio
import logging
import secrets
import socket
import threading
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Self

from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.config import Config, Limits, check_payload
from rbfoundry.controller.disk import Disk
from rbfoundry.controller.events import Event, Health
from rbfoundry.controller.group import Group, Keys, split_address
from rbfoundry.controller.links import Links
from rbfoundry.controller.machine.member import Effects, Machine
from rbfoundry.controller.machine.store import MemoryStore, Store, Surroundings
from rbfoundry.controller.machine.wire import TAG
from rbfoundry.system.listening import bind
from rbfoundry.system.syncer import Syncer

_log = logging.getLogger("rbfoundry.live")
# The event loop waits for a quicker disk, since more inputs then share each sync. But any disk can hang.
_QUICK_SYNC_SECONDS, _LONGEST_WAIT_SECONDS = 0.003, 0.02


class ControllerStopped(RuntimeError):
    """The controller was closed, or it failed; then the cause says why."""


def listen(address: str, *, own_name: bool = False) -> socket.socket:
    return bind(*split_address(address), own_name=own_name)


class Controller:
    """One member of a group. Use it as `async with Controller(bundle, group, keys, folder) as node:`.

    `first_start` is the caller's word that this member has never run before. It is refused if `folder` has
    been used, and must not be given after a disk is lost. `listening` replaces the address in the group file.
    """

    machine_class = Machine
    surroundings = Surroundings(time.monotonic, time.time_ns, secrets.token_bytes, time.thread_time)

    def __init__(
        self,
        bundle: Bundle,
        group: Group,
        keys: Keys,
        folder: Path,
        *,
        first_start: bool = False,
        listening: str | socket.socket | None = None,
        limits: Limits = Limits(),  # noqa: B008 - it is frozen
        on_alarm: Callable[[str], None] = _log.warning,
    ) -> None:
        self.on_confirmed: Callable[[str], None] | None = None  # is given each id that n - f members have
        self._limits = limits
        self._config = self.configure(bundle, group, keys)
        self.folder, self._first_start, self._on_alarm = Path(folder), first_start, on_alarm
        self._listening, self._by_own_name = (
            listening or group.members[self._config.me].address,
            not listening,
        )
        self._resources = ExitStack()
        self._running = self._flush_due = self._sync_due = False
        self._failure: Exception | None = None
        self._syncer: Syncer | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._tick_at = 0.0
        self._sync_seconds = 1.5 * _QUICK_SYNC_SECONDS  # a running mean
        self._sync_ended = threading.Event()
        self._turns = asyncio.Lock(), asyncio.Lock()  # fair, so callers who wait for room keep their order
        self._room, self._news, self._synced = asyncio.Event(), asyncio.Event(), asyncio.Event()
        self._told: object = None  # what those who wait for `_news` have last been told
        self._unaccepted: dict[str, asyncio.Future[str]] = {}
        self._unconfirmed: defaultdict[str, asyncio.Event] = defaultdict(asyncio.Event)

    def configure(self, bundle: Bundle, group: Group, keys: Keys) -> Config:
        return Config(bundle.protocol_for(group.models), group, keys, self._limits)

    def open_store(self, folder: Path) -> Store:
        return Disk(folder)

    async def __aenter__(self) -> Self:
        self._loop = asyncio.get_running_loop()
        with ExitStack() as resources:
            self._store = store = self.open_store(self.folder)
            resources.callback(store.close)
            listening = self._listening
            if isinstance(listening, str):
                listening = listen(listening, own_name=self._by_own_name)
            resources.callback(listening.close)
            self.machine = self.machine_class(
                self._config, store, self.surroundings, first_start=self._first_start
            )
            self.links = Links(self.machine, self._run)
            resources.callback(self.links.close)
            if not isinstance(store, MemoryStore):
                self._syncer = Syncer()
                resources.callback(self._syncer.stop)
            self._save_now()
            self._running, self._dialed_epoch = True, self.machine.saved_epoch
            self._synced.set()
            self.links.start(listening)
            self.wake()
            self._resources = resources.pop_all()
        return self

    async def __aexit__(self, *_: object) -> None:
        with self._resources:
            try:
                self._halt()
                await self._synced.wait()
                if self._failure is None:
                    self.machine.close()
                    self._save_now()
            finally:
                self._release_callers()

    def _save_now(self) -> None:
        self.machine.may_commit = True
        while True:
            self._tell(effects := self.machine.flush())
            if not effects.sync:
                return
            self._store.sync()
            self.machine.synced()

    def _halt(self) -> None:
        self._running = False
        self.links.close()
        if self._timer is not None:
            self._timer.cancel()

    def fail(self, error: Exception) -> None:
        """Stop at once and save nothing more. A member that cannot write, or has a bug, must not go on."""
        self._failure = self._failure or error
        self._halt()
        self._release_callers()

    def _release_callers(self) -> None:
        for future in self._unaccepted.values():
            if not future.done():
                future.set_exception(self._stopped())
        for event in (self._room, self._news, *self._unconfirmed.values()):
            event.set()

    def _stopped(self) -> ControllerStopped:
        error = ControllerStopped(
            f"the controller failed: {self._failure}" if self._failure else "it is not running"
        )
        error.__cause__ = self._failure
        return error

    def _check_running(self) -> None:
        if not self._running:
            raise self._stopped()

    # Driving the machine.

    def _run(self, action: Callable[..., object], *arguments: object) -> None:
        if self._running:
            try:
                action(*arguments)
                for text in self.machine.take_alarms():  # `health` shows their cause already
                    self._on_alarm(text)
            except Exception as error:
                self.fail(error)
            self.wake()

    def wake(self) -> None:
        """Flush the machine once this turn of the event loop has given it all its inputs."""
        if not (self._flush_due or self._sync_due):  # a sync begins with a flush
            self._flush_due = True
            self._loop.call_soon(self._flush)

    def _flush(self) -> None:
        self._flush_due = False
        is_quick = self._syncer is not None and self._sync_seconds <= _QUICK_SYNC_SECONDS
        if self._carry_out(may_commit=not is_quick):
            self._start_sync()
        elif is_quick and self.machine.wants_commit and not self._sync_due:
            # First the program gets its events, and all that came during the last sync joins this one.
            self._sync_due = True
            self._loop.call_soon(self._commit)

    def _carry_out(self, *, may_commit: bool) -> bool:
        """Returns whether the store has been committed."""
        if not self._running:
            return False
        try:
            self.machine.may_commit = may_commit
            effects = self.machine.flush()
            for name, frames in effects.frames.items():
                self.links.send(name, frames)
            self.links.charge_for(effects.served)
            for name in effects.hang_up:
                self.links.drop(name)
            self._tell(effects)
            self._set_timer()
        except Exception as error:
            self.fail(error)
            return False
        return effects.sync

    def _sync(self) -> None:
        began = time.monotonic()
        self._store.sync()
        self._sync_seconds += (time.monotonic() - began - self._sync_seconds) / 16
        self._sync_ended.set()

    def _commit(self) -> None:
        self._sync_due = False
        if self._carry_out(may_commit=True):
            self._start_sync()
            self._sync_ended.wait(_LONGEST_WAIT_SECONDS)

    def _start_sync(self) -> None:
        self._synced.clear()
        self._sync_ended.clear()
        if self._syncer is None:
            self._loop.call_soon(self._on_synced, None)
        else:
            self._syncer.start(self._sync, self._on_synced)

    def _on_synced(self, error: Exception | None) -> None:
        self._synced.set()
        if error is not None:
            self.fail(error)
        elif self._failure is None:
            self.machine.synced()
            self._flush()

    def _tell(self, effects: Effects) -> None:
        for value_id in effects.accepted:
            if (future := self._unaccepted.pop(value_id, None)) is not None and not future.done():
                future.set_result(value_id)
        for value_id in effects.confirmed:
            self._room.set()
            for known_as in value_id, value_id[: 2 * TAG.size]:  # version 0.3.0 gave only the tag
                if known_as in self._unconfirmed:
                    self._unconfirmed.pop(known_as).set()
            if self.on_confirmed is not None:
                self._loop.call_soon(self.on_confirmed, value_id)  # after whoever waits for its acceptance
        for text in effects.alarms:
            self._on_alarm(text)
        machine, bookmark = self.machine, self.machine.bookmark
        if self._running and machine.saved_epoch > self._dialed_epoch:
            self._dialed_epoch = machine.saved_epoch
            self.links.on_new_epoch()
        if (
            news := (machine.log.durable, bookmark.opened, bookmark.ready, machine.saved_epoch)
        ) != self._told:
            self._told = news
            self._news.set()

    def _set_timer(self) -> None:
        timing, now = self._limits.timing, time.monotonic()
        if self._running and (self._timer is None or self._tick_at > now + timing.tick):
            pause = timing.tick if self.machine.busy else timing.idle_tick
            if self._timer is None or now + pause < self._tick_at:
                if self._timer is not None:
                    self._timer.cancel()
                self._timer, self._tick_at = self._loop.call_later(pause, self._tick), now + pause

    def _tick(self) -> None:
        self._timer = None
        self.links.tick()
        self._run(self.machine.tick)

    # The program's calls.

    async def broadcast(self, payload: bytes, *, urgent: bool = False) -> str:
        """Broadcast up to 1 MiB, and return its id once it is on this node's disk.

        From then on it survives a restart of any node, or of all. Waits while too many earlier ones are
        unconfirmed. Broadcasts are delivered in the order of the calls, except that the `urgent` ones have an
        order of their own and never wait for the rest.
        """
        return await (await self.submit(payload, urgent=urgent))

    async def submit(self, payload: bytes, *, urgent: bool = False) -> asyncio.Future[str]:
        """Like `broadcast`, but waits only for room, so that many can share one write to the disk."""
        check_payload(payload)
        payload, urgent = bytes(payload), bool(urgent)
        async with self._turns[urgent]:
            while self._running and not self.machine.has_room(urgent):
                self._room.clear()
                await self._room.wait()
            return self.submit_now(payload, urgent=urgent)

    def submit_now(
        self, payload: bytes, *, urgent: bool = False, time: int | None = None
    ) -> asyncio.Future[str]:
        """Like `submit`, but also into a full window. The caller must bound how far it goes.

        With a `time` from `Origin.next_time`, its version is as if it had been submitted then.
        """
        self._check_running()
        saved = self._unaccepted[self.machine.accept(payload, urgent, time)] = self._loop.create_future()
        self.wake()
        return saved

    async def confirmed(self, broadcast_id: str) -> None:
        """Wait until n - f members have this node's broadcast on disk, so that it outlasts this node."""
        self._check_running()
        while not self.machine.is_confirmed(broadcast_id):
            await self._unconfirmed[broadcast_id.lower()].wait()
            self._check_running()

    async def deliveries(self, after: int | None = None, *, confirm: bool = True) -> AsyncIterator[Event]:
        """This node's log, until it is closed. An event is on disk first, so a slow reader costs no memory.

        It goes on from the last event that the program handled, also across restarts. After a crash, the
        last few come again as `Replayed`. A program that saves positions itself passes the last as `after`,
        and sees each event once. Asking for the next event confirms the one before, unless `confirm` is
        false: then call `handled`.
        """
        self._check_running()
        bookmark = self.machine.bookmark
        position = bookmark.begin(after)
        self._told = None
        self.wake()
        while self._running:
            may_read = bookmark.opened and (after is not None or bookmark.ready)
            if position == self.machine.log.durable or not may_read:
                self._news.clear()
                await self._news.wait()
                continue
            try:
                events, position = self.machine.read(position)
            except Exception as error:
                self.fail(error)
                break
            for event in events:
                if not self._running:
                    break
                yield (offered := bookmark.offer(event))
                if confirm:
                    bookmark.handle(offered.position)
            if position < self.machine.log.durable:
                await asyncio.sleep(0)  # a long history must not keep the member from its peers
        if self._failure is not None:
            raise self._stopped()

    def handled(self, position: int) -> None:
        """The program is done with every event up to `position`."""
        self.machine.bookmark.handle(position)

    async def reconfigure(self, bundle: Bundle, group: Group, keys: Keys) -> None:
        """Start a later epoch beside the present one, which ends once the group has moved.

        If it is refused, nothing changes. No broadcast is lost or delivered twice, and none waits.
        """
        config = self.configure(bundle, group, keys)
        self._check_running()
        if not self.machine.epochs.check(config):
            self._run(self.machine.reconfigure, config)
        while self._running and self.machine.saved_epoch < config.group.epoch:
            self._news.clear()
            await self._news.wait()
        self._check_running()

    def health(self) -> Health:
        return self.machine.health()

    def alarm(self, text: str) -> None:
        self._run(self.machine.alarm, text)
