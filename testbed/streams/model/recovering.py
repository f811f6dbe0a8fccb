"""When a member that has lost its folder is `up`, from what it can know. That ends its fault.

Each peer answers it once. From then on that peer has forgotten the lost folder's statuses, and keeps its
votes only if it has handed them back.
"""

from collections.abc import Iterator
from typing import NamedTuple

from testbed.streams.model.epochs import holder, keys_of
from testbed.streams.model.member import RUNNING, Folder, Rules, Said, Scenario, below

_VOTES = Said(echoes=255, readies=255).packed


class Answer(NamedTuple):
    is_given: bool = False
    keeps_votes: bool = False
    count: int = 0

    def view(self, ever: int, since: int) -> int:
        """What its giver may act on, of all that a key has ever said, and has said since its loss."""
        return since | ever & _VOTES * self.keeps_votes if self.is_given else ever


class Recovering:
    def __init__(self, scenario: Scenario, rules: list[Rules]) -> None:
        self.scenario, self.without, self.rules = scenario, scenario.without, rules
        self.epochs, self.keys = scenario.epochs, keys_of(scenario.epochs)
        self.liars = self.epochs[0].liars

    def answers(
        self, at: int, me: Folder, voted: int, other: int, peer: Folder
    ) -> Iterator[tuple[Answer, Folder]]:
        """A first status brings the peer's closings and marks, which the member has followed by its end."""
        is_level = me.closed >= peer.closed and me.entered >= peer.entered
        if peer.life != RUNNING or not (is_level and (self.liars or me.mark >= peer.mark)):
            return
        stable = peer.stable if self.liars else min(peer.stable, peer.count)
        me = me._replace(due=max(me.due, stable))
        yield Answer(True, False, peer.count), me
        if not self.rules[other].has_ended(peer) and (voted := voted & ~below(min(peer.stable, peer.count))):
            if at == 0 and self.liars:  # An origin finishes what its lost folder began.
                me = me._replace(echoes=me.echoes | voted)
            elif self.without != "not up while a vote that was handed back is open":
                me = me._replace(bound=me.bound | voted)
            yield Answer(True, True, peer.count), self.rules[at].tidy(me)

    def is_up(self, at: int, me: Folder, answers: tuple[Answer, ...], issued: int) -> bool:
        """Liars answer whenever they like, and show nothing."""
        counts = {
            key: answer.count for key, answer in zip(self.keys, answers, strict=True) if answer.is_given
        }
        counts |= dict.fromkeys(self.scenario.lying, 0) | {self.keys[at]: me.count}
        epochs = self.epochs[me.closed : issued + 1]
        seats = [[holder(self.epochs, key, issued) for key in epoch.roster] for epoch in epochs]
        shown = [sorted((counts[key] for key in keys if key in counts), reverse=True) for keys in seats]
        if self.without == "up once all peers have answered":
            if any(len(heard) <= epoch.quorum for heard, epoch in zip(shown, epochs, strict=True)):
                return False
        elif any(key and key not in counts for keys in seats for key in keys):
            return False
        target = max(_at_least(heard, epoch.honest) for heard, epoch in zip(shown, epochs, strict=True))
        now = self.epochs[me.entered]
        if me.entered or 0 < now.liars < now.faults:
            target = min(target, _at_least(shown[me.entered - me.closed], now.lasting))
        lags = me.count < target and self.without != "up once it has what an honest set has shown"
        return not (lags or me.bound or (me.stable < me.due and not me.closed))


def _at_least(counts: list[int], size: int) -> int:
    return counts[size - 1] if size <= len(counts) else 0
