"""A follower's knowledge of its leader during one view.

Owns how the log is made equal to the leader's, and how much of it is known to be.
"""

from collections.abc import Callable

from rbfoundry.ledger.disk import DiskDiffers, Entry, Log
from rbfoundry.ledger.messages import Append


class Following:
    def __init__(self, log: Log, commit: int, dropping: Callable[[int], None]) -> None:
        """`dropping` is told the first op of an unsaved tail, before the log is cut there."""
        self._log = log
        self._dropping = dropping
        self.matched = commit
        """The log is known to equal the leader's up to this op."""
        self.basis: bytes | None = None
        """That of the leader's state, once the leader has been heard."""
        self.beat = 0
        """The leader's latest beat, which acknowledgements repeat."""
        self.acknowledged = 0
        self.is_useless = False
        """So said the leader's latest message."""

    def missing_before(self, append: Append, commit: int) -> int | None:
        """The op from which the leader must send again, if these entries do not join the log."""
        previous, last = append.previous, self._log.last
        if previous.op < self._log.base.op or self._log.view_at(previous.op) == previous.view:
            return None
        _require_unsaved(previous.op, commit)
        return last.op + 1 if previous.op > last.op else self.matched + 1

    def take(self, append: Append, commit: int) -> bool:
        """Make the log hold these entries, which join it. Returns whether it lacked any."""
        grew = self._write(append.previous.op + 1, append.entries, commit)
        self.matched = max(self.matched, append.previous.op + len(append.entries))
        return grew

    def _write(self, first: int, entries: list[Entry], commit: int) -> bool:
        log = self._log
        for op, entry in enumerate(entries, first):
            if op <= log.base.op or log.view_at(op) == entry.view:
                continue
            _require_unsaved(op, commit)
            if op <= log.last.op:
                self._dropping(op)
                log.truncate(op - 1)
            log.append(entries[op - first :])
            return True
        return False


def _require_unsaved(differing: int, commit: int) -> None:
    if differing <= commit:
        raise DiskDiffers(f"its saved entry {differing} differs from the leader's")
