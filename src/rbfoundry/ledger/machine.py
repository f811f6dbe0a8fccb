"""One incarnation of one replica, as a state machine: messages and ticks in, messages and a commit point out.

Owns the protocol's rules. Knows nothing of sockets, clocks, files or what the entries mean. Time is a count
of ticks, so a clock that jumps, or a process that was not scheduled, makes no timer run out.

Theory of operation
-------------------
The protocol is Viewstamped Replication with a durable log. Five replicas move through numbered views, and
replica `view % 5` is the only one that may lead a view. The leader appends commands to its log and sends them
on. An entry is committed once three replicas have synced it, so any three replicas include one that holds it.
An election needs three votes, and a replica votes only for a log as late as its own, so every leader starts
with every committed entry. Entering a view is a durable promise to take nothing more from earlier leaders.

That argument needs each replica to remember what it acknowledged and promised. Here a replica may come back
with an old or empty disk, and cannot tell. So each start is a new *incarnation*, with a random name, and
nothing that an earlier incarnation said counts for it. An incarnation earns its vote in two steps (`Status`):

1. DOUBTFUL to CATCHING_UP. It hears from three recovered others, and adopts their highest view. Three of the
   other four include a member of any quorum that an earlier incarnation belonged to, so it has its promises
   back.
2. CATCHING_UP to RECOVERED. It syncs the leader's log up to `_target`, which is where that log ended once the
   leader had seated this incarnation. The leader counts no earlier incarnation from then on, so it has its
   entries back.

Only RECOVERED incarnations vote, count toward a commit, or confirm a read. Two rules complete this:

- A voter may restart between its vote and the last one needed, and recover from three that have not heard of
  the election. So a candidate with enough votes asks the same incarnations again (`election.Campaign`).
- If fewer than three are recovered, nobody can recover. Then all five hold a *cold start*: every one must
  vote, and three must hold data. At most two disks are bad, so the latest of the five logs holds every
  committed entry. If five cannot be had, an operator attests three disks, in a new era that fences the rest.
  A voter that confirms its vote in a cold start is DOUBTFUL again, so no status outlasts one (`claims.py`).
  The seated incarnations that win it are its *electors*. One that hears so, from anyone, is CATCHING_UP, and
  may already vote for a log that ends in the winner's view or later (`election.may_vote`).
  Each cold start begins a *run*, by which the disks of a started copy are known and set aside (`runs.py`).
  Only seated disks count, so folders that moved replicas have left behind start nothing (`seats.py`).

A disk error interrupts an incarnation but not its process, which remembers what the disk
must hold (`memory.py`). If the disk still holds that, the same incarnation goes on (`resume`). To the others
it was only paused. One that was catching up keeps step 1, which is its view. It takes `_target` anew, as in a
new view, and has no vote until it is there.

A release may apply an old entry differently from the release that logged it, so states that were upgraded at
different entries have different *bases* (`state.basis`). A follower takes no entries while its basis is not
the leader's, and copies the leader's state first. So a log that ends in a view goes with the basis of that
view's leader, and once anything is committed, every later leader has that basis too.

A leader opens its view with an entry, and commits nothing until that entry is committed. It answers a
query only after two recovered followers have confirmed a heartbeat sent since the query came (`service.py`).

Who owns what: `election.py` counts reports and votes, `leadership.py` and `following.py` are the two sides of
one view, `claims.py` keeps an earlier incarnation that still runs from counting, `eras.py` attests and fences
disks, and `patience.py` and `timing.py` hold the timeouts. This file decides when an incarnation changes view
or status. `replica/incarnation.py` performs the effects. The simulator in `testbed/ledger` runs this same
class under faults, and `replication.pml` beside it is a model of these rules.
"""

import enum
import random

from msgspec.structs import replace

