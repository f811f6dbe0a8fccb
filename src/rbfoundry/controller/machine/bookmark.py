"""How far the program has read the log, so that a restart neither skips an event nor repeats one unmarked.

The program knows an entry by its *position*, which is its number in the log plus an offset. A disk that may
be new or old fills its log in another order than the lost one did. So the positions that it has not given out
then jump by a random amount, and one from the lost disk falls into the gap, whoever has read since. Only a
clean stop that all peers confirm rules that out. A program's position does not: another may have a later one.
"""

from msgspec.structs import replace

from rbfoundry.controller.events import Delivery, Event, Replayed
from rbfoundry.controller.machine.doubt import Doubt
from rbfoundry.controller.machine.log import Log
from rbfoundry.controller.machine.store import Commits, Store, read_note, write_note
from rbfoundry.core.errors import InputError

_LEAST_JUMP, _JUMP_BYTES = 1 << 32, 5  # thousands of jumps stay below 2 ** 53, which any JSON reader holds
_SHORT_JUMP_BYTES = 4  # where nothing suggests a lost disk, as after each crash: a million of those do


class Bookmark:
    """Entries up to `handled` are done with. Those up to `offered` may have reached the program."""

    def __init__(self, store: Store, commits: Commits, doubt: Doubt, log: Log, life: bytes) -> None:
        self._store, self._commits, self._doubt, self._log = store, commits, doubt, log
        self._started_at = position = log.position
        self.handled, offered = read_note(store, "bookmark", tuple[int, int | None], (0, None))
        self.offered = self._offered_before = position if offered is None else offered
        self._replayed = read_note(store, "replayed", int, 0)
        # The last entry that a program can have from this disk. A life with no reader does not raise it.
        (reach,) = read_note(store, "reach", tuple[int | None], (None,))
        self._reach = position if reach is None else reach
        write_note(store, "reach", (self._reach,))
        self._offsets = read_note(store, "offsets", list[tuple[int, int]], [(0, 0)])  # after which entry each
        self._life, self._has_jumped = life, False
        self._opened_at = 0  # the commit that notes a reader
        self._recovered = False
        self._ready_at: int | None = 0  # a commit, or None while the peers have not answered
        self._save(None)
        doubt.on_blind = self._on_blind
        if doubt.blinded or doubt.may_have_run:
            self._on_blind()

    def begin(self, after: int | None) -> int:
        """The entry to read on from. Wait until `opened` first, and without `after` until `ready` too."""
        if after is None:
            self._doubt.lose_position()
            self._ready_at = None
            self._settle()
            return self.handled
        entry, last = self.entry(after), self.position(self._reach)
        if not 0 <= after <= last or self.position(entry) != after:
            expected = "one" if 0 <= after <= last else f"0 to {last}, the last"
            raise InputError(
                f"the position is {after}: expected {expected} that this disk can have given out. "
                "If the disk is new or an old copy, start without a position"
            )
        self._open()
        self._doubt.positioned = True
        return entry

    def position(self, entry: int) -> int:
        return entry + next((offset for last, offset in reversed(self._offsets) if entry > last), 0)

    def entry(self, position: int) -> int:
        """The last whose position is not above that one."""
        stop = position
        for last, offset in reversed(self._offsets):
            if position - offset > last:
                return min(position - offset, stop)
            stop = last
        return min(position, 0)

    def _open(self) -> None:
        if not self._opened_at:
            write_note(self._store, "reach", (None,))
            self._opened_at = self._commits.want()

    def _on_blind(self) -> None:
        self._jump(_JUMP_BYTES)

    def _jump(self, random_bytes: int) -> None:
        """An entry that is made from now on is committed with the new offset, or after it."""
        last, offset = self._log.position if self._opened_at else self._reach, self._offsets[-1][1]
        offset, self._has_jumped = offset + _LEAST_JUMP + int.from_bytes(self._life[:random_bytes]), True
        self._offsets = [*(each for each in self._offsets if each[0] < last), (last, offset)]
        write_note(self._store, "offsets", self._offsets)

    @property
    def opened(self) -> bool:
        return self._opened_at <= self._commits.durable

    @property
    def ready(self) -> bool:
        return self._ready_at is not None and self._ready_at <= self._commits.durable

    def offer(self, event: Event) -> Event:
        """What to hand to the program for `event`."""
        self.offered, self._reach = max(self.offered, event.position), max(self._reach, event.position)
        position = self.position(event.position)
        if event.position <= self._replayed and isinstance(event, Delivery):
            return Replayed(position, event.origin, event.id, event.payload, event.version)
        return event if position == event.position else replace(event, position=position)

    def handle(self, position: int) -> None:
        self.handled = max(self.handled, min(self.entry(position), self.offered))

    def take_back(self, position: int) -> None:
        """The program may not be done with the events after `position` after all."""
        self.handled = min(self.handled, self.entry(position))

    def take_back_offers(self, position: int) -> None:
        """The events that this life offered after `position` have not reached the program, and never will."""
        self.offered = max(min(self.offered, self.entry(position)), self._offered_before, self.handled)

    def on_recovered(self) -> None:
        self._recovered = True
        if not (self._has_jumped or self._doubt.disk_is_current):
            self._jump(_SHORT_JUMP_BYTES)
        self._settle()

    def tick(self) -> None:
        if self.handled != self._saved:
            self._save(None)

    def close(self) -> None:
        self._distrust()
        self._save(self.offered)

    def _settle(self) -> None:
        """What was offered before is replayed, even if the program saves a position in the middle of it."""
        if self._recovered and self._ready_at is None:
            self._open()
            self._distrust()
            self._replayed = max(self._replayed, self.offered)
            write_note(self._store, "replayed", self._replayed)
            self._ready_at = self._commits.want()

    def _distrust(self) -> None:
        """Only the peers can show that no later life has offered what this disk says was never offered."""
        if not self._doubt.closed_cleanly:
            self.offered = max(self.offered, self._started_at)

    def _save(self, offered: int | None) -> None:
        self._saved = self.handled
        write_note(self._store, "bookmark", (self.handled, offered))
