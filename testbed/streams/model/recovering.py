"""When a member that has lost its folder is `up`, from what it can know. That ends its fault.

Each peer answers it once. From then on that peer has forgotten the lost folder's statuses, and keeps its
votes only if it has handed them back.
"""

from collections.abc import Iterator
from functools import cache
from typing import NamedTuple

from testbed.streams.model.epochs import holder, keys_of
from testbed.streams.model.member import RUNNING, Folder, Rules, Said, Scenario, below


@cache
def _votes_in(slots: int) -> int:
    return Said(echoes=slots, readies=slots).packed


class Answer(NamedTuple):
    is_given: bool = False
    votes: int = 0  # the slots in which it has the lost folder's
    is_fresh: bool = False  # The member has learnt of no closing since.
    count: int = 0  # as far as it is sure

    def view(self, ever: int, since: int) -> int:
        """What its giver acts on, of all that a key has ever said, and has said since its loss."""
        return (since if self.is_given else ever & ~_votes_in(255)) | ever & _votes_in(self.votes)


class Recovering:
    def __init__(self, scenario: Scenario, rules: list[Rules]) -> None:
        self.scenario, self.without, self.rules = scenario, scenario.without, rules
        self.epochs, self.keys = scenario.epochs, keys_of(scenario.epochs)
        self.liars = self.epochs[0].liars

    def answers(
        self, at: int, me: Folder, voted: int, other: int, peer: Folder, has_votes: bool
    ) -> Iterator[tuple[Answer, Folder]]:
        """A first status brings the peer's closings and marks, which the member has followed by its end."""
        is_level = me.closed >= peer.closed and me.entered >= peer.entered
        if peer.life != RUNNING or not (is_level and (self.liars or me.mark >= peer.mark)):
            return
        base = min(peer.stable, peer.count)
        me = me._replace(due=max(me.due, peer.stable if self.liars else base))
        is_open = 0 if self.rules[other].has_ended(peer) else ~below(base)
        waits = self.without != "up once its peers' open slots have ended"
        waits &= me.is_blank or self.without != "an image waits for open slots too"
        if waits and self.scenario.uniform and not self.liars:
            me = me._replace(bound=me.bound | below(peer.held) & is_open)
        is_unsure = self.liars and (me.closed or self.liars < self.epochs[0].faults)
        answer = Answer(True, 0, True, base if is_unsure else peer.count)
        if not self.liars:  # One peer is an honest set.
            me, answer = me._replace(target=max(me.target, peer.count)), answer._replace(count=0)
        if not has_votes:
            yield answer, self.rules[at].tidy(me)
        voted &= is_open & (
            below(peer.held) if at == 0 and not self.liars else -1
        )  # Unused votes die with their link.
        if at == 0:  # An origin finishes what its lost folder began.
            me = me._replace(echoes=me.echoes | voted * bool(self.liars))
        elif self.liars or self.scenario.uniform:
            me = me._replace(bound=me.bound | voted)
        if voted or has_votes:
            yield answer._replace(votes=voted), self.rules[at].tidy(me)

    def is_up(self, at: int, me: Folder, answers: tuple[Answer, ...], issued: int) -> bool:
        """Liars answer whenever they like, and show nothing."""
        counts = {key: one.count for key, one in zip(self.keys, answers, strict=True) if one.is_fresh}
        counts |= dict.fromkeys(self.scenario.lying + self.keys[at], 0)
        target = me.target
        for epoch in self.epochs[me.closed : issued + 1]:
            seats = [key for each in epoch.roster if (key := holder(self.epochs, each, issued))]
            shown = sorted((counts[key] for key in seats if key in counts), reverse=True)
            enough = epoch.quorum + 1 if self.without == "up once all peers have answered" else len(seats)
            if len(shown) < enough:
                return False
            target = max([target, *shown[epoch.honest - 1 :]])
        lags = me.count < target and self.without != "up once it has what an honest set has shown"
        return not (lags or me.bound or (me.stable < me.due and not me.closed))
