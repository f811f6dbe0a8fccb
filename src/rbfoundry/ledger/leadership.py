"""The leader's knowledge of its followers during one view.

Owns what to send to whom, what is committed, and which beats a quorum has confirmed.
"""

from collections import deque
from collections.abc import Iterator, Mapping

import msgspec

from rbfoundry.ledger.disk import QUORUM, REPLICAS, Log, Position, Run, Ticket
from rbfoundry.ledger.messages import Ack, Append, Header, Status
from rbfoundry.ledger.pace import FASTER
from rbfoundry.ledger.seats import Roster
from rbfoundry.ledger.space import Room
from rbfoundry.ledger.timing import GIVE_UP_TICKS, IN_TOUCH_TICKS, STALLED_TICKS

BATCH_BYTES = 1 << 20
BATCHES_IN_FLIGHT = 8


class Follower(msgspec.Struct):
    next_op: int
    incarnation: int | None = None
    known_since: int = 0
    """The first beat sent after this incarnation was noticed. Acks of earlier beats may be another's."""
    ticket: Ticket | None = None
    """None until this incarnation has its seat."""
    status: Status | None = None
    synced: int = 0
    beat: int = 0
    rewound_at: int = 0
    in_flight: deque[int] = msgspec.field(default_factory=deque)
    quiet_ticks: int = 0
    stalled_ticks: int = 0
    """For how long it has lacked entries, and synced none."""
    room: Room = Room.BULK
    behind: bool = False
    fit: bool = False
    slowness: float = 0.0
    due: bool = True
    """It gets an Append even if there are no entries for it."""

    @property
    def is_useless(self) -> bool:
        return self.quiet_ticks >= GIVE_UP_TICKS or self.stalled_ticks >= STALLED_TICKS


