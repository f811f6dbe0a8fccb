"""Who may stand for leader, and when a candidate has won.

Owns the counting of reports and votes. Sends nothing and touches no disk.
"""

from collections import Counter
from collections.abc import Collection, Iterable

from rbfoundry.ledger import seats
from rbfoundry.ledger.disk import QUORUM, REPLICAS, Identity, Position, Tip
from rbfoundry.ledger.messages import Header, Report, Status, Vote
from rbfoundry.ledger.runs import strangers_to


def leader_of(view: int) -> int:
    return view % REPLICAS


def next_view(index: int, above: int) -> int:
    """The first view after `above` that replica `index` would lead. Two candidates never split one view."""
    return above + 1 + (index - above - 1) % REPLICAS


def agreed_identity(reports: Iterable[Report]) -> Identity | None:
    """The ledger that three disks with data belong to, if there is one."""
    counts = Counter(report.header.identity for report in reports if not report.blank)
    return next((identity for identity, count in counts.items() if count >= QUORUM), None)


def runs_without(own: Identity | None, reports: Iterable[Report]) -> bool:
    """Whether three recovered replicas of one ledger go on under another identity than `own`."""
    headers = (report.header for report in reports if report.header.status is Status.RECOVERED)
    counts = Counter(header.identity for header in headers if header.identity != own)
    return max(counts.values(), default=0) >= QUORUM


def _fellows(own: Report, reports: Iterable[Report]) -> list[Report]:
    known = own.header.identity, own.header.cold_start
    return [report for report in reports if (report.header.identity, report.header.cold_start) == known]


def recovered_witnesses(own: Report, reports: Iterable[Report]) -> list[Report]:
    return [report for report in _fellows(own, reports) if report.header.status is Status.RECOVERED]


def may_vote(voter: Header, last: Position) -> bool:
    """Whether it has a vote on a log that ends at `last`, outside a cold start.

    An elector that is catching up may lack what its earlier incarnations acknowledged. But the winner's log
    had all of that which was saved, and so has every log that ends in the winner's view or a later one.
    """
    if voter.status is Status.CATCHING_UP:
        return voter.is_elector and last.view >= voter.cold_start
    return voter.status is Status.RECOVERED


def _rank(report: Report) -> tuple[Position, bool, int]:
    return report.last, not report.blank, -report.header.sender


def _cold_rank(report: Report) -> tuple[Position, bool, bool, int]:
    """After an upgrade all copy the winner's state, and the last answers came from the last leader's."""
    last, has_data, index = _rank(report)
    return last, has_data, leader_of(last.view) == report.header.sender, index


def should_stand(own: Report, reports: Iterable[Report], *, defer: bool) -> bool:
    """Whether two others have lost their leader too, and would vote for this replica.

    With `defer`, it leaves the election to any of them that is faster or better placed. One that is not fit
    stands only to hand its log on, to a fit one that cannot win without it.
    """
    willing = [r for r in _fellows(own, reports) if r.leaderless and may_vote(r.header, own.last)]

    def could_win(candidate: Report) -> bool:
        votes = sum(r.last <= candidate.last and may_vote(r.header, candidate.last) for r in (own, *willing))
        return candidate.header.status is Status.RECOVERED and votes >= QUORUM

    if not could_win(own):
        return False
    if own.fit:
        rivals = recovered_witnesses(own, willing)
        return not (defer and any((not r.slow, _rank(r)) > (not own.slow, _rank(own)) for r in rivals))
    heirs = [report for report in willing if report.fit]
    return not defer and bool(heirs) and not any(map(could_win, heirs))


def by_sender(everyone: Iterable[Report | Vote]) -> dict[int, Report | Vote]:
    return {voter.header.sender: voter for voter in everyone}


def cold_start_turn(own: Report, reports: Collection[Report]) -> int | None:
    """None unless all five are here, too few are recovered to elect anyone, and this one has the latest log.

    The best placed has turn 0. In turn 1, an equal disk stands in for better ones that do not hear everyone.
    """
    everyone = [own, *reports]
    better = [other for other in reports if _cold_rank(other) > _cold_rank(own)]

    def stands_in_for(other: Report) -> bool:
        is_equal = (other.last, other.blank, other.basis) == (own.last, own.blank, own.basis)
        return is_equal and len(other.answered_by) < REPLICAS - 1

    may_stand = (
        len(everyone) == REPLICAS
        and all(report.leaderless for report in everyone)
        and all(report.header.identity in (own.header.identity, None) for report in everyone)
        and len(recovered_witnesses(own, everyone)) < QUORUM
        and len(strangers_to(own, reports)) <= REPLICAS - QUORUM
        and seats.may_start(own, by_sender(everyone))
        and all(map(stands_in_for, better))
    )
    return int(bool(better)) if may_stand else None


class Campaign:
    """One candidate's bid for one view.

    A voter can restart and forget its vote before the others have voted. So once there are enough votes, a
    further round asks the same incarnations again. If they all still stand, there was a moment at which a
    whole quorum held the promise, and from then on no replica can recover without learning it.
    """

    def __init__(self, own: Report, *, cold: bool, runs: tuple[int, ...], tips: tuple[Tip, ...]) -> None:
        """`runs` are those of its `Elect`, and `tips` those of the run that it would begin."""
        self.cold, self.runs, self.tips = cold, runs, tips
        self.round = 0
        self.votes: dict[int, Vote] = {}
        self._own = own
        self._confirmed: dict[int, Vote] = {}

    def count(self, vote: Vote) -> bool:
        """Take a granted vote. Returns whether that began a new round."""
        voter = vote.header.sender
        earlier = self.votes.get(voter)
        if earlier is not None and earlier.header.incarnation == vote.header.incarnation:
            if self.round and vote.round == self.round:
                self._confirmed[voter] = vote
            return False
        self.votes[voter] = vote
        if not self.round and not self._enough(self.votes.values()):
            return False
        self.round += 1
        self._confirmed.clear()
        return True

    def replaced(self, voter: int, incarnation: int) -> None:
        """Only this incarnation of the voter counts from now on."""
        for votes in (self.votes, self._confirmed):
            if voter in votes and votes[voter].header.incarnation != incarnation:
                del votes[voter]

    def is_needless(self, own: Status) -> bool:
        """Whether it is a cold start, whose voters give up their status, though three could elect."""
        statuses = [own, *(vote.header.status for vote in self.votes.values())]
        return self.cold and statuses.count(Status.RECOVERED) >= QUORUM

    @property
    def won(self) -> bool:
        return self._enough(self._confirmed.values())

    def _enough(self, votes: Collection[Vote]) -> bool:
        if not self.cold:
            return 1 + len(votes) >= QUORUM
        return 1 + len(votes) == REPLICAS and seats.may_start(self._own, by_sender([self._own, *votes]))
