"""How far the program has read the log, so that a restart neither skips an event nor repeats one unmarked."""

from rbfoundry.controller.events import Delivery, Event, Replayed
from rbfoundry.controller.machine.doubt import Doubt
from rbfoundry.controller.machine.store import Commits, Store, read_note, write_note
from rbfoundry.core.errors import InputError


class Bookmark:
    """Events up to `handled` are done with. Those up to `offered` may have reached the program."""

    def __init__(self, store: Store, commits: Commits, doubt: Doubt, position: int) -> None:
        self._store, self._commits, self._doubt, self._started_at = store, commits, doubt, position
        self.handled, offered = read_note(store, "bookmark", tuple[int, int | None], (0, None))
        self.offered = self._offered_before = position if offered is None else offered
        self._replayed = read_note(store, "replayed", int, 0)
        # The last position that a program can have from this disk. A life with no reader does not raise it,
        # since it may refill a lost or old disk, in another order than the program's position counts in.
        (reach,) = read_note(store, "reach", tuple[int | None], (None,))
        self._reach = position if reach is None else reach
        write_note(store, "reach", (self._reach,))
        self._opened_at = 0  # the commit that notes a reader
        self._recovered = False
        self._ready_at: int | None = 0  # a commit, or None while the peers have not answered
        self._save(None)

    def begin(self, after: int | None) -> int:
        """The position to read from. Wait until `opened` first, and without `after` until `ready` too."""
        if after is not None and not 0 <= after <= self._reach:
            raise InputError(
                f"the position is {after}: expected 0 to {self._reach}, the last that this disk can have "
                "given out. If the disk is new or an old copy, start without a position"
            )
        if not self._opened_at:
            write_note(self._store, "reach", (None,))
            self._opened_at = self._commits.want()
        if after is None:
            self._doubt.lose_position()
            self._ready_at = None
            self._settle()
        else:
            self._doubt.positioned = True
        return self.handled if after is None else after

    @property
    def opened(self) -> bool:
        return self._opened_at <= self._commits.durable

    @property
    def ready(self) -> bool:
        return self._ready_at is not None and self._ready_at <= self._commits.durable

    def offer(self, event: Event) -> Event:
        """What to hand to the program for `event`."""
        self.offered, self._reach = max(self.offered, event.position), max(self._reach, event.position)
        if event.position <= self._replayed and isinstance(event, Delivery):
            return Replayed(event.position, event.origin, event.id, event.payload, event.version)
        return event

    def handle(self, position: int) -> None:
        self.handled = max(self.handled, min(position, self.offered))

    def take_back(self, position: int) -> None:
        """The program may not be done with the events after `position` after all."""
        self.handled = min(self.handled, position)

    def take_back_offers(self, position: int) -> None:
        """The events that this life offered after `position` have not reached the program, and never will."""
        self.offered = max(min(self.offered, position), self._offered_before, self.handled)

    def on_recovered(self) -> None:
        self._recovered = True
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
