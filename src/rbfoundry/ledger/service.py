"""Serves clients' commands and queries from one replica's machine and state.

Owns when a client may be answered: a command once it is applied, and a query once a quorum has confirmed,
after the query arrived, that this replica still leads. A follower may answer a query too, once it has applied
all that the leader had when the query began. Like the machine, this has no sockets, and no clock but the one
that it is given to share out its turns.
"""

from collections import deque
from collections.abc import Callable
from itertools import takewhile

import msgspec

from rbfoundry.ledger.application import Converting, Wait
from rbfoundry.ledger.disk import Entry, Identity, Position
from rbfoundry.ledger.leadership import Leadership
from rbfoundry.ledger.machine import Machine
from rbfoundry.ledger.messages import Status
from rbfoundry.ledger.state import Command, Outcome, State, is_of_earlier_format
from rbfoundry.ledger.timing import READ_SECONDS

APPLY_BYTES = 24 << 10
"""How much log one call of `advance` applies, so that heartbeats and queries are not held up."""
READS_AT_ONCE = 32
"""How many queries it answers at most. One command may wake thousands."""

READ_INDEX = b"\x00"
"""The query that the leader answers with a `ReadIndex`."""

Respond = Callable[[Outcome | None], None]
"""Gets None when this replica does not lead, and the client must try again."""


class ReadIndex(msgspec.Struct, array_like=True, frozen=True):
    """Any state of this ledger at or after this position holds all that a client had been told of."""

    identity: Identity | None
    position: Position


class Read(msgspec.Struct, eq=False):
    query: bytes
    role: str
    respond: Respond
    may_wait: bool
    beat: int = 0
    commit: int = 0
    """A follower may have applied this much, and told a client, before the query came."""
    waiting: Wait | None = None


class Service:
    def __init__(self, machine: Machine, state: State, clock: Callable[[], float] = lambda: 0.0) -> None:
        self._clock = clock
        self.machine = machine
        self.state = state
        self._leadership: Leadership | None = None
        self._commands: dict[int, Respond] = {}
        self._reads: deque[Read] = deque()
        self._watchers: dict[bytes, dict[Read, None]] = {}

    def submit(self, command: Command, respond: Respond) -> None:
        if self._current_leadership() is None:
            respond(None)
        else:
            self._commands[self.machine.propose(command.body())] = respond

    def query(self, read: Read) -> None:
        if (leadership := self._current_leadership()) is None:
            read.respond(None)
            return
        read.beat, read.commit = leadership.call_roll(), self.machine.commit
        self._reads.append(read)

    def has_reached(self, index: ReadIndex) -> bool:
        """A state that has an entry of the leader's view has that leader's basis too."""
        machine = self.machine
        return (
            machine.status is Status.RECOVERED
            and machine.disk.meta.identity == index.identity
            and self.state.applied >= index.position
            and not self.state.has_old_rows
        )

    def stop_waiting(self, read: Read) -> None:
        """Answer a query with what there is, now or as soon as it is confirmed."""
        read.may_wait = False
        if (waiting := read.waiting) is not None:
            self._unwatch(read)
            read.respond(Outcome(waiting.answer))

    def advance(self) -> bool:
        """Apply some committed entries and answer whoever can be. Returns whether more are waiting."""
        leadership = self._current_leadership()
        machine, state = self.machine, self.state
        if entries := self._next_entries():
            first = state.applied.op + 1
            outcomes, changed = state.apply(*entries)
            for op, outcome in enumerate(outcomes, first):
                if (respond := self._commands.pop(op, None)) is not None:
                    respond(outcome)
            woken = dict.fromkeys(read for key in changed for read in self._watchers.get(key, ()))
            for read in reversed(woken):  # They have been confirmed, so they go ahead of the others.
                self._unwatch(read)
                self._reads.appendleft(read)
        if state.has_old_rows:
            return bool(entries)
        # Whatever a client has been told, a leader had committed: this one, or one before its opening.
        if self._reads and leadership is not None and state.applied.op >= leadership.opening:
            beat, last_turn = leadership.confirmed_beat(), len(self._reads) - READS_AT_ONCE
            until = self._clock() + READ_SECONDS
            while self._reads and self._reads[0].beat <= beat and self._reads[0].commit <= state.applied.op:
                if len(self._reads) == last_turn or self._clock() > until:
                    return True
                self._run(self._reads[0])
                self._reads.popleft()
        return state.applied.op < machine.commit

    def _next_entries(self) -> list[Entry]:
        first, commit = self.state.applied.op + 1, self.machine.commit
        entries = self.machine.log.read(first, commit, APPLY_BYTES) if first <= commit else []
        if entries and self.state.has_old_rows:
            return list(takewhile(lambda entry: not entry.is_command or is_of_earlier_format(entry), entries))
        return entries

    def due_conversion(self) -> Converting | None:
        """The application, once its old rows are all there, since no earlier release's entry is left."""
        machine, applied = self.machine, self.state.applied
        if not self.state.has_old_rows or machine.leader is None or machine.diverged:
            return None
        is_due = not self._next_entries() if applied.op < machine.commit else applied.view == machine.view
        return self.state.converter if is_due else None

    @property
    def backlog(self) -> int:
        return len(self._commands) + len(self._reads)

    def _run(self, read: Read) -> None:
        if read.query == READ_INDEX:
            index = ReadIndex(self.machine.disk.meta.identity, self.state.applied)
            read.respond(Outcome(msgspec.msgpack.encode(index)))
            return
        result = self.state.query(read.query, read.role)
        if not isinstance(result, Wait):
            read.respond(result)
        elif not read.may_wait:
            read.respond(Outcome(result.answer))
        else:
            read.waiting = result
            for key in result.keys:
                self._watchers.setdefault(key, {})[read] = None

    def _unwatch(self, read: Read) -> None:
        for key in set(read.waiting.keys if read.waiting else ()):
            del self._watchers[key][read]
            if not self._watchers[key]:
                del self._watchers[key]
        read.waiting = None

    def _current_leadership(self) -> Leadership | None:
        if self._leadership is not self.machine.serving:
            self.dismiss()
            self._leadership = self.machine.serving
        return self._leadership

    def dismiss(self) -> None:
        """Send every waiting client elsewhere."""
        watching = {read: None for reads in self._watchers.values() for read in reads}
        for read in watching:
            self._unwatch(read)
        responders = [*self._commands.values(), *(read.respond for read in (*self._reads, *watching))]
        self._commands.clear()
        self._reads.clear()
        for respond in responders:
            respond(None)
