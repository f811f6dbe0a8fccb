"""One life of one replica, as a state machine: messages and ticks in, messages and a commit point out.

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
with an old or empty disk, and cannot tell. So each start is a new *life*, with a random name, and nothing
that an earlier life said counts for it. A life earns its vote in two steps (`Standing`):

1. DOUBTFUL to CATCHING_UP. It hears from three recovered others, and adopts their highest view. Three of the
   other four include a member of any quorum that an earlier life belonged to, so it has its promises back.
2. CATCHING_UP to RECOVERED. It syncs the leader's log up to `_target`, which is where that log ended once the
   leader knew of this life. The leader counts no earlier life from then on, so it has its entries back.

Only RECOVERED lives vote, count toward a commit, or confirm a read. Two rules complete this:

- A voter may restart between its vote and the last one needed, and recover from three that have not heard of
  the election. So a candidate with enough votes asks the same lives again (`election.Campaign`).
- If fewer than three are recovered, nobody can recover. Then all five hold a *cold start*: every one must
  vote, and three must hold data. At most two disks are bad, so the latest of the five logs holds every
  committed entry. If five cannot be had, an operator attests three disks, in a new era that fences the rest.

A disk error stops a life but not its process, which remembers what the disk must hold. If the disk still
holds that, the same life goes on (`resume`). To the others it was only paused.

A release may apply an old entry differently from the release that logged it, so states that were upgraded at
different entries have different *bases* (`state.basis`). A follower takes no entries while its basis is not
the leader's, and copies the leader's state first. So a log that ends in a view goes with the basis of that
view's leader, and once anything is committed, every later leader has that basis too.

A leader opens its view with an empty entry, and commits nothing until that entry is committed. It answers a
query only after two recovered followers have confirmed a heartbeat sent since the query came (`service.py`).

Who owns what: `election.py` counts reports and votes, `leadership.py` tracks the followers during one view,
`claims.py` keeps an earlier life that still runs from counting, and `timing.py` holds the timeouts.
`replica/life.py` performs the effects. The simulator in `testbed/ledger` runs this same class under faults,
and `replication.pml` beside it is a model of these rules.
"""

import enum

from msgspec.structs import replace

from rbfoundry.ledger import election
from rbfoundry.ledger.claims import UNCLAIMED, Register, Superseded
from rbfoundry.ledger.disk import QUORUM, REPLICAS, Disk, DiskUnusable, Entry, Identity, Position
from rbfoundry.ledger.leadership import Leadership
from rbfoundry.ledger.messages import Ack, Append, Elect, Header, Message, Probe, Report, Standing, Vote
from rbfoundry.ledger.space import Room
from rbfoundry.ledger.timing import (
    DEFER_TICKS,
    GIVE_UP_TICKS,
    HEARTBEAT_TICKS,
    IN_TOUCH_TICKS,
    LEAST_PATIENCE_TICKS,
    LEFT_TICKS,
    PATIENCE_TICKS,
    SILENCE_KEPT,
)


class Lag(enum.IntEnum):
    """How much saved log a replica has yet to apply."""

    LITTLE = enum.auto()
    SOME = enum.auto()
    """As a leader it could answer nobody for a while, so it stands only to hand its log on."""
    MUCH = enum.auto()
    """It tells the leader, which holds bulk back if three say so."""
    HOPELESS = enum.auto()
    """Copying the leader's state would be quicker."""


class Readmitted(Exception):
    """The disk has moved to a new era. This life ends, and the next recovers there as after any restart."""