from rbfoundry.ledger import election, runs, seats
from rbfoundry.ledger.addresses import AddressBook
from rbfoundry.ledger.application import Reader
from rbfoundry.ledger.claims import NO_ELECTORS, UNCLAIMED, Register
from rbfoundry.ledger.detours import Detours
from rbfoundry.ledger.disk import QUORUM, REPLICAS, START, Disk, Entry, History, Identity, Position, Run
from rbfoundry.ledger.eras import Membership
from rbfoundry.ledger.following import Following
from rbfoundry.ledger.leadership import Leadership
from rbfoundry.ledger.memory import Memory
from rbfoundry.ledger.messages import (
    Ack,
    Append,
    Elect,
    Header,
    Message,
    Probe,
    Relayed,
    Report,
    Status,
    Vote,
)
from rbfoundry.ledger.patience import Patience
from rbfoundry.ledger.seating import Seating
from rbfoundry.ledger.seats import Roster
from rbfoundry.ledger.space import Room
from rbfoundry.ledger.state import applied_position, basis
from rbfoundry.ledger.timing import (
    DEFER_TICKS,
    GIVE_UP_TICKS,
    HEARTBEAT_TICKS,
    IN_TOUCH_TICKS,
    PATIENCE_TICKS,
)
from rbfoundry.ledger.tips import Tips


class Lag(enum.IntEnum):
    """How much saved log a replica has yet to apply."""

    LITTLE = enum.auto()
    SOME = enum.auto()
    """As a leader it could answer nobody for a while, so it stands only to hand its log on."""
    MUCH = enum.auto()
    """It tells the leader, which holds bulk back if three say so."""
    HOPELESS = enum.auto()
    """Copying the leader's state would be quicker."""


