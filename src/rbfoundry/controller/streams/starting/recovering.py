"""Decides whether a member is `up`, which ends any fault that its folder may have been."""

from typing import NamedTuple

from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.peers import Link
from rbfoundry.controller.streams.starting.opening import Opening
from rbfoundry.controller.streams.starting.witnesses import Witnesses
from rbfoundry.controller.streams.state import Row
from rbfoundry.controller.streams.votes.voting import Voting


class Verdict(NamedTuple):
    """Health shows it once the commit that it rests on is on disk."""

    is_up: bool = False
    weighed: frozenset[Link] = frozenset()  # the answers that it has taken into account


class Recovering:
    def __init__(self, context: Context, witnesses: Witnesses, opening: Opening, voting: Voting) -> None:
        self._context, self._witnesses, self._opening, self._voting = context, witnesses, opening, voting
        self.is_up = False
        self.has_started = False
        self._heard = 0  # peers, when the targets were last raised
        self._targets: dict[Row, int] = {}  # what an honest set had when a peer first answered

    def advance(self) -> bool:
        """Returns whether `is_up` has changed."""
        context, heard, before = self._context, len(self._witnesses.heard), self.is_up
        self.has_started = self.has_started or self._can_start()
        if self.has_started and self._heard < heard:
            self._heard = heard
            for row in (row for stream in context.streams.values() for row in stream.rows):
                if context.takes_in(row.stream) and any(
                    said.count > row.at.count for said in row.said.values()
                ):
                    target = self._targets.get(row, 0)
                    self._targets[row] = max(target, context.sure_count(row, counts_absent=True))
        self.is_up = self.has_started and not (self._lags() or self._abstains() or self._opening.is_unheard)
        return self.is_up != before

    def verdict(self) -> Verdict:
        """A member that is up cannot tell its own old folder from a peer's lie, so it doubts the peer."""
        doubted = self._witnesses.blamed() if self.is_up else ()
        links = [link for link in self._context.links if link.peer.answered and link.peer not in doubted]
        return Verdict(self.is_up, frozenset(links))

    def _can_start(self) -> bool:
        context, now = self._context, self._context.entered
        can_send = not self._opening.is_wanted or context.me.key not in now.certificate.index
        return can_send and now.is_quorum(now.mask(context.answered()))

    def _lags(self) -> bool:
        """A target counts only as far as the peers in reach can still serve it."""
        if not self._targets:
            return False
        self._targets = {row: count for row, count in self._targets.items() if row.at.count < count}
        return any(row.at.count < row.lane.unfinished.get(row, 0) for row in self._targets)

    def _abstains(self) -> bool:
        """Whether a lost folder keeps it from voting, or from keeping its word, as a correct member would."""
        context, folder = self._context, self._context.folder
        earlier = map(context.epochs.__getitem__, range(folder.closed, folder.votes_since))
        if self._voting.bound or any(epoch.has_liars and context.me in epoch.bits for epoch in earlier):
            return True
        return self._opening.must_settle
