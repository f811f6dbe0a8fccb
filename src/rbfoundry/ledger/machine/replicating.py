"""What happens within one view: the leader seats its followers and commits, and they take its log."""

from msgspec.structs import replace

from rbfoundry.ledger import election, runs
from rbfoundry.ledger.disk import History, Run
from rbfoundry.ledger.leadership import Leadership
from rbfoundry.ledger.machine.member import Lag, Member
from rbfoundry.ledger.messages import (
    Ack,
    Append,
    Status,
)


class Replicating(Member):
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
        lender = leader.sender if append.lender is None else append.lender
        if self.diverged:
            if append.roster is not None:
                self.seating.hear(append.roster)
            self.snapshot_source = lender
            self._acknowledge(append.beat)
        elif (missing := following.missing_before(append, self.commit)) is not None:
            self.snapshot_source = lender if append.trimmed else None
            self._acknowledge(append.beat, resend_from=missing)
        else:
            self.snapshot_source = lender if self.lag is Lag.HOPELESS else None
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

    def _acknowledge(self, beat: int, resend_from: int | None = None) -> None:
        held = self._following.acknowledged = self.held
        condition = self.room, self.lag >= Lag.MUCH, self.commit if self.diverged else 0
        fit = self.lag is Lag.LITTLE
        ack = Ack(
            self._header(), beat, held, resend_from, *condition, fit, self.seating.tenant, self._pace.slowness
        )
        self._outbox.append((election.leader_of(self.view), ack))
