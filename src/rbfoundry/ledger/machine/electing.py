"""How an incarnation finds out where the others stand, and then recovers, votes or stands for leader."""

import random

from msgspec.structs import replace

from rbfoundry.ledger import election, runs, seats
from rbfoundry.ledger.disk import QUORUM, REPLICAS, Entry, Run
from rbfoundry.ledger.leadership import Leadership
from rbfoundry.ledger.machine.member import Lag, Member
from rbfoundry.ledger.messages import (
    Elect,
    Probe,
    Report,
    Status,
    Vote,
)
from rbfoundry.ledger.timing import (
    DEFER_TICKS,
    GIVE_UP_TICKS,
    PATIENCE_TICKS,
)


class Electing(Member):
    def _on_probe(self, probe: Probe) -> None:
        sender = probe.header.sender
        if (sender, probe.header.view) == (self.leader, self.view):  # A replica that leads asks nobody.
            self._give_up()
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

    def _stand(self, reports: list[Report], *, cold: bool) -> None:
        views = [r.header.view for r in reports if r.header.identity == self.disk.meta.identity]
        view = election.next_view(self.index, max([self.view, *views]))
        run = random.Random(f"{self.incarnation} {view}").getrandbits(63)
        ids = (self.disk.meta.history.run_at(self.log.last).id, run) if cold else ()
        self._enter(view, *ids)
        own = self._report(self.incarnation)
        agreed = {r.tip for r in self._tips.agreeing([own, *reports]) if r.tip}
        self._campaign = election.Campaign(own, cold=cold, runs=ids, tips=tuple(sorted(agreed)))
        self._stood_at = self._patience.now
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
        condition = self.is_blank, self.log.last, self.seating.tenant, self.seating.known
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
            roster = seats.in_force(voters[self.index], voters.values())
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
            follower = self.leadership.followers[voter]
            follower.ticket = self.seating.ticket_for(voter, vote.tenant, self.commit)
            # It saves the run and its seat before it answers, and each may take as long as its vote did.
            follower.quiet_ticks = min(0, GIVE_UP_TICKS - 3 * (self._patience.now - self._stood_at))

    def _yield_to_later_view(self) -> None:
        """It does not enter that view on hearsay, since it could then not vote for the view's candidate."""
        if self.leadership is not None or self._campaign is not None:
            self._give_up()
            self._patience.wait(DEFER_TICKS)
