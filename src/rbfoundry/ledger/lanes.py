"""Who goes first, and how much of the work that is in no hurry may stand ahead of the rest.

Entries are applied in the log's order, so an urgent command or query waits for all that was logged before it.
Other commands therefore queue here, outside the log. They enter it many at a time, so that one write and one
sync serve them all, but only as many as take `AHEAD_SECONDS` to apply.
"""

import enum
from collections import deque
from collections.abc import Callable

import msgspec

from rbfoundry.ledger.state import Command, Outcome
from rbfoundry.ledger.timing import AHEAD_SECONDS

LEAST_AHEAD = 2
"""One can be synced while the other is applied."""
NEWEST_SHARE = 0.1
"""Of an estimate of a command's cost."""

Respond = Callable[[Outcome | None], None]
"""Gets None when this replica cannot answer, and the client must try again."""


class Lane(enum.IntEnum):
    INDEX = 0
    """A follower's query for a read index, which waits for no entry to be applied."""
    FIRST = 1
    """A coordinator's own queries, which the whole cluster waits for."""
    SINGLE = 2
    BATCH = 3
    BULK = 4
    """Commands that nobody waits for. They are the first to stop when disks fill."""


MOST_AHEAD = {Lane.BATCH: 256, Lane.BULK: 24}


class Write(msgspec.Struct, eq=False):
    command: Command
    respond: Respond
    is_wanted: Callable[[], bool]
    line: "Line | None" = None
    estimate: float = 0.0


class Line:
    """The commands of one lane, from when they are vetted until they are applied."""

    def __init__(self, most_ahead: int) -> None:
        self.waiting: deque[Write] = deque()
        self._most_ahead, self._ahead, self._ahead_seconds = most_ahead, 0, 0.0
        self._costs: dict[str, float] = {}
        """By role, since a coordinator's command may hold a hundred requests and a worker's one."""

    def admit(self) -> list[Write]:
        """Those that may enter the log now."""
        admitted = []
        while self.waiting and self._has_room():
            if not (write := self.waiting.popleft()).is_wanted():
                write.respond(None)
                continue
            write.line, write.estimate = self, self._costs.get(write.command.role, AHEAD_SECONDS / 2)
            self._ahead, self._ahead_seconds = self._ahead + 1, self._ahead_seconds + write.estimate
            admitted.append(write)
        return admitted

    def note_applied(self, write: Write, seconds: float) -> None:
        self._ahead, self._ahead_seconds = self._ahead - 1, self._ahead_seconds - write.estimate
        usual = self._costs.get(write.command.role, write.estimate)
        self._costs[write.command.role] = usual + NEWEST_SHARE * (seconds - usual)

    def turn_away(self) -> None:
        while self.waiting:
            self.waiting.popleft().respond(None)

    def _has_room(self) -> bool:
        is_short = self._ahead < self._most_ahead and self._ahead_seconds < AHEAD_SECONDS
        return is_short or self._ahead < LEAST_AHEAD