class Leadership:
    def __init__(self, index: int, log: Log, voters: Mapping[int, int]) -> None:
        """Call this with the view's opening entry last in `log`. `voters` gives each voter's incarnation."""
        self._log = log
        self.opening = log.last.op
        self.caretaker = False
        """It has much saved log to apply, so it serves nobody, and leads only until it has an heir."""
        self.is_seated = False
        """Until the leader has its own seat, three followers must save each entry."""
        self.beat = 0
        self.followers = {
            other: Follower(self.opening, voters.get(other)) for other in range(REPLICAS) if other != index
        }

    def acknowledge(self, ack: Ack) -> None:
        sender, follower = ack.header.sender, self.followers[ack.header.sender]
        if ack.beat < follower.known_since:
            return
        if follower.incarnation is None:
            follower.incarnation, follower.due = ack.header.incarnation, True
        elif follower.incarnation != ack.header.incarnation:
            self.replaced(sender, ack.header.incarnation)
            return
        follower.status = max(ack.header.status, follower.status or Status.DOUBTFUL)
        if ack.header.status is Status.DOUBTFUL:
            return
        follower.quiet_ticks = 0
        follower.room, follower.behind, follower.fit = ack.room, ack.behind, ack.fit
        follower.slowness = ack.slowness
        if ack.synced > follower.synced:
            follower.synced, follower.stalled_ticks = ack.synced, 0
        if ack.header.status is Status.RECOVERED:
            follower.beat = max(follower.beat, ack.beat)
        while follower.in_flight and follower.in_flight[0] <= follower.synced:
            follower.in_flight.popleft()
        if ack.resend_from is not None and ack.beat > follower.rewound_at:
            follower.next_op = min(ack.resend_from, self._log.last.op + 1)
            follower.synced = min(follower.synced, follower.next_op - 1)  # It may have emptied its disk.
            follower.rewound_at = self.beat
            follower.in_flight.clear()
        follower.next_op = max(follower.next_op, follower.synced + 1)

    def replaced(self, index: int, incarnation: int) -> None:
        """Only this incarnation of the follower counts from now on."""
        if self.followers[index].incarnation not in (None, incarnation):
            self.followers[index] = Follower(self._log.last.op + 1, incarnation, known_since=self.beat + 1)

    def committed(self) -> int:
        """The last op that three recovered replicas have synced, or 0 until the opening entry is one.

        An earlier view's entry on three disks could still lose an election to a log that ends in a later
        view.
        """
        held = [f.synced if f.status is Status.RECOVERED else 0 for f in self.followers.values()]
        op = sorted([self._log.synced if self.is_seated else 0, *held])[-QUORUM]
        return op if op >= self.opening else 0

    def confirmed_beat(self) -> int:
        """When this beat was sent, no later view had a leader."""
        return sorted(follower.beat for follower in self.followers.values())[-(QUORUM - 1)]

    def call_roll(self) -> int:
        """Have every follower sent a new beat. Returns the first of them."""
        for follower in self.followers.values():
            follower.due = True
        return self.beat + 1

    def tick(self) -> None:
        for follower in self.followers.values():
            follower.quiet_ticks += 1
            follower.stalled_ticks += follower.synced < self._log.last.op

    def has_support(self, patience: int) -> bool:
        """Whether enough followers are in touch, and have recovered or can."""
        able = (f for f in self.followers.values() if f.ticket or f.status is not Status.CATCHING_UP)
        return self.is_seated + sum(f.quiet_ticks < patience for f in able) >= QUORUM

    def in_touch(self, patience: int) -> list[int]:
        return [i for i, f in self.followers.items() if f.status is not None and f.quiet_ticks < patience]

    def _current(self) -> list[int]:
        """The followers that could lead or lend their state at once."""
        needed = max(self.opening, self._log.base.op)
        return [
            index
            for index, f in self.followers.items()
            if f.fit
            and f.status is Status.RECOVERED
            and f.quiet_ticks < IN_TOUCH_TICKS
            and f.synced >= needed
        ]

    def has_heir(self) -> bool:
        """Whether a follower that is fit to lead could win the next election."""
        holding = (self.followers[index].synced >= self._log.last.op for index in self._current())
        return bool(self.committed()) and any(holding)

    def is_outpaced(self, slowness: float) -> bool:
        """Whether a whole quorum of much faster followers could go on without this leader."""
        return sum(FASTER * self.followers[index].slowness <= slowness for index in self._current()) >= QUORUM

    def useless(self) -> list[int]:
        """The followers that have long been silent, or have long saved nothing of what they lack."""
        return [i for i, f in self.followers.items() if f.is_useless]

    def room(self, own: Room, patience: int) -> Room:
        """The least room among the three roomiest replicas that can save a command now."""
        voting = [f for f in self.followers.values() if f.status is Status.RECOVERED]
        rooms = [own, *(f.room for f in voting if f.quiet_ticks < patience)]
        return min(sorted(rooms)[-QUORUM:])

    def outruns(self, patience: int) -> bool:
        """Whether more followers are behind in applying than may fail. Too few would be fit to take over."""
        return sum(f.behind and f.quiet_ticks < patience for f in self.followers.values()) > REPLICAS - QUORUM

    def oldest_needed(self, patience: int) -> int:
        """The log should keep the entries after this op, for followers that are in touch.

        One that needs a snapshot will need what follows it, so all is kept, unless it is short of room.
        """
        waiting = (f for f in self.followers.values() if f.quiet_ticks < patience)
        needed = (f.synced for f in waiting if f.synced >= self._log.base.op or f.room is Room.BULK)
        return min(needed, default=self._log.last.op)

    def appends(
        self, header: Header, commit: int, basis: bytes, runs: tuple[Run, ...], roster: Roster
    ) -> Iterator[tuple[int, Append]]:
        log = self._log
        head, lenders = log.last.op, self._current()
        for index, follower in self.followers.items():
            trimmed = follower.next_op <= log.base.op
            while True:
                entries = []
                if (
                    follower.next_op <= head
                    and not trimmed
                    and follower.status is not Status.DOUBTFUL
                    and len(follower.in_flight) < BATCHES_IN_FLIGHT
                ):
                    entries = log.read(follower.next_op, head, BATCH_BYTES)
                elif not follower.due:
                    break
                before = max(follower.next_op - 1, log.base.op)
                previous = Position(log.view_at(before) or 0, before)
                if entries:
                    follower.next_op += len(entries)
                    follower.in_flight.append(follower.next_op - 1)
                follower.due = False
                self.beat += 1
                content = (
                    previous,
                    entries,
                    commit,
                    head,
                    trimmed,
                    basis,
                    follower.is_useless,
                    follower.ticket,
                )
                lender = next((i for i in lenders if i != index), None)
                advice = (None, lender, None) if follower.synced else (runs, lender, roster)
                yield index, Append(header, follower.incarnation, self.beat, *content, *advice)
