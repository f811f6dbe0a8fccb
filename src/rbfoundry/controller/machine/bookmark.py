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
        self._recovered = False
        self._ready_at: int | None = 0  # a commit, or None while the peers have not answered
        self._save(None)

    def begin(self, after: int | None) -> int:
        """The position to read from. Without `after`, wait until `ready` first."""
        position = self.handled if after is None else after
        end = max(self._started_at, self.offered)
        if not 0 <= position <= end:
            raise InputError(
                f"the position is {position}: expected 0 to {end}, where this disk's log ends. "
                "If the disk is an old copy, start without a position"
            )
        if after is None:
            self._doubt.lose_position()
            self._ready_at = None
            self._settle()
        else:
            self._doubt.positioned = True
        return position

    @property
    def ready(self) -> bool:
        return self._ready_at is not None and self._ready_at <= self._commits.durable

    def offer(self, event: Event) -> Event:
        """What to hand to the program for `event`."""
        self.offered = max(self.offered, event.position)
        if event.position <= self._replayed and isinstance(event, Delivery):
            return Replayed(event.position, event.origin, event.id, event.payload, event.version)
        return event

    def handle(self, position: int) -> None:
        self.handled = max(self.handled, min(position, self.offered))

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
            self._replayed = max(self._replayed, self._offered_before)
            write_note(self._store, "replayed", self._replayed)
            self._ready_at = self._commits.want()

    def _distrust(self) -> None:
        """Only the peers can show that no later life has offered what this disk says was never offered."""
        if not self._doubt.closed_cleanly:
            self.offered, self._offered_before = max(self.offered, self._started_at), self._started_at

    def _save(self, offered: int | None) -> None:
        self._saved = self.handled
        write_note(self._store, "bookmark", (self.handled, offered))
