"""The machine as its caller sees it: the inputs that it takes, and the messages that come of them."""

from msgspec.structs import replace

from rbfoundry.ledger import election
from rbfoundry.ledger.application import Reader
from rbfoundry.ledger.claims import NO_ELECTORS
from rbfoundry.ledger.disk import START, Entry, Identity, Position
from rbfoundry.ledger.machine.claiming import Claiming
from rbfoundry.ledger.machine.electing import Electing
from rbfoundry.ledger.machine.member import Lag
from rbfoundry.ledger.machine.replicating import Replicating
from rbfoundry.ledger.memory import Memory
from rbfoundry.ledger.messages import (
    Append,
    Elect,
    Message,
    Probe,
    Relayed,
    Report,
    Status,
    Vote,
)
from rbfoundry.ledger.state import applied_position, basis
from rbfoundry.ledger.timing import (
    GIVE_UP_TICKS,
    HEARTBEAT_TICKS,
)


class Machine(Claiming, Electing, Replicating):
    """After any inputs, the caller sends what `flush` returns, syncs the log and applies up to `commit`."""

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
            elif self.leadership is not None and message.beat:  # Beat 0 answers an Append of an earlier view.
                self.leadership.acknowledge(message)
                self.commit = max(self.commit, min(message.commit, self.log.last.op))
                self._seat_follower(self.leadership, message)

    def tick(self, missed: int = 0) -> None:
        """`missed` ticks passed while the process was kept from running. No timeout counts them."""
        self._patience.tick()
        self._pace.tick(missed)
        if self.leadership is not None:
            self.leadership.tick()
            if self._patience.now % HEARTBEAT_TICKS == 0:
                self.leadership.call_roll()
                self._write(self.seating.with_coordinators())
            self.leadership.caretaker &= self.lag > Lag.LITTLE
            if self.leadership.caretaker and self.leadership.has_heir():
                self._give_up("it has much left to apply, and another replica now has its log")
            elif self._pace.is_slow and self.leadership.is_outpaced(self._pace.slowness):
                self._give_up("it waits long for its disk or for a core, and three followers are much faster")
            elif not self.leadership.has_support(GIVE_UP_TICKS):
                self._give_up("too few followers have answered it")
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

    def step_aside(self) -> None:
        """The caller cannot apply its log for now. While `lag` says so, it leads until it has an heir."""
        self.lag = max(self.lag, Lag.SOME)
        if self.leadership is not None:
            self.leadership.caretaker = True

    def propose(self, *bodies: bytes) -> int:
        """Append commands as the leader. They are saved if `commit` reaches the returned op in this view."""
        if self.leadership is None or not all(bodies):
            raise RuntimeError("only a leader proposes, and never an empty command")
        self.log.append([Entry(self.view, body) for body in bodies])
        return self.log.last.op

    def accepts_snapshot(self, identity: Identity, view: int, op: int, applied: int, theirs: bytes) -> bool:
        """`view` is the lender's, and `theirs` its basis.

        What a later view has saved may differ from the log of this leader, which would look like damage.
        """
        useful = op > applied if theirs == self.basis else op >= applied and theirs == self._following.basis
        is_ours = identity == self.disk.meta.identity and view <= self.view
        return self.leadership is None and is_ours and useful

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
            self.status, self.is_old = Status.RECOVERED, False
            self._following.acknowledged = -1
        if self.leadership is not None:
            known = self.commit, self.basis, self.disk.meta.history.runs, self.seating.roster
            self._outbox.extend(self.leadership.appends(self._header(), *known))
        elif self._following.beat and synced > self._following.acknowledged:
            self._acknowledge(self._following.beat)
        messages, self._outbox = self._outbox, []
        for via, to, message in self._detours.route(messages):
            messages.append((via, Relayed(self._header(), to, message)))
        return messages

    def _on_relayed(self, relayed: Relayed) -> None:
        if relayed.to == self.index:
            self._detours.came(relayed.message.header.sender, via=relayed.header.sender)
            self.receive(relayed.message)
        elif relayed.header.identity == self.disk.meta.identity:
            self._outbox.append((relayed.to, replace(relayed, header=self._header())))