class Machine:
    """After any inputs, the caller sends what `flush` returns, syncs the log and applies up to `commit`."""

    def __init__(self, index: int, life: int, disk: Disk, applied: int, born: int = 0) -> None:
        self.index = index
        self.life = life
        self.disk = disk
        self.log = disk.log
        self.commit = applied
        self.standing = Standing.DOUBTFUL
        self.leadership: Leadership | None = None
        self.leader: int | None = None
        """Who leads the current view, if it has been heard from lately."""
        self.snapshot_source: int | None = None
        """The caller should fetch this replica's state, and then call `restored`."""
        self.room = Room.BULK
        """What this disk has room for. The caller keeps it up to date."""
        self.basis = b""
        """The caller sets this to its state's basis. States with one basis agree at every op."""
        self.lag = Lag.LITTLE
        """The caller keeps this up to date, also while there is no leader."""

        self._register = Register(index, life, born)
        self._outbox: list[tuple[int, Message]] = []
        self._now = 0
        self._search_at = 0
        """The tick from which this replica counts itself leaderless."""
        self._silence = 0.0
        """The longest recent silence of a leader, in ticks."""
        self._reports: dict[int, tuple[int, Report]] = {}
        """Each replica's latest answer to this life's probes, with the tick at which it came."""
        self._campaign: election.Campaign | None = None
        self._left_at: int | None = None
        self._invited: Identity | None = None
        self._durable = self.log.base
        """What the log had synced when messages last left."""
        # These belong to the current view.
        self._voted_for: int | None = None
        """The life of the candidate that has this replica's vote."""
        self._heard_at: int | None = None
        self._leaders_basis: bytes | None = None
        self._matched = applied
        """The log is known to equal the leader's up to this op."""
        self._target: int | None = None
        """Having synced this op, a life that is catching up has recovered."""
        self._beat = 0
        """The leader's latest beat, which acknowledgements repeat."""
        self._acknowledged = 0
        self._probe_all()

    @property
    def view(self) -> int:
        return self.disk.meta.view

    @property
    def held(self) -> int:
        """The last op that is synced here and known to be in the leader's log."""
        return min(self._matched, self.log.synced) if self.leadership is None else self.log.synced

    @property
    def serving(self) -> Leadership | None:
        """Its leadership, if it takes commands and queries."""
        return None if self.leadership is None or self.leadership.caretaker else self.leadership

    @property
    def diverged(self) -> bool:
        """This view's leader has another basis, so this state must be replaced by a copy of its."""
        return self._leaders_basis not in (None, self.basis)

    @property
    def quorum_room(self) -> Room:
        """What can be saved without taking more than that from a disk that the quorum cannot do without."""
        return self.room if self.leadership is None else self.leadership.room(self.room, PATIENCE_TICKS)

    # Inputs

    def resume(self, earlier: "Machine") -> None:
        """Go on as the life that a disk error stopped, if nothing of it is lost. Call this first of all."""
        synced, meta = earlier._durable, earlier.disk.meta
        if (
            earlier.standing is Standing.RECOVERED
            and (self.disk.meta.identity, self.disk.meta.blank) == (meta.identity, False)
            and self.view >= meta.view
            and (synced.op <= self.commit or self.log.view_at(synced.op) == synced.view)
        ):
            self.life, self._register, self.standing = earlier.life, earlier._register, earlier.standing
            self._durable = synced
            self._outbox.clear()
            self._probe_all()

    def receive(self, message: Message) -> None:
        if message.header.sender == self.index or not self._note_claims(message):
            return
        if isinstance(message, Probe):
            self._on_probe(message)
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

    def tick(self) -> None:
        self._now += 1
        self._silence *= SILENCE_KEPT
        if self.leadership is not None:
            self.leadership.tick()
            if self._now % HEARTBEAT_TICKS == 0:
                self.leadership.call_roll()
            self.leadership.caretaker &= self.lag > Lag.LITTLE
            relieved = self.leadership.caretaker and self.leadership.has_heir(IN_TOUCH_TICKS)
            if relieved or not self.leadership.has_support(GIVE_UP_TICKS):
                self._give_up()
        elif self._leaderless():
            if self.leader is not None:  # If leaders keep falling silent, it may be that they are only slow.
                self._note_silence(max(self._silence, HEARTBEAT_TICKS) + HEARTBEAT_TICKS)
                self._reports.clear()  # They may be from before that leader.
            self.leader = None
            if self._campaign is not None:  # A voter's disk may be slow, so a late vote still counts.
                self._canvass(self._campaign)
            self._probe_all()
            self._consider_reports()
        elif self._campaign is not None:
            self._canvass(self._campaign)
        elif self.standing is Standing.DOUBTFUL:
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

    def accepts_snapshot(self, identity: Identity, op: int, applied: int, basis: bytes) -> bool:
        useful = op > applied if basis == self.basis else op >= applied and basis == self._leaders_basis
        return self.leadership is None and identity == self.disk.meta.identity and useful

    def restored(self, op: int, basis: bytes) -> None:
        """The caller has installed a snapshot taken at `op`, and fitted the log to it."""
        self.commit = max(self.commit, op)
        self._matched = max(self._matched, op)
        self.snapshot_source, self.lag, self.basis = None, Lag.LITTLE, basis

    def attest(self, identity: Identity) -> None:
        """Take an operator's word that this disk is current. The new era fences the disks left out."""
        self.invite(identity)
        self._move_to(identity)
        self._enter(self.view)
        self.standing = Standing.RECOVERED
        self._give_up()

    def invite(self, identity: Identity) -> None:
        """Spare this disk when three others are attested into that era. It then recovers from them."""
        meta = self.disk.meta
        if meta.blank or (current := meta.identity) is None or not _supersedes(identity, current):
            raise ValueError(f"cannot attest a blank disk, or move a disk from {meta.identity} to {identity}")
        self._invited = identity

    def _move_to(self, era: Identity) -> None:
        meta, last = self.disk.meta, self.log.last
        self.disk.save(replace(meta, identity=era, attested_at=last, oldest_era=meta.oldest_era_at(last)))

    # Output

    def flush(self) -> list[tuple[int, Message]]:
        """Act on whatever the log has synced, and return the messages to send, each with its receiver."""
        synced = self.held
        self._durable = Position(self.log.view_at(self.log.synced) or 0, self.log.synced)
        if self.standing is Standing.CATCHING_UP and self._target is not None and synced >= self._target:
            if self.disk.meta.blank:
                self.disk.save(replace(self.disk.meta, blank=False))
            self.standing = Standing.RECOVERED
            self._acknowledged = -1
        if self.leadership is not None:
            self.commit = max(self.commit, self.leadership.committed())
            self._outbox.extend(self.leadership.appends(self._header(), self.commit, self.basis))
        elif self._beat and synced > self._acknowledged:
            self._acknowledge(self._beat)
        messages, self._outbox = self._outbox, []
        return messages

    # Finding out where the others stand

    def _note_claims(self, message: Message) -> bool:
        """Returns whether the message counts. Any probe does, so that its sender hears the claims."""
        register, sender, heard = self._register, message.header.sender, message.header.claims
        for index in register.merge(heard):
            self._reports.pop(index, None)
            for counting in (self.leadership, self._campaign):
                if counting is not None:
                    counting.replaced(index, heard[index].life)
        outranked, unclaimed = heard[self.index] > register.own, register.own == UNCLAIMED
        if outranked and not unclaimed and self.standing is not Standing.DOUBTFUL:
            raise Superseded(f"another process has taken its place as replica {self.index + 1}")
        if isinstance(message, Report) and message.to_life == self.life:
            if (
                outranked or unclaimed
            ):  # Only now, or a stray process that nobody answers would take the number.
                register.claim_above(heard[self.index])
                self._reports.clear()
                self._probe_all()
            if heard[self.index] != register.own:
                return False
        return isinstance(message, Probe) or heard[sender] == register.claims[sender]

    def _on_probe(self, probe: Probe) -> None:
        sender = probe.header.sender
        self._outbox.append((sender, self._report(probe.header.life)))
        if not probe.returned and self._leaderless():
            _, known = self._reports.get(sender, (0, None))
            if known is None or not known.leaderless or known.header != probe.header:
                self._outbox.append((sender, Probe(self._header(), returned=True)))

    def _on_report(self, report: Report) -> None:
        if report.to_life == self.life:
            self._reports[report.header.sender] = self._now, report
            self._consider_reports()

    def _consider_reports(self) -> None:
        reports = [report for at, report in self._reports.values() if self._now - at < PATIENCE_TICKS]
        self._follow_identity(election.agreed_identity(reports))
        self._notice_being_left(reports)
        own = self._report(self.life)
        witnesses = election.recovered_witnesses(own, reports)
        if self.standing is Standing.DOUBTFUL and len(witnesses) >= QUORUM:
            # Three of the other four include a member of any quorum that an earlier life belonged to.
            highest = max(report.header.view for report in witnesses)
            if highest > self.view:
                self._enter(highest)
            self.standing = Standing.CATCHING_UP
        elif own.leaderless:
            if self._campaign is not None and self._awaits_votes(self._campaign, reports):
                return
            defer = self._now - self._search_at < DEFER_TICKS
            if election.should_stand(own, reports, defer=defer):
                self._stand(reports, cold=False)
            elif election.should_start_cold(own, reports):
                self._stand(reports, cold=True)

    def _notice_being_left(self, reports: list[Report]) -> None:
        """An attestation that reached too few disks leaves them in an era that nobody else will enter."""
        meta = self.disk.meta
        if meta.attested_at != self.log.last or not election.runs_without(meta.identity, reports):
            self._left_at = None
        elif self._left_at is None:
            self._left_at = self._now
        elif self._now - self._left_at > LEFT_TICKS:
            raise DiskUnusable("its attestation was cut short, and the ledger went on without it")

    def _awaits_votes(self, campaign: election.Campaign, reports: list[Report]) -> bool:
        """A new campaign would cost every voter another save, so this one goes on while it could be won."""
        voters = (r.header for r in reports if r.header.identity == self.disk.meta.identity)
        return any(
            voter.view < self.view and (campaign.cold or voter.standing is Standing.RECOVERED)
            for voter in voters
        )

    def _follow_identity(self, agreed: Identity | None) -> None:
        own = self.disk.meta.identity
        if agreed is None or agreed == own:
            return
        if own is None:
            self.disk.save(replace(self.disk.meta, identity=agreed))
        elif agreed.origin != own.origin:
            raise DiskUnusable(f"it belongs to ledger {own.origin}, and three others to {agreed.origin}")
        elif agreed == self._invited and _supersedes(agreed, own):
            self._move_to(agreed)
            raise Readmitted
        elif agreed.era >= own.era:
            raise DiskUnusable(f"it was fenced when an operator attested the others (era {agreed.era})")

    # Electing a leader

    def _stand(self, reports: list[Report], *, cold: bool) -> None:
        views = [r.header.view for r in reports if r.header.identity == self.disk.meta.identity]
        self._enter(election.next_view(self.index, max([self.view, *views])))
        self._campaign = election.Campaign(cold=cold, blank=self.disk.meta.blank)
        self._search_at = self._now + GIVE_UP_TICKS
        self._reports.clear()
        self._canvass(self._campaign)

    def _canvass(self, campaign: election.Campaign) -> None:
        self._broadcast(Elect(self._header(), self.log.last, campaign.cold, campaign.round))

    def _on_elect(self, elect: Elect) -> None:
        candidate = elect.header
        if not elect.cold and self.standing is not Standing.RECOVERED:
            return
        if self.disk.meta.identity is None:
            self._follow_identity(candidate.identity)
        if candidate.identity != self.disk.meta.identity:
            return
        if candidate.view > self.view:
            self._enter(candidate.view)
            self._voted_for = candidate.life if elect.last >= self.log.last else None
            self._search_at = self._now + (DEFER_TICKS if self._voted_for is None else PATIENCE_TICKS)
        granted = candidate.view == self.view and self._voted_for == candidate.life
        vote = Vote(self._header(), candidate.life, elect.round, granted, self.disk.meta.blank)
        self._outbox.append((candidate.sender, vote))

    def _on_vote(self, vote: Vote) -> None:
        campaign = self._campaign
        if campaign is None or vote.to_life != self.life:
            return
        if not vote.granted:
            if campaign.cold:
                self._give_up()
        elif campaign.count(vote):
            self._canvass(campaign)
        elif campaign.won:
            self._lead(campaign)

    def _lead(self, campaign: election.Campaign) -> None:
        self._campaign = None
        self.log.append([Entry(self.view, b"")])
        voters = {voter: vote.header.life for voter, vote in campaign.votes.items()}
        self.leadership = Leadership(self.index, self.log, voters, cold=campaign.cold)
        self.leadership.caretaker = self.lag > Lag.LITTLE
        self.leader = self.index
        self.standing = max(self.standing, Standing.CATCHING_UP)
        self._target = self.log.last.op

    def _give_up(self) -> None:
        """Stop leading, standing or waiting for the leader, and look for a new one."""
        if self.leadership is not None:
            self._target = None
        self.leadership = self._campaign = self.leader = None
        self._search_at = self._now
        self._reports.clear()
        self._probe_all()

    def _yield_to_later_view(self) -> None:
        """It does not enter that view on hearsay, since it could then not vote for the view's candidate."""
        if self.leadership is not None or self._campaign is not None:
            self._give_up()
            self._search_at = self._now + DEFER_TICKS

    def _enter(self, view: int) -> None:
        if view > self.view:
            self.disk.save(replace(self.disk.meta, view=view))
            # The save may have taken long, and a report that still says "leaderless" would start a campaign.
            self._outbox = [sent for sent in self._outbox if not isinstance(sent[1], Report)]
        if self.leadership is not None or self._campaign is not None:
            self._search_at = self._now
        self.leadership = self._campaign = self.leader = self.snapshot_source = None
        self._voted_for = self._target = self._heard_at = self._leaders_basis = None
        self._matched = self.commit
        self._beat = self._acknowledged = 0

    # Following a leader

    def _on_append(self, append: Append) -> None:
        leader = append.header
        if leader.view < self.view:
            self._outbox.append((leader.sender, Ack(self._header(), 0, 0, None)))
            return
        if leader.view > self.view:
            self._enter(leader.view)
        self.leader, self._leaders_basis = leader.sender, append.basis
        self._renew_patience()
        if append.to_life == self.life and append.vouched:
            self.standing = max(self.standing, Standing.CATCHING_UP)
        if self.standing is Standing.DOUBTFUL:
            self._outbox.append((leader.sender, Ack(self._header(), append.beat, 0, None)))
            return
        if append.to_life == self.life and self._target is None:
            # The leader had heard of this life, so its log held all that an earlier life acknowledged.
            self._target = append.head
        self._beat = max(self._beat, append.beat)
        if self.diverged:
            self.snapshot_source = leader.sender
            self._acknowledge(append.beat)
            return

        previous = append.previous
        if previous.op > self.commit and self.log.view_at(previous.op) != previous.view:
            self.snapshot_source = leader.sender if append.trimmed else None
            missing = self.log.last.op + 1 if previous.op > self.log.last.op else self._matched + 1
            self._acknowledge(append.beat, resend_from=missing)
            return
        self.snapshot_source = leader.sender if self.lag is Lag.HOPELESS else None
        grew = self._take(previous.op + 1, append.entries)
        self._matched = max(self._matched, previous.op + len(append.entries))
        self.commit = max(self.commit, min(append.commit, self._matched))
        if not grew:  # Otherwise `flush` acknowledges once the entries are synced.
            self._acknowledge(append.beat)

    def _renew_patience(self) -> None:
        if self._heard_at is not None:
            self._note_silence(self._now - self._heard_at)
        patience = LEAST_PATIENCE_TICKS + 2 * max(round(self._silence), HEARTBEAT_TICKS)
        self._heard_at, self._search_at = self._now, self._now + min(patience, PATIENCE_TICKS)

    def _note_silence(self, ticks: float) -> None:
        self._silence = max(self._silence, min(ticks, PATIENCE_TICKS / 2))

    def _take(self, first: int, entries: list[Entry]) -> bool:
        """Make the log hold these entries. Returns whether it lacked any."""
        for op, entry in enumerate(entries, first):
            if op <= self.log.base.op or self.log.view_at(op) == entry.view:
                continue
            if op <= self.commit:
                raise DiskUnusable(f"its saved entry {op} differs from the leader's")
            if op <= self.log.last.op:
                self.log.truncate(op - 1)
            self.log.append(entries[op - first :])
            return True
        return False

    def _acknowledge(self, beat: int, resend_from: int | None = None) -> None:
        self._acknowledged = self.held
        condition = self.room, self.lag >= Lag.MUCH, self.commit if self.diverged else 0
        ack = Ack(self._header(), beat, self._acknowledged, resend_from, *condition, self.lag is Lag.LITTLE)
        self._outbox.append((election.leader_of(self.view), ack))

    # Messages

    def _leaderless(self) -> bool:
        return self.leadership is None and self._now >= self._search_at

    def _header(self) -> Header:
        return Header(
            self.index, self.life, self.disk.meta.identity, self.view, self.standing, self._register.claims
        )

    def _report(self, to_life: int) -> Report:
        condition = self.disk.meta.blank, self._leaderless(), self.lag is Lag.LITTLE
        return Report(self._header(), to_life, self.log.last, *condition)

    def _probe_all(self) -> None:
        self._broadcast(Probe(self._header(), returned=False))

    def _broadcast(self, message: Message) -> None:
        self._outbox.extend((other, message) for other in range(REPLICAS) if other != self.index)


def _supersedes(later: Identity, earlier: Identity) -> bool:
    return later.origin == earlier.origin and later.era > earlier.era
