"""How far the program has read the log, so that a restart neither skips an event nor repeats one unmarked."""

from rbfoundry.controller.events import Delivery, Event, Replayed
from rbfoundry.controller.history import History


class Bookmark:
    """Events up to `handled` are done with. Those up to `offered` may have reached the program."""

    def __init__(self, history: History) -> None:
        self._history, self._started_at = history, history.position
        self.handled, offered = history.note("bookmark", tuple[int, int | None], (0, None))
        self.offered = self._offered_before = history.position if offered is None else offered
        self._replayed = history.note("replayed", int, 0)
        self._save(None)

    @property
    def unconfirmed(self) -> bool:
        """Whether it has only the disk's word that some events of an earlier life were never offered."""
        return self._offered_before < self._started_at

    def distrust(self) -> None:
        self.offered, self._offered_before = max(self.offered, self._started_at), self._started_at

    def lose_position(self) -> None:
        """What was offered before is replayed, even if the program saves a position in the middle of it."""
        self._replayed = max(self._replayed, self._offered_before)
        self._history.set_note("replayed", self._replayed)

    def marked(self, event: Event) -> Event:
        if event.position <= self._replayed and isinstance(event, Delivery):
            return Replayed(event.position, event.origin, event.id, event.payload)
        return event

    def tick(self) -> None:
        if self.handled != self._saved:
            self._save(None)

    def close(self) -> None:
        self._save(self.offered)

    def _save(self, offered: int | None) -> None:
        self._saved = self.handled
        self._history.set_note("bookmark", (self.handled, offered))
