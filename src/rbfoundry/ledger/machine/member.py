"""What an incarnation knows, what it says of itself, and how it leaves one view for the next."""

import enum

from msgspec.structs import replace

from rbfoundry.ledger import election, runs
from rbfoundry.ledger.addresses import AddressBook
from rbfoundry.ledger.claims import Register
from rbfoundry.ledger.detours import Detours
from rbfoundry.ledger.disk import REPLICAS, Disk, Entry, Position
from rbfoundry.ledger.eras import Membership
from rbfoundry.ledger.following import Following
from rbfoundry.ledger.leadership import Leadership
from rbfoundry.ledger.messages import (
    Header,
    Message,
    Probe,
    Report,
    Status,
)
from rbfoundry.ledger.pace import Pace
from rbfoundry.ledger.patience import Patience
from rbfoundry.ledger.seating import Seating
from rbfoundry.ledger.seats import Roster
from rbfoundry.ledger.space import Room
from rbfoundry.ledger.timing import (
    PATIENCE_TICKS,
)
from rbfoundry.ledger.tips import Tips

_LATER_VIEW = "the others have gone on to a later view or era"


class Lag(enum.IntEnum):
    """How much saved log a replica has yet to apply."""

    LITTLE = enum.auto()
    SOME = enum.auto()
    """As a leader it could answer nobody for a while, so it stands only to hand its log on."""
    MUCH = enum.auto()
    """It tells the leader, which holds bulk back if three say so."""
    HOPELESS = enum.auto()
    """Copying the leader's state would be quicker."""


