"""Serves clients' commands and queries from one replica's machine and state.

Owns when a client may be answered: a command once it is applied, and a query once a quorum has confirmed,
after the query arrived, that this replica still leads. A follower may answer a query too, once it has applied
all that the leader had when the query began. Like the machine, this has no sockets, and no clock but the one
that it is given to share out its turns.
"""

from collections import OrderedDict
from collections.abc import Callable
from itertools import takewhile

import msgspec

from rbfoundry.ledger.application import Converting, Wait
from rbfoundry.ledger.disk import Entry, Identity, Position
from rbfoundry.ledger.lanes import MOST_AHEAD, Lane, Line, Respond, Write
from rbfoundry.ledger.leadership import Leadership
from rbfoundry.ledger.machine import Machine
from rbfoundry.ledger.messages import Status
from rbfoundry.ledger.space import Room
from rbfoundry.ledger.state import Command, Outcome, State, is_of_earlier_format
from rbfoundry.ledger.timing import PATIENCE_TICKS, TURN_SECONDS

APPLY_BYTES = 64 << 10
"""How much log one call of `advance` applies at most, so that heartbeats and queries are not held up."""
READS_AT_ONCE = 32
"""How many queries it answers at most. One command may wake thousands."""

READ_INDEX = b"\x00"
"""The query that the leader answers with a `ReadIndex`."""


class ReadIndex(msgspec.Struct, array_like=True, frozen=True):
    """Any state of this ledger at or after this position holds all that a client had been told of."""

    identity: Identity | None
    position: Position


class Read(msgspec.Struct, eq=False):
    query: bytes
    role: str
    respond: Respond
    may_wait: bool
    lane: Lane = Lane.SINGLE
    index: ReadIndex | None = None
    """What the leader said after the query came. With this, any replica may answer it."""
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
        self._commands: dict[int, Write] = {}
        self._lines = {lane: Line(most) for lane, most in MOST_AHEAD.items()}
        self._reads = {lane: OrderedDict[Read, None]() for lane in Lane}
        self._watchers: dict[bytes, dict[Read, None]] = {}

    def submit(
        self,
        command: Command,
        respond: Respond,
        lane: Lane = Lane.SINGLE,
        is_wanted: Callable[[], bool] = lambda: True,
    ) -> None:
        """A command of a batch, or of bulk, waits for `admit`."""
        if self._current_leadership() is None:
            respond(None)
        elif lane in self._lines:
            self._lines[lane].waiting.append(Write(command, respond, is_wanted))
        else:
            self._propose([Write(command, respond, is_wanted)])

    def admit(self, lane: Lane) -> None:
        """Log the commands whose turn has come, unless too many followers are behind in applying.

        A batch's queries get their beat with its commands, so that one round of messages serves all.
        """
        if (leadership := self._current_leadership()) is None:
            return
        if lane is Lane.BULK and self.machine.quorum_room < Room.BULK:
            self._lines[lane].turn_away()
        if lane is Lane.BATCH and self._reads[lane]:
            leadership.call_roll()
        if not leadership.outruns(PATIENCE_TICKS):
            self._propose(self._lines[lane].admit())

    def _propose(self, writes: list[Write]) -> None:
        if writes:
            last = self.machine.propose(*(write.command.body() for write in writes))
            self._commands.update(enumerate(writes, last - len(writes) + 1))

    def awaits_admission(self, lane: Lane) -> bool:
        return self._leadership is not None and bool(self._lines[lane].waiting or self._reads[lane])

    @property
    def has_reads(self) -> bool:
        return any(self._reads.values())

    def query(self, read: Read) -> None:
        leadership = self._current_leadership()
        if read.index is None:
            if leadership is None:
                read.respond(None)
                return
            read.beat = leadership.beat + 1 if read.lane is Lane.BATCH else leadership.call_roll()
            read.commit = self.machine.commit
        self._reads[read.lane][read] = None

    def drop(self, read: Read) -> None:
        """Nobody waits for its answer any more."""
        self._reads[read.lane].pop(read, None)
        self._unwatch(read)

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
        if entries := self._next_entries():
            self._apply(entries)
        if self.state.has_old_rows:
            return bool(entries)
        is_behind = self.state.applied.op < self.machine.commit
        answered, until = 0, self._clock() + TURN_SECONDS
        for lane, reads in self._reads.items():
            # Every later query waits for the entries, so a batch's queries leave them most of the time.
            most = 1 if is_behind and lane is Lane.BATCH else READS_AT_ONCE
            while reads and self._is_ready(read := next(iter(reads)), leadership):
                if answered >= most or self._clock() > until:
                    return True
                self._run(read)
                reads.pop(read, None)
                answered += 1
        return is_behind

    def _apply(self, entries: list[Entry]) -> None:
        first, times = self.state.applied.op + 1, [self._clock()]

        def goes_on() -> bool:
            times.append(self._clock())
            return times[-1] < times[0] + TURN_SECONDS

        outcomes, changed = self.state.apply(*entries, goes_on=goes_on)
        for place, outcome in enumerate(outcomes):
            if (write := self._commands.pop(first + place, None)) is not None:
                if write.line is not None:
                    write.line.note_applied(write, times[place + 1] - times[place])
                write.respond(outcome)
        woken = dict.fromkeys(read for key in changed for read in self._watchers.get(key, ()))
        for read in reversed(woken):  # They have been confirmed, so they go ahead of the others.
            self._unwatch(read)
            self._reads[read.lane][read] = None
            self._reads[read.lane].move_to_end(read, last=False)

    def _is_ready(self, read: Read, leadership: Leadership | None) -> bool:
        """Whatever a client has been told, a leader had committed: this one, or one before its opening."""
        if read.index is not None:
            return self.has_reached(read.index) or self._is_of_other_era(read)
        if leadership is None or read.beat > leadership.confirmed_beat():
            return False
        reached = self.machine.commit if read.query == READ_INDEX else self.state.applied.op
        return max(read.commit, leadership.opening) <= reached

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

    def commands_waiting(self, lane: Lane) -> int:
        return len(self._lines[lane].waiting if lane in self._lines else self._commands)

    def reads_waiting(self, lane: Lane) -> int:
        return len(self._reads[lane])

    def _is_of_other_era(self, read: Read) -> bool:
        return read.index is not None and read.index.identity != self.machine.disk.meta.identity

    def _run(self, read: Read) -> None:
        if self._is_of_other_era(read):
            read.respond(None)
            return
        if read.query == READ_INDEX and self._leadership is not None and read.index is None:
            # It need not be applied here first, so the follower applies it at the same time.
            position = Position(self.machine.view, max(read.commit, self._leadership.opening))
            index = ReadIndex(self.machine.disk.meta.identity, position)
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
        reads = [*(read for some in self._reads.values() for read in some), *watching]
        responders = [
            *(write.respond for write in self._commands.values()),
            *(read.respond for read in reads),
        ]
        self._commands.clear()
        for some in self._reads.values():
            some.clear()
        for lane, line in self._lines.items():
            line.turn_away()
            self._lines[lane] = Line(MOST_AHEAD[lane])
        for respond in responders:
            respond(None)
