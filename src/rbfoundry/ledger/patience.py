"""How long a replica waits for a leader before it looks for another. Safety does not rest on it."""

from rbfoundry.ledger.timing import HEARTBEAT_TICKS, LEAST_PATIENCE_TICKS, PATIENCE_TICKS, SILENCE_KEPT


class Patience:
    def __init__(self) -> None:
        self.now = 0
        """The ticks of this incarnation so far."""
        self._ends_at = 0
        self._heard_at: int | None = None
        """When this view's leader was last heard."""
        self._silence = 0.0
        """The longest recent silence of a leader."""

    @property
    def overdue(self) -> int:
        """For how many ticks it has been over. Negative while it lasts."""
        return self.now - self._ends_at

    def tick(self) -> None:
        self.now += 1
        self._silence *= SILENCE_KEPT

    def wait(self, ticks: int) -> None:
        self._ends_at = self.now + ticks

    def leader_heard(self) -> None:
        if self._heard_at is not None:
            self._note_silence(self.now - self._heard_at)
        self._heard_at = self.now
        self.wait(min(LEAST_PATIENCE_TICKS + 2 * max(round(self._silence), HEARTBEAT_TICKS), PATIENCE_TICKS))

    def leader_lost(self) -> None:
        """If leaders keep falling silent, it may be that they are only slow."""
        self._note_silence(max(self._silence, HEARTBEAT_TICKS) + HEARTBEAT_TICKS)

    def view_changed(self) -> None:
        self._heard_at = None

    def _note_silence(self, ticks: float) -> None:
        self._silence = max(self._silence, min(ticks, PATIENCE_TICKS / 2))