class Machine:
    """After any inputs, the caller sends what `flush` returns, syncs the log and applies up to `commit`."""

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
        self.snapshot_source: int | None = None
        """The caller should fetch this replica's state, and then call `load`."""
        self.room = Room.BULK
        """What this disk has room for. The caller keeps it up to date."""
        self.basis = b""
        """That of the caller's state. States with one basis agree at every op."""
        self.lag = Lag.LITTLE
        """The caller keeps this up to date, also while there is no leader."""
        self.seating = Seating(index, disk, book)
        self.disputed_by: list[int] = []
        """The replicas whose disks keep this one from winning a first start, until an operator decides."""

        self._ledger = book.ledger
        self._register = Register(index, born)
        self._outbox: list[tuple[int, Message]] = []
        self._membership = Membership(disk)
        self._tips = Tips(disk)
        self._patience = Patience()
        self._detours = Detours(index)
        self._reports: dict[int, tuple[int, Report]] = {}
        """Each replica's latest answer to this incarnation's probes, with the tick at which it came."""
        self._answered: dict[int, int] = {}
        """When each replica last answered one, whether or not that counted."""
        self._cold_since: int | None = None
        """Since this tick it could have stood in a cold start."""
        self._campaign: election.Campaign | None = None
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

    # Inputs

    def load(self, table: Reader) -> None:
        """The caller has opened its state, or has installed a snapshot and fitted the log to it."""
        applied = applied_position(table).op
        self.commit = max(self.commit, applied)
        self._following.matched = max(self._following.matched, applied)
        self.snapshot_source, self.lag, self.basis = None, Lag.LITTLE, basis(table)
        self.seating.load(table)
        self._tips.load(table)

    def resume(self, memory: Memory) -> None:
        """Go on as an incarnation that was interrupted, if it has lost nothing. Call it before any input."""
        if memory.is_held_by(self.disk):
            self.incarnation, self.status, self._durable = memory.incarnation, memory.status, memory.synced
            register, self._is_back = self._register, True
            register.claims, register.rival = memory.claims, memory.rival
            register.cold_start, register.electors = memory.cold_start, memory.electors
            self._outbox.clear()
            self._probe_all()

    def receive(self, message: Message) -> None:
        if message.header.sender == self.index or self.is_foreign(message.header):
            return
        if isinstance(message, Relayed):
            self._on_relayed(message)
            return
        is_apart = self.disk.meta.identity is None  # A blank disk first learns its era.
        counts = is_apart or (self._note_cold_start(message.header) and self._note_claims(message))
        if counts and not is_apart and self._has_just_elected(message.header):
            self.status = Status.CATCHING_UP
        if isinstance(message, Probe):  # Any is answered, so that its sender hears what it has missed.
            self._on_probe(message)
        elif not counts:
            return
        elif isinstance(message, Report):
            self._on_report(message)
        elif isinstance(message, Elect):
            self._on_elect(message)
        elif message.header.identity is None or message.header.identity != self.disk.meta.identity:
            return
        elif isinstance(message, Append):
            self._on_append(message)
        elif message.header.view > self.view:
            self._yield_to_later_view()
        elif message.header.view == self.view:
            if isinstance(message, Vote):
                self._on_vote(message)
            elif self.leadership is not None:
                self.leadership.acknowledge(message)
                self.commit = max(self.commit, min(message.commit, self.log.last.op))
                self._seat_follower(self.leadership, message)

    def tick(self) -> None:
        self._patience.tick()
        if self.leadership is not None:
            self.leadership.tick()
            if self._patience.now % HEARTBEAT_TICKS == 0:
                self.leadership.call_roll()
                self._write(self.seating.with_coordinators())
            self.leadership.caretaker &= self.lag > Lag.LITTLE
            relieved = self.leadership.caretaker and self.leadership.has_heir(IN_TOUCH_TICKS)
            if relieved or not self.leadership.has_support(GIVE_UP_TICKS):
                self._give_up()
        elif self._leaderless():
            if self.leader is not None:
                self._patience.leader_lost()
                self._reports.clear()  # They may be from before that leader.
            self.leader = None
            if self._campaign is not None:  # A voter's disk may be slow, so a late vote still counts.
                self._canvass(self._campaign)
            self._probe_all()
            self._consider_reports()
        elif self._campaign is not None:
            self._canvass(self._campaign)
        elif self.status is Status.DOUBTFUL:
            self._probe_all()

    def suspect(self, index: int) -> None:
        """A hint that a replica is down, such as a closed connection. A wrong hint is harmless."""
        self._reports.pop(index, None)
        if index == election.leader_of(self.view) != self.index and not self._leaderless():
            self._give_up()

    def propose(self, body: bytes) -> int:
        """Append a command as the leader. It is saved if `commit` reaches the returned op in this view."""
        if self.leadership is None or not body:
            raise RuntimeError("only a leader proposes, and never an empty command")
        self.log.append([Entry(self.view, body)])
        return self.log.last.op

    def accepts_snapshot(self, identity: Identity, op: int, applied: int, theirs: bytes) -> bool:
        """`theirs` is the snapshot's basis."""
        useful = op > applied if theirs == self.basis else op >= applied and theirs == self._following.basis
        return self.leadership is None and identity == self.disk.meta.identity and useful

    def is_outdone_by(self, identity: Identity, snapshot: Position) -> bool:
        """Whether the leader's snapshot shows that this disk's log and state may be deleted.

        Three replicas synced the snapshot's entry in this view, and this one is none of them. So every saved
        entry is on three other disks, and this one may become a replica that has missed everything.
        """
        is_current = identity == self.disk.meta.identity and snapshot.view == self.view
        return is_current and snapshot.op > self.log.last.op

    def release_log(self) -> None:
        """The caller has ended this incarnation to empty its outdone disk, and may `resume` it there."""
        self._durable = START

    def restoring(self, snapshot: Position) -> None:
        """The caller is about to install a snapshot, and to drop the log if that does not lead up to it."""
        if self.log.view_at(snapshot.op) not in (None, snapshot.view):
            self._release_from(snapshot.op)

    def attest(self, identity: Identity) -> None:
        """Take an operator's word that this disk is current. The new era fences the disks left out."""
        self._membership.invite(identity)
        self._membership.move_to(identity)
        self._register.cold_start, self._register.electors = 0, NO_ELECTORS
        if self._register.rival is not None:
            self._claim()
        self._enter(self.view)
        self.status = Status.RECOVERED
        self._give_up()

    def invite(self, identity: Identity) -> None:
        """Spare this disk when three others are attested into that era. It then recovers from them."""
        self._membership.invite(identity)

    # Output

    def memory(self) -> Memory:
        register, meta = self._register, self.disk.meta
        return Memory(
            self.incarnation,
            self.status,
            register.claims,
            register.rival,
            register.cold_start,
            register.electors,
            meta.identity,
            meta.blank,
            meta.view,
            meta.history.runs[-1],
            self._durable,
        )

    def flush(self) -> list[tuple[int, Message]]:
        """Act on whatever the log has synced, and return the messages to send, each with its receiver."""
        if self.leadership is not None:
            self._count_commit(self.leadership)
        synced = self.held
        self._is_back &= self._target is None or synced < self._target
        self._durable = Position(self.log.view_at(self.log.synced) or 0, self.log.synced)
        if self.status is Status.CATCHING_UP and self._target is not None and synced >= self._target:
            if self.disk.meta.blank:
                self.disk.save(replace(self.disk.meta, blank=False))
            self.status = Status.RECOVERED
            self._following.acknowledged = -1
        if self.leadership is not None:
            known = self.commit, self.basis, self.disk.meta.history.runs
            self._outbox.extend(self.leadership.appends(self._header(), *known))
        elif self._following.beat and synced > self._following.acknowledged:
            self._acknowledge(self._following.beat)
        messages, self._outbox = self._outbox, []
        for via, to, message in self._detours.route(messages):
            messages.append((via, Relayed(self._header(), to, message)))
        return messages

    # Finding out where the others stand

    def _note_cold_start(self, header: Header) -> bool:
        """Returns False if the sender has missed one, or runs in a copy that had its own in that view."""
        if header.identity != self.disk.meta.identity:
            return True
        is_doubtful = self.status is Status.DOUBTFUL
        has_missed_it = header.cold_start > max(self.view, self._register.cold_start)
        self._register.hear_of_cold_start(header.cold_start, header.electors, is_doubtful=is_doubtful)
        if has_missed_it:
            self._give_up_claim()
        return (header.cold_start, header.electors) == (self._register.cold_start, self._register.electors)

    def _has_just_elected(self, heard: Header) -> bool:
        """Whether its vote won a cold start, and it has neither voted again nor been outranked since."""
        return (
            self.status is Status.DOUBTFUL
            and self.view == self._register.cold_start
            and self._header().is_elector
            and heard.claims[self.index] <= self._register.own
        )

    def _note_claims(self, message: Message) -> bool:
        """Returns whether the message counts."""
        register, sender, heard = self._register, message.header.sender, message.header.claims
        for index in register.merge(heard):
            self._reports.pop(index, None)
            for counting in (self.leadership, self._campaign):
                if counting is not None:
                    counting.replaced(index, heard[index].incarnation)
        outranked, unclaimed = heard[self.index] > register.own, register.own == UNCLAIMED
        if outranked and not unclaimed and self.status is not Status.DOUBTFUL:
            raise register.superseded()
        if unclaimed and isinstance(message, Elect):
            return False  # It could recover with no claim, and make one after it has been replaced.
        if isinstance(message, Report) and message.to_incarnation == self.incarnation:
            self._answered[sender] = self._patience.now
            if outranked or unclaimed:
                register.hear_of_rival(heard[self.index])
                # Replaced processes may answer each other, but the ledger's replicas do not send to them.
                is_reached = len((self._answered_by() | message.answered_by) - {self.index}) >= QUORUM
                # Folders that were all left before the first start answer each other too.
                promised = max(self.view, 0 if message.blank else message.header.view)
                is_attested = self.status is not Status.DOUBTFUL
                if (is_reached and promised >= register.cold_start) or is_attested:
                    self._claim()
                return False
            if heard[self.index] != register.own:
                return False
        return heard[sender] == register.claims[sender]

    def _give_up_claim(self) -> None:
        if self._register.own != UNCLAIMED:
            # Another incarnation may have counted in between, so nothing sent to this one holds any more.
            self.incarnation = random.Random(self.incarnation).getrandbits(63)
            self._register.unclaim()
            self._enter(self.view)
        self._reports.clear()

    def _claim(self) -> None:
        self._give_up_claim()
        self._register.claim(self.incarnation)
        self._probe_all()

    def _on_relayed(self, relayed: Relayed) -> None:
        if relayed.to == self.index:
            self._detours.came(relayed.message.header.sender, via=relayed.header.sender)
            self.receive(relayed.message)
        elif relayed.header.identity == self.disk.meta.identity:
            self._outbox.append((relayed.to, replace(relayed, header=self._header())))

    def _on_probe(self, probe: Probe) -> None:
        sender = probe.header.sender
        self._outbox.append((sender, self._report(probe.header.incarnation)))
        if not probe.returned and self._leaderless():
            _, known = self._reports.get(sender, (0, None))
            if known is None or not known.leaderless or known.header != probe.header:
                self._outbox.append((sender, Probe(self._header(), returned=True)))

    def _on_report(self, report: Report) -> None:
        if report.to_incarnation == self.incarnation:
            self._reports[report.header.sender] = self._patience.now, report
            self._consider_reports()

    def _consider_reports(self) -> None:
        now = self._patience.now
        reports = [report for at, report in self._reports.values() if now - at < PATIENCE_TICKS]
        had_identity = self.disk.meta.identity is not None
        self._membership.consider(reports, now)
        if not had_identity:
            self._ask_again_once_identified()
            return
        own = self._report(self.incarnation)
        holders = [r for r in reports if not r.blank]
        if self.status is Status.DOUBTFUL and own.last == self._found and runs.is_outvoted(own, holders):
            raise runs.OtherRun
        witnesses = election.recovered_witnesses(own, reports)
        if len(witnesses) + (self.status is Status.RECOVERED) >= QUORUM:
            self._detours.end()
        elif self._patience.overdue > GIVE_UP_TICKS:  # An equal disk with whole links has had its turn.
            self._detours.plan(self._answered_by(), reports)
        if self.status is Status.DOUBTFUL and len(witnesses) >= QUORUM:
            # Three of the other four include a member of any quorum that an earlier incarnation belonged to.
            highest = max(report.header.view for report in witnesses)
            if highest > self.view:
                self._enter(highest)
            self.status = Status.CATCHING_UP
        elif own.leaderless:
            if self._campaign is not None and self._awaits_votes(self._campaign, reports):
                return
            defer = self._patience.overdue < DEFER_TICKS
            if election.should_stand(own, reports, defer=defer):
                self._stand(reports, cold=False)
            elif (turn := election.cold_start_turn(own, reports)) is None:
                self._cold_since, self.disputed_by = None, []
            elif disputed_by := self._tips.in_dispute(own, reports):
                self.disputed_by = disputed_by
            else:
                self._cold_since = now if self._cold_since is None else self._cold_since
                if now - self._cold_since >= turn * PATIENCE_TICKS:
                    self._stand(reports, cold=True)

    def _ask_again_once_identified(self) -> None:
        """What a blank disk heard before it knew its ledger was not tested against that ledger's claims."""
        if self.disk.meta.identity is not None:
            self._reports.clear()
            self._probe_all()

    def _awaits_votes(self, campaign: election.Campaign, reports: list[Report]) -> bool:
        """A new campaign would cost every voter another save, so this one goes on while it could be won."""
        voters = (r.header for r in reports if r.header.identity == self.disk.meta.identity)
        return any(
            voter.view < self.view and (campaign.cold or election.may_vote(voter, self.log.last))
            for voter in voters
        )

    # Electing a leader

    def _stand(self, reports: list[Report], *, cold: bool) -> None:
        views = [r.header.view for r in reports if r.header.identity == self.disk.meta.identity]
        view = election.next_view(self.index, max([self.view, *views]))
        run = random.Random(f"{self.incarnation} {view}").getrandbits(63)
        ids = (self.disk.meta.history.run_at(self.log.last).id, run) if cold else ()
        self._enter(view, *ids)
        own = self._report(self.incarnation)
        agreed = {r.tip for r in self._tips.agreeing([own, *reports]) if r.tip}
        self._campaign = election.Campaign(own, cold=cold, runs=ids, tips=tuple(sorted(agreed)))
        self._patience.wait(GIVE_UP_TICKS)
        self._reports.clear()
        self._canvass(self._campaign)

    def _canvass(self, campaign: election.Campaign) -> None:
        self._broadcast(Elect(self._header(), self.log.last, campaign.cold, campaign.round, campaign.runs))

    def _on_elect(self, elect: Elect) -> None:
        candidate = elect.header
        if not (elect.cold or election.may_vote(self._header(), elect.last)):
            return
        if self.disk.meta.identity is None:
            self._membership.follow(candidate.identity)
            self._ask_again_once_identified()
            return
        if candidate.identity != self.disk.meta.identity:
            return
        if candidate.view > self.view:
            is_late_enough = elect.last >= self.log.last
            self._enter(candidate.view, *(elect.runs if is_late_enough else ()))
            self._voted_for = candidate.incarnation if is_late_enough else None
            self._patience.wait(DEFER_TICKS if self._voted_for is None else PATIENCE_TICKS)
        granted = candidate.view == self.view and self._voted_for == candidate.incarnation
        if granted and elect.cold and elect.round and self.status is not Status.DOUBTFUL:
            self.status = Status.DOUBTFUL
            self._reports.clear()
        condition = self.disk.meta.blank, self.log.last, self.seating.tenant, self.seating.roster
        vote = Vote(self._header(), candidate.incarnation, elect.round, granted, *condition)
        self._outbox.append((candidate.sender, vote))

    def _on_vote(self, vote: Vote) -> None:
        campaign = self._campaign
        if campaign is None or vote.to_incarnation != self.incarnation:
            return
        if not vote.granted:
            if campaign.cold:
                self._give_up()
        elif campaign.count(vote):
            if campaign.is_needless(self.status):
                self._give_up()
            else:
                self._canvass(campaign)
        elif campaign.won:
            self._lead(campaign)

    def _lead(self, campaign: election.Campaign) -> None:
        self._campaign = None
        meta, last = self.disk.meta, self.log.last
        if meta.identity and (campaign.cold or meta.attested_at == last):
            run = Run(campaign.runs[-1] if campaign.cold else meta.identity.draw, last, campaign.tips)
            history = runs.with_run(meta.history, run, [vote.last for vote in campaign.votes.values()])
            self.disk.save(replace(meta, history=history))
        roster, voters = self.seating.roster, election.by_sender([self._report(self.incarnation)])
        if campaign.cold:
            voters |= campaign.votes
            seated, roster = seats.seated(roster, voters), seats.at_cold_start(roster, voters)
            if self.view > self._register.cold_start:
                self._register.cold_start = self.view
                self._register.electors = tuple(
                    voters[i].header.incarnation if i in seated else None for i in range(REPLICAS)
                )
        tenants = {index: (voter.tenant, voter.header.incarnation) for index, voter in voters.items()}
        if not self._write(self.seating.with_tenants(roster, tenants)):
            self.log.append([Entry(self.view, b"")])
        self.leadership = Leadership(
            self.index, self.log, {i: vote.header.incarnation for i, vote in campaign.votes.items()}
        )
        self.leadership.caretaker = self.lag > Lag.LITTLE
        self.leader = self.index
        self.status = max(self.status, Status.CATCHING_UP)
        self._target = None
        for voter, vote in campaign.votes.items() if campaign.cold else ():
            self.leadership.followers[voter].ticket = self.seating.ticket_for(voter, vote.tenant, self.commit)

    # Seating

    def _write(self, roster: Roster) -> bool:
        """Append a roster as the leader, unless it is the latest already."""
        if is_new := roster != self.seating.roster:
            self.log.append(entries := [Entry(self.view, roster.entry())])
            self.seating.note(self.log.last.op, entries)
        return is_new

    def _seat_follower(self, leadership: Leadership, ack: Ack) -> None:
        sender, incarnation = ack.header.sender, ack.header.incarnation
        follower = leadership.followers[sender]
        if (
            follower.ticket is None
            and follower.incarnation == incarnation
            and Status.DOUBTFUL not in (follower.status or Status.DOUBTFUL, ack.header.status)
        ):
            self._write(self.seating.with_tenants(self.seating.roster, {sender: (ack.tenant, incarnation)}))
            follower.ticket = self.seating.ticket_for(sender, ack.tenant, self.commit)
            follower.due |= follower.ticket is not None

    def _count_commit(self, leadership: Leadership) -> None:
        """An attested leader counts on the operator's word, even before it has its seat."""
        leadership.is_seated |= self.status is Status.RECOVERED
        self.commit = max(self.commit, leadership.committed())
        if self._target is None and (
            ticket := self.seating.ticket_for(self.index, self.seating.tenant, self.commit)
        ):
            self.seating.keep(ticket)
            self._target, leadership.is_seated = leadership.opening, True

    def _give_up(self) -> None:
        """Stop leading, standing or waiting for the leader, and look for a new one."""
        if self.leadership is not None:
            self._target = None
        self.leadership = self._campaign = self.leader = None
        self._patience.wait(0)
        self._detours.end()
        self._reports.clear()
        self._probe_all()

    def _yield_to_later_view(self) -> None:
        """It does not enter that view on hearsay, since it could then not vote for the view's candidate."""
        if self.leadership is not None or self._campaign is not None:
            self._give_up()
            self._patience.wait(DEFER_TICKS)

    def _enter(self, view: int, *voted_runs: int) -> None:
        """A vote in a cold start is saved together with its view."""
        if view > self.view:
            history = runs.with_vote(self.disk.meta.history, *voted_runs)
            self.disk.save(replace(self.disk.meta, view=view, history=history))
            # The save may have taken long, and a report that still says "leaderless" would start a campaign.
            self._outbox = [sent for sent in self._outbox if not isinstance(sent[1], Report)]
        if self.leadership is not None or self._campaign is not None:
            self._patience.wait(0)
        self.leadership = self._campaign = self.leader = self.snapshot_source = None
        self._voted_for = self._target = self._cold_since = None
        self.disputed_by = []
        self._following = Following(self.log, self.commit, self._release_from)
        self._patience.view_changed()

    # Following a leader

    def _on_append(self, append: Append) -> None:
        leader = append.header
        if leader.view < self.view:
            self._outbox.append((leader.sender, Ack(self._header(), 0, 0, None)))
            return
        if leader.view > self.view:
            self._enter(leader.view)
        following = self._following
        self.leader, following.basis, following.is_useless = leader.sender, append.basis, append.useless
        self._patience.leader_heard()
        if self.status is Status.DOUBTFUL or not (append.runs or append.to_incarnation == self.incarnation):
            self._outbox.append((leader.sender, Ack(self._header(), append.beat, 0, None)))
            return
        if append.runs:
            self._join(append.runs)
        if append.to_incarnation == self.incarnation and append.ticket and self._target is None:
            self.seating.keep(append.ticket)
            # The leader had heard of this incarnation, so its log held all that an earlier one acknowledged.
            self._target = append.head
        following.beat = max(following.beat, append.beat)
        if self.diverged:
            self.snapshot_source = leader.sender
            self._acknowledge(append.beat)
        elif (missing := following.missing_before(append, self.commit)) is not None:
            self.snapshot_source = leader.sender if append.trimmed else None
            self._acknowledge(append.beat, resend_from=missing)
        else:
            self.snapshot_source = leader.sender if self.lag is Lag.HOPELESS else None
            if grew := following.take(append, self.commit):
                self.seating.note(append.previous.op + 1, append.entries)
            self.commit = max(self.commit, min(append.commit, following.matched))
            if not grew:  # Otherwise `flush` acknowledges once the entries are synced.
                self._acknowledge(append.beat)

    def _join(self, leaders: tuple[Run, ...]) -> None:
        """Entries are matched by view and number, which is sound only if the leader's runs wrote them."""
        history = self.disk.meta.history
        if history.runs != leaders and not (
            runs.continues(leaders, history, self.log.last) and self._tips.is_admitted(leaders)
        ):
            raise runs.OtherRun
        if history != History(leaders):  # Any other vote was for a start that failed, or for a copy's.
            self.disk.save(replace(self.disk.meta, history=History(leaders)))

    def _release_from(self, op: int) -> None:
        """The entry at `op` is not the leader's, so `resume` must miss neither it nor those after it."""
        self.seating.rosters.drop_from(op)
        if op <= self._durable.op:
            self._durable = Position(self.log.view_at(op - 1) or 0, op - 1)

    def _acknowledge(self, beat: int, resend_from: int | None = None) -> None:
        held = self._following.acknowledged = self.held
        condition = self.room, self.lag >= Lag.MUCH, self.commit if self.diverged else 0
        fit = self.lag is Lag.LITTLE
        ack = Ack(self._header(), beat, held, resend_from, *condition, fit, self.seating.tenant)
        self._outbox.append((election.leader_of(self.view), ack))

    # Messages

    def _leaderless(self) -> bool:
        return self.leadership is None and self._patience.overdue >= 0

    def _header(self) -> Header:
        known = self._register.claims, self._register.cold_start, self._register.electors
        return Header(self.index, self.incarnation, self.disk.meta.identity, self.view, self.status, *known)

    def _report(self, to_incarnation: int) -> Report:
        blank, leaderless, fit = self.disk.meta.blank, self._leaderless(), self.lag is Lag.LITTLE
        known = self._answered_by(), self.basis, self.disk.meta.history
        seat = self.seating.tenant, self.seating.roster
        condition, saved = (self.log.last, blank, leaderless, fit), (self._tips.own, self.commit)
        return Report(self._header(), to_incarnation, *condition, *known, *seat, *saved)

    def _answered_by(self) -> frozenset[int]:
        now = self._patience.now
        return frozenset(index for index, at in self._answered.items() if now - at < PATIENCE_TICKS)

    def _probe_all(self) -> None:
        self._broadcast(Probe(self._header(), returned=False))

    def _broadcast(self, message: Message) -> None:
        self._outbox.extend((other, message) for other in range(REPLICAS) if other != self.index)
