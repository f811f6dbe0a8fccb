"""The controller that a program embeds: its calls to broadcast, to read the log and to change the group."""

import asyncio
import math
from collections.abc import AsyncGenerator, Callable, Container
from contextlib import aclosing
from functools import cached_property

from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.certificates.closing import Drained
from rbfoundry.controller.config import DEFAULT_READER, check_payload, check_reader_name
from rbfoundry.controller.driver import ControllerStopped, Driver, Outcome, Removed, listen
from rbfoundry.controller.events import Event, Health, NotConfirmed, Superseded
from rbfoundry.controller.group import Group, Keys
from rbfoundry.controller.node.messages import Unconfirmed, Verdict, checked_expiry
from rbfoundry.controller.reading import ReadingTime
from rbfoundry.controller.sending import Broadcast, Gap
from rbfoundry.controller.streams.reading.readers import Reader
from rbfoundry.core.errors import InputError

__all__ = ["Controller", "ControllerStopped", "Removed", "listen"]

_EVENTS_AT_ONCE = 256


class Controller(Driver):
    """One member of a group. Use it as `async with Controller(bundle, group, keys, folder) as node:`.

    `first_start` is the caller's word that this member has never run before. It is refused if `folder` has
    been used, and must not be given after a disk is lost. `listening` replaces the address in the group file.
    `archive` is the file with the group's history from release 0.7.0 or earlier.
    """

    async def broadcast(
        self, payload: bytes, *, urgent: bool = False, expires_in: float | None = None, confirm: bool = False
    ) -> str:
        """Broadcast up to 1 MiB, and return its id once it is on this node's disk.

        From then on it survives a restart of any node, or of all. Waits while too many earlier ones are
        unconfirmed. Broadcasts are delivered in the order of the calls, except that the `urgent` ones have an
        order of their own and never wait for the rest. A member that reads it more than `expires_in` seconds
        after this call gets `Expired`. With `confirm`, the peers are asked to confirm it at once.
        """
        return await (await self.submit(payload, urgent=urgent, expires_in=expires_in, confirm=confirm))

    async def submit(
        self, payload: bytes, *, urgent: bool = False, expires_in: float | None = None, confirm: bool = False
    ) -> asyncio.Future[str]:
        """Like `broadcast`, but waits only for room, so that many can share one write to the disk."""

        def answer(_: Broadcast, result: str | Exception) -> None:
            if not saved.done():
                saved.set_result(result) if isinstance(result, str) else saved.set_exception(result)

        saved: asyncio.Future[str] = asyncio.get_running_loop().create_future()
        broadcast = self.prepare(payload, bool(urgent), expires_in, bool(confirm), answer)
        self._check_running()
        self.offer(broadcast)
        if self.sending.lacks_room(broadcast):
            await self._wait_for_room(broadcast)
            if not self._running:
                await saved
        return saved

    def prepare(
        self,
        payload: bytes,
        urgent: bool,
        expires_in: float | None,
        confirm: bool,
        on_answer: Callable[[Broadcast, str | Exception], None],
        line: int = 0,
        made_ns: int | None = None,
    ) -> Broadcast:
        """Check a payload, and give it the present time unless it was made earlier. Raises `InputError`."""
        check_payload(payload)
        payload, now = bytes(memoryview(payload)), self.surroundings.time_ns()
        now = now if made_ns is None else min(made_ns, now)
        if self._running:
            self.machine.check(payload)
        expires = None if expires_in is None else now + math.ceil(checked_expiry(expires_in) * 1e9)
        return Broadcast(payload, urgent, now, expires, confirm, on_answer, line)

    def close_gap(self, gap: Gap) -> None:
        """One that `sending.keep_gap` has kept."""
        self._run(self.sending.close_gap, gap)

    def offer(self, broadcast: Broadcast, gap: Gap | None = None) -> None:
        """Never waits, so the caller must bound how many are unanswered."""
        if self._running:
            self._run(self.sending.offer, broadcast, gap)
        else:
            broadcast.on_answer(broadcast, self._stopped())

    def is_held_up(self) -> bool:
        """Whether `make_way` would refuse anything."""
        return self._running and self.machine.is_held_up()

    def make_way(self, writers: Container[object]) -> None:
        """For a caller of `offer` that can take no more. See `Sending.make_way`."""
        if self._running:
            self._run(self.sending.make_way, writers)

    async def confirmed(self, broadcast_id: str) -> None:
        """Wait until this node's broadcast will outlast it. Raises `NotConfirmed` if that cannot be known."""
        self._check_running()
        with self._calling():
            is_confirmed = self.machine.is_confirmed(broadcast_id := broadcast_id.lower())
        if not is_confirmed:
            self._run(self.machine.ask_confirmation, broadcast_id)
            self._check_running()
            verdicts: list[Verdict] = []
            self.sending.when_confirmed(broadcast_id, verdicts.append)
            await self._unconfirmed.setdefault(broadcast_id, asyncio.Event()).wait()
            if not verdicts:
                raise self._stopped()
            if isinstance(verdicts[0], Unconfirmed):
                raise NotConfirmed.because(verdicts[0].error)

    def attest(self) -> None:
        """Give the operator's word that the absent peers know no more of this member's past than the rest.

        It ends this run's wait for them. If it is false, an earlier broadcast may outrank a confirmed one.
        """
        self._check_running()
        self._run(self.machine.attest)

    async def deliveries(
        self, after: int | None = None, *, reader: str | None = None, confirm: bool = True
    ) -> AsyncGenerator[Event, None]:
        """This node's log, until it is closed. An event is on disk first, so a slow reader costs no memory.

        A program that saves positions itself passes the last as `after`, and sees each event once. Otherwise
        the member saves a position under the name `reader`, by default "default", and goes on from it, also
        across restarts. What may have been handled before then comes as `Replayed`. Asking for the next event
        finishes the one before, unless `confirm` is false: then call `handled`.

        A new reader of a name makes the old one raise `Superseded`, so give concurrent readers their own.
        """
        name = DEFAULT_READER if reader is None and after is None else reader
        opened = self._open_reader(after, name)
        async with aclosing(self._pages_of(opened, name, 1, self._outcome)) as pages:
            async for [event] in pages:
                yield event
                if confirm and name and self._named_readers.get(name) is opened:
                    self.handled(event.position, reader=name)

    def pages(self, after: int | None, *, reader: str | None = None) -> AsyncGenerator[list[Event], None]:
        """The log, many events at a time. With neither `after` nor `reader` it begins at the oldest.

        Only `handled` moves a reader's saved position.
        """
        return self._pages_of(self._open_reader(after, reader), reader, _EVENTS_AT_ONCE, self._outcome)

    def _open_reader(self, after: int | None, name: str | None) -> Reader:
        if name is not None:
            check_reader_name(name)
        if not self._readable:
            raise self._stopped()
        with self._calling():
            reader = self.machine.open_reader(after, from_oldest=name is None, name=name or DEFAULT_READER)
        if name is not None:
            self._named_readers[name] = reader
            self._news.set()  # so that the reader whose place it takes ends at once
        self.wake()
        return reader

    async def _pages_of(
        self, reader: Reader, name: str | None, size: int, outcome: Outcome
    ) -> AsyncGenerator[list[Event], None]:
        was_idle = False
        while True:
            await self._reading_time.wait(was_idle=was_idle)
            if not self._readable or outcome is not self._outcome:
                break
            if name is not None and self._named_readers.get(name) is not reader:
                raise Superseded.of(name)
            try:
                events = reader.read(size)
            except Exception as error:
                self.fail(error)
                break
            was_idle = not events
            if events:
                yield events
            elif not self._running:
                raise self._stopped()
            else:
                self._news.clear()
                await self._news.wait()
        if outcome.failure:
            raise outcome.failure

    @cached_property
    def _reading_time(self) -> ReadingTime:
        return ReadingTime()

    def handled(self, position: int, *, reader: str = DEFAULT_READER) -> None:
        """The named reader is done with every event up to `position`."""
        check_reader_name(reader)
        if self._readable:
            with self._calling():
                self.machine.handled(position, reader)
            if self._running and self.machine.deadline < self._timer_at:
                self.set_timer()

    async def reconfigure(self, bundle: Bundle, group: Group, keys: Keys) -> None:
        """Give the group a later certificate and its bundle. Returns once they are on this node's disk.

        The present epoch runs on until a quorum is ready. If the files are refused, nothing changes.
        """
        if keys.public != self._keys.public:
            raise InputError(f"{self._keys.member} has another key now: restart it")
        self.check_bundle(bundle, group)
        self._check_running()
        with self._calling():
            self.machine.reconfigure(group.chain, bundle, group.drained or ())
        self.links.addresses = group
        self.wake()
        saved, outcome = self._syncs + self._syncing + self._store.changed, self._outcome
        while self._syncs < saved and outcome is self._outcome:
            self._check_running()
            await self._wait_for_progress()
        if outcome.failure:
            raise outcome.failure

    async def ended(self) -> None:
        """Raises `ControllerStopped` once it has stopped."""
        outcome = self._outcome
        while self._running and outcome is self._outcome:
            self._news.clear()
            await self._news.wait()
        raise outcome.failure or self._stopped()

    @property
    def drained(self) -> list[Drained]:
        """The members' signatures for the closings so far, which `Group.with_drained` takes."""
        return self.machine.drained

    def health(self) -> Health:
        """Raises `ControllerStopped` once it has stopped, since it then knows nothing of the group."""
        self._check_running()
        return self.machine.health()
