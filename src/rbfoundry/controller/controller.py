"""The controller that a program embeds: `broadcast`, a stream of deliveries, health and reconfiguration."""

import asyncio
import logging
import socket
from collections import deque
from collections.abc import AsyncIterator, Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Self

from rbfoundry.controller.bookmark import Bookmark
from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.config import MAX_PAYLOAD, Config, Limits
from rbfoundry.controller.events import Event, Health, Missed, event_of
from rbfoundry.controller.group import Group, Keys, split_address
from rbfoundry.controller.history import History
from rbfoundry.controller.lives import Lives
from rbfoundry.controller.runtime import Runtime
from rbfoundry.controller.scratch import Scratch
from rbfoundry.core.errors import InputError

_log = logging.getLogger("rbfoundry.live")
_READ_BYTES, _READ_ENTRIES = 1 << 20, 1024
_KEPT_ALARMS = 32


class ControllerStopped(RuntimeError):
    """The controller was closed, or it failed; then the cause says why."""


def listen(address: str) -> socket.socket:
    host, port = split_address(address)
    try:
        return socket.create_server((host, port), family=socket.AF_INET6 if ":" in host else socket.AF_INET)
    except OSError as error:
        raise InputError(f"cannot listen on {address}: {error.strerror}") from None


class Controller:
    """One member of a group. Use it as `async with Controller(bundle, group, keys, folder) as node:`.

    `first_start` is the caller's word that this member has never run before. It is refused if `folder` has
    been used, and must not be given after a disk is lost. `listening` replaces the address in the group file.
    """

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
        self._limits = limits
        self._config = self._configure(bundle, group, keys)
        self._folder, self._first_start, self._on_alarm = Path(folder), first_start, on_alarm
        self._listening = listening or group.members[self._config.me].address
        self._alarms: deque[str] = deque(maxlen=_KEPT_ALARMS)
        self._resources = ExitStack()
        self._running = False
        self._failure: Exception | None = None
        self._changing = asyncio.Lock()
        self._turn = asyncio.Lock()  # fair, so that callers who wait for room keep their order
        self._ticked, self._news = asyncio.Event(), asyncio.Event()
        self._uncommitted: list[tuple[asyncio.Future[str], str]] = []
        self._unsynced: list[tuple[asyncio.Future[str], str]] = []

    def _configure(self, bundle: Bundle, group: Group, keys: Keys) -> Config:
        return Config(bundle.protocol_for(group.models), group, keys, self._limits)

    def _make_runtime(self, config: Config, scratch: Scratch) -> Runtime:
        return Runtime(config, self._history, scratch, self._lives, self)

    async def __aenter__(self) -> Self:
        with ExitStack() as resources:
            self._history = History(self._folder)
            resources.callback(self._history.close)
            self._socket = listen(self._listening) if isinstance(self._listening, str) else self._listening
            resources.callback(self._socket.close)
            self._lives = Lives(self._history, self._config, self._first_start)
            self._bookmark = Bookmark(self._history)
            self._started_at = self._durable = self._history.position
            await self._run(self._config)
            self._resources = resources.pop_all()
        return self

    async def __aexit__(self, *_: object) -> None:
        async with self._changing:
            with self._resources:
                try:
                    await self._leave(for_good=True)
                finally:
                    self._stop()

    async def _run(self, config: Config) -> None:
        self._scratch = Scratch(self._folder / "scratch.db")
        self._config, self._runtime = config, self._make_runtime(config, self._scratch)
        self._save()
        self._running = True
        await self._runtime.start(self._socket)

    async def _leave(self, *, for_good: bool = False) -> None:
        await self._runtime.stop()
        self._scratch.close()
        if self._failure is None:
            if for_good:
                if not self._lives.doubt.closed_cleanly:
                    self._bookmark.distrust()
                self._bookmark.close()
                self._lives.doubt.close(self._config, self._runtime.links.session)
            self._lives.save_marks()
            self._save()

    def _save(self) -> None:
        self._history.hurry()
        self._history.commit()
        self.on_commit()
        self._history.sync()
        self.on_durable(self._history.position)

    def _stop(self) -> None:
        self._running = False
        for future, _ in (*self._unsynced, *self._uncommitted):
            if not future.done():
                future.set_exception(self._stopped())
        self._ticked.set()
        self._news.set()

    def _stopped(self) -> ControllerStopped:
        error = ControllerStopped(
            f"the controller failed: {self._failure}" if self._failure else "it is not running"
        )
        error.__cause__ = self._failure
        return error

    async def broadcast(self, payload: bytes) -> str:
        """Broadcast up to 1 MiB, and return its id once it is on this node's disk.

        From then on it survives a restart of any node, or of all. Waits while too many earlier ones are
        unconfirmed. Broadcasts are delivered in the order of the calls.
        """
        return await (await self.submit(payload))

    async def submit(self, payload: bytes) -> asyncio.Future[str]:
        """Like `broadcast`, but waits only for room, so that many can share one write to the disk."""
        if len(payload) > MAX_PAYLOAD:
            raise InputError(f"the payload has {len(payload):,} bytes: expected at most {MAX_PAYLOAD:,}")
        payload = bytes(payload)
        async with self._turn:
            while self._running and self._runtime.origin.full:
                self._ticked.clear()
                await self._ticked.wait()
            if not self._running:
                raise self._stopped()
            try:
                tag = self._runtime.origin.accept(payload)
            except Exception as error:
                self.on_failure(error)
                raise self._stopped() from error
            saved: asyncio.Future[str] = asyncio.get_running_loop().create_future()
            self._uncommitted.append((saved, tag.hex()))
            self._runtime.flush_soon()
            return saved

    async def deliveries(self, after: int | None = None, *, confirm: bool = True) -> AsyncIterator[Event]:
        """This node's log, until it is closed. An event is on disk first, so a slow reader costs no memory.

        It goes on from the last event that the program handled, also across restarts. After a crash, the
        last few come again as `Replayed`. A program that saves positions itself passes the last as `after`,
        and sees each event once. Asking for the next event confirms the one before, unless `confirm` is
        false: then call `handled`.
        """
        if not self._running:
            raise self._stopped()
        bookmark = self._bookmark
        position = bookmark.handled if after is None else after
        end = max(self._started_at, bookmark.offered)
        if not 0 <= position <= end:
            raise InputError(
                f"the position is {position}: expected 0 to {end}, where this disk's log ends. "
                "If the disk is an old copy, start without a position"
            )
        if after is None:
            await self._settle_bookmark()
        while self._running:
            if position == self._durable:
                self._news.clear()
                await self._news.wait()
                continue
            events, position = self._read(position)
            for event in events:
                if not self._running:
                    break
                bookmark.offered = max(bookmark.offered, event.position)
                yield bookmark.marked(event)
                if confirm:
                    self.handled(event.position)
        if self._failure is not None:
            raise self._stopped()

    async def _settle_bookmark(self) -> None:
        """Without the program's position, only the peers can show that the disk's bookmark is current."""
        lives = self._lives
        lives.doubt.lose_positions()
        while self._running and self._bookmark.unconfirmed and not lives.checked:
            self._ticked.clear()
            await self._ticked.wait()
        if self._running and not self._first_start:
            if not lives.doubt.closed_cleanly:
                self._bookmark.distrust()
            self._bookmark.lose_position()
            try:
                self._history.sync_now()
            except Exception as error:
                self.on_failure(error)

    def handled(self, position: int) -> None:
        """The program is done with every event up to `position`."""
        self._bookmark.handled = max(self._bookmark.handled, min(position, self._bookmark.offered))

    def _read(self, position: int) -> tuple[list[Event], int]:
        events: list[Event] = []
        size = 0
        for count, entry in enumerate(self._history.entries(position, self._durable), 1):
            if (gap := entry[0] - position - 1) > 0:
                events.append(Missed(position + gap, None, gap))
            if event := event_of(entry):
                events.append(event)
            position, size = entry[0], size + len(entry[-1])
            if size > _READ_BYTES or count == _READ_ENTRIES:
                break
        return events, position

    async def reconfigure(self, bundle: Bundle, group: Group, keys: Keys) -> None:
        """Move to a later epoch. If it is refused, the present one goes on running.

        Broadcasts that are still unconfirmed are sent again in the new epoch, and none is delivered twice.
        """
        config = self._configure(bundle, group, keys)
        async with self._changing:
            if not self._running:
                raise self._stopped()
            self._lives.check(config)
            if config.digest != self._config.digest:
                try:
                    await self._leave()
                    await self._run(config)
                except Exception as error:
                    self.on_failure(error)
                    raise self._stopped() from error

    def health(self) -> Health:
        config, runtime = self._config, self._runtime
        links = runtime.links.by_peer
        members = {
            name: links[index].state if index in links else "up" for index, name in enumerate(config.names)
        }
        if runtime.origin.recovering or not self._lives.checked:
            members[config.name] = "recovering"
        return Health(
            member=config.name,
            epoch=config.group.epoch,
            digest=config.digest.hex(),
            faults_left=config.f - sum(state != "up" for state in members.values()),
            members=members,
            unconfirmed=runtime.origin.unstable,
            backlog_bytes=sum(link.outbox.backlog_bytes for link in links.values()),
            messages_sent=runtime.messages_sent,
            messages_received=runtime.messages_received,
            alarms=list(self._alarms),
        )

    # What the runtime needs of its supervisor.

    def on_commit(self) -> None:
        self._unsynced += self._uncommitted
        self._uncommitted = []

    def on_durable(self, position: int) -> None:
        for future, alarm_id in self._unsynced:
            if not future.done():
                future.set_result(alarm_id)
        self._unsynced = []
        if position > self._durable:
            self._durable = position
            self._news.set()

    def on_tick(self) -> None:
        self._bookmark.tick()
        self._ticked.set()

    def on_failure(self, error: Exception) -> None:
        self._failure = self._failure or error
        self._runtime.halt()
        self._stop()

    def alarm(self, text: str) -> None:
        self._alarms.append(text)
        self._on_alarm(text)