class Member:
    def __init__(
        self, index: int, incarnation: int, disk: Disk, commit: int, book: AddressBook, born: int = 0
    ) -> None:
        """The disk shows that the entries up to `commit` are saved, so they need no leader to be applied.

        It is blank, or belongs to the `book`'s ledger. The caller sends by that book, and calls `load` next.
        """
        self.index = index
        self.incarnation = incarnation
        self.disk = disk
        self.log = disk.log
        self.commit = commit
        self.status = Status.DOUBTFUL
        self.leadership: Leadership | None = None
        self.leader: int | None = None
        """Who leads the current view, if it has been heard from lately."""
        self.why_deposed = ""
        """Why it last stopped leading. It is for the log, and no rule rests on it."""
        self.snapshot_source: int | None = None
        """The caller should fetch this replica's state, and then call `load`."""
        self.room = Room.BULK
        """What this disk has room for. The caller keeps it up to date."""
        self.basis = b""
        """That of the caller's state. States with one basis agree at every op."""
        self.lag = Lag.LITTLE
        """The caller keeps this up to date, also while there is no leader."""
        self.is_old = False
        """The caller knows that the disk lacks entries which it once held. That ends when it recovers."""
        self.seating = Seating(index, disk, book)
        self.disputed_by: list[int] = []
        """The replicas whose disks keep this one from winning a first start, until an operator decides."""

        self._ledger = book.ledger
        self._register = Register(index, born)
        self._outbox: list[tuple[int, Message]] = []
        self._membership = Membership(disk)
        self._tips = Tips(disk)
        self._patience = Patience()
        self._pace = Pace(self.log)
        self._detours = Detours(index)
        self._reports: dict[int, tuple[int, Report]] = {}
        """Each replica's latest answer to this incarnation's probes, with the tick at which it came."""
        self._answered: dict[int, int] = {}
        """When each replica last answered one, whether or not that counted."""
        self._cold_since: int | None = None
        """Since this tick it could have stood in a cold start."""
        self._campaign: election.Campaign | None = None
        self._stood_at = 0
        """The tick at which its latest campaign began."""
        self._found = self.log.last
        """Where the log ended at the start. Every report to this incarnation is younger than that entry."""
        self._is_back = False
        """It was interrupted, and has yet to fetch what it missed meanwhile."""
        self._durable = self.log.base
        """What the log had synced when messages last left, less any entries that a leader has replaced."""
        # These belong to the current view.
        self._voted_for: int | None = None
        """The incarnation of the candidate that has this replica's vote."""
        self._following = Following(self.log, commit, self._release_from)
        self._target: int | None = None
        """Having synced this op, an incarnation that is catching up has recovered."""
        self._probe_all()

    @property
    def view(self) -> int:
        return self.disk.meta.view

    @property
    def is_blank(self) -> bool:
        """Whether it counts as a lost disk. Its log still counts for what it holds."""
        return self.disk.meta.blank or self.is_old

    @property
    def held(self) -> int:
        """The last op that is synced here and known to be in the leader's log."""
        return min(self._following.matched, self.log.synced) if self.leadership is None else self.log.synced

    @property
    def serving(self) -> Leadership | None:
        """Its leadership, if it takes commands and queries."""
        return None if self.leadership is None or self.leadership.caretaker else self.leadership

    @property
    def diverged(self) -> bool:
        """This view's leader has another basis, so this state must be replaced by a copy of its."""
        return self._following.basis not in (None, self.basis)

    @property
    def is_behind(self) -> bool:
        """Whether it has yet to get what its leader held when it came back. No rule rests on this."""
        return self.diverged or (self._is_back and self.leader not in (None, self.index))

    @property
    def is_current(self) -> bool:
        """Whether it helps a leader to save, as far as it knows. No rule rests on this."""
        is_of_use = self.leader is not None and not (self.is_behind or self._following.is_useless)
        return is_of_use and self.status is Status.RECOVERED

    @property
    def quorum_room(self) -> Room:
        """What can be saved without taking more than that from a disk that the quorum cannot do without."""
        return self.room if self.leadership is None else self.leadership.room(self.room, PATIENCE_TICKS)

    def is_foreign(self, header: Header) -> bool:
        return header.identity is not None and header.identity.origin != self._ledger

    def _write(self, roster: Roster) -> bool:
        """Append a roster as the leader, unless it is the latest already."""
        if is_new := roster != self.seating.roster:
            self.log.append(entries := [Entry(self.view, roster.entry())])
            self.seating.note(self.log.last.op, entries)
        return is_new

    def _give_up(self, why: str = _LATER_VIEW) -> None:
        """Stop leading, standing or waiting for the leader, and look for a new one."""
        if self.leadership is not None:
            self._target, self.why_deposed = None, why
        self.leadership = self._campaign = self.leader = None
        self._patience.wait(0)
        self._detours.end()
        self._reports.clear()
        self._probe_all()

    def _enter(self, view: int, *voted_runs: int) -> None:
        """A vote in a cold start is saved together with its view."""
        if view > self.view:
            history = runs.with_vote(self.disk.meta.history, *voted_runs)
            self.disk.save(replace(self.disk.meta, view=view, history=history))
            # The save may have taken long, and a report that still says "leaderless" would start a campaign.
            self._outbox = [sent for sent in self._outbox if not isinstance(sent[1], Report)]
        if self.leadership is not None or self._campaign is not None:
            self._patience.wait(0)
            self.why_deposed = _LATER_VIEW
        self.leadership = self._campaign = self.leader = self.snapshot_source = None
        self._voted_for = self._target = self._cold_since = None
        self.disputed_by = []
        self._following = Following(self.log, self.commit, self._release_from)
        self._patience.view_changed()

    def _release_from(self, op: int) -> None:
        """The entry at `op` is not the leader's, so `resume` must miss neither it nor those after it."""
        self.seating.rosters.drop_from(op)
        if op <= self._durable.op:
            self._durable = Position(self.log.view_at(op - 1) or 0, op - 1)

    def _leaderless(self) -> bool:
        return self.leadership is None and self._patience.overdue >= 0

    def _header(self) -> Header:
        known = self._register.claims, self._register.cold_start, self._register.electors
        return Header(self.index, self.incarnation, self.disk.meta.identity, self.view, self.status, *known)

    def _report(self, to_incarnation: int) -> Report:
        blank, leaderless, fit = self.is_blank, self._leaderless(), self.lag is Lag.LITTLE
        known = self._answered_by(), self.basis, self.disk.meta.history
        seat = self.seating.tenant, self.seating.known
        condition, saved = (self.log.last, blank, leaderless, fit), (self._tips.own, self.commit)
        return Report(self._header(), to_incarnation, *condition, *known, *seat, *saved, self._pace.is_slow)

    def _answered_by(self) -> frozenset[int]:
        now = self._patience.now
        return frozenset(index for index, at in self._answered.items() if now - at < PATIENCE_TICKS)

    def _probe_all(self) -> None:
        self._broadcast(Probe(self._header(), returned=False))

    def _broadcast(self, message: Message) -> None:
        self._outbox.extend((other, message) for other in range(REPLICAS) if other != self.index)
