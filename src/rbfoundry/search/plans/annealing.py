"""Decides what the annealer tries under one pair of limits: a new vote, or another run from a good wiring."""

import math
from collections import deque
from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass
from functools import cached_property, partial
from random import Random
from typing import cast

from rbfoundry.core.protocol import ranks
from rbfoundry.language.tariff import Charges
from rbfoundry.search.nodes.layout import Layout
from rbfoundry.search.nodes.net import Net
from rbfoundry.search.plans.annealer import Annealed, Annealer
from rbfoundry.search.plans.steering import Steering
from rbfoundry.search.plans.tactics import Cooling
from rbfoundry.search.plans.voting import Vote, Voting
from rbfoundry.search.plans.wirings import Wiring, blank, fitted, read, with_vote_moved

_KEPT = 8
_SHORT_RULE = 10  # inputs
_LARGE_VOTE = 420  # forgeries
_SMALL_FAILURE = 0.2  # what a run with a small vote counts as


@dataclass
class _Lineage:
    best: Annealed
    idle: int = 0  # runs since it last gained
    is_seed: bool = False

    @property
    def is_right(self) -> bool:
        return self.is_seed or self.best.charges is not None


class Annealing:
    def __init__(
        self, layout: Layout, most_sends: int, voting: Voting, steering: Steering, random: Random
    ) -> None:
        self._layout, self._most_sends, self._voting = layout, most_sends, voting
        self._steering, self._tactics, self._random = steering, steering.tactics, random
        self._lineages: list[_Lineage] = []
        self._leader: tuple[int, Net] | None = None  # the cheapest seed that is right, until it is taken up
        self._guesses: deque[Net] = deque(maxlen=_KEPT)
        self._failures = 0.0
        self._annealer: Annealer | None = None

    @property
    def has_run(self) -> bool:
        return bool(self._lineages)

    @property
    def is_failing(self) -> bool:
        """Whether it has had many runs, and proved none. Runs with a large vote count as several."""
        return self._failures >= self._tactics.failures

    def add_seed(self, net: Net, price: int | None) -> None:
        """It has a `price` if it is thought to be right, and keeps the limits."""
        if price is None:
            self._guesses.append(net)
        elif not self._leader or price < self._leader[0]:
            self._leader = price, net

    def run(
        self,
        bar: Callable[[], float],
        offer: Callable[[Net, Charges | None], bool],
        is_awaited: Callable[[Charges], bool],
    ) -> Iterator[None]:
        """Yields after each slice, and ends at once if no vote is possible.

        It offers each circuit that is cheaper than the `bar`, with charges if it is right. The wiring of one
        that is refused, as too hard to check, is ranked as if it had not been proved. Unless a circuit
        `is_awaited`, brief runs first improve on it for as long as they gain.
        """
        if not self._voting.can_vote((1 << self._layout.n) - 1):
            return
        tactics, random, slices = self._tactics, self._random, self._tactics.first_slices
        annealer = self._annealer = Annealer(self._layout, self._most_sends, tactics.cooling, random)
        while True:
            yield from self._take_up_leader(annealer)
            annealer.take(advice := self._steering.advice())
            lineage, warmth = yield from self._choose(advice.cooling)
            brief = tactics.brief_slices << lineage.idle if lineage.is_right else slices
            length = round(min(slices, brief, tactics.most_slices)) or 1
            ended = yield from annealer.run(lineage.best, length, warmth, bar)
            self._steering.ran(annealer, lineage.best, ended, length, bar())
            before, length = lineage.best.energy, min(length, tactics.brief_slices)
            while ended.charges and not is_awaited(ended.charges) and self._has_slack(ended, before, bar()):
                before = ended.energy
                again = yield from annealer.run(ended, length, tactics.brief_warmth, partial(float, before))
                ended = again if again.charges and again.energy <= before else ended
            failure = _SMALL_FAILURE + (len(ended.vote.forgeries) / _LARGE_VOTE) ** 4
            self._failures += -math.inf if ended.charges else failure
            slices = min(slices * tactics.lengthening, tactics.most_slices)
            is_news = ended.energy * (1 if ended.charges else tactics.cooling.doubt) < bar()
            if is_news and (net := (yield from annealer.net(ended))) and not offer(net, ended.charges):
                ended = ended._replace(energy=ended.energy * tactics.cooling.doubt, charges=None)
            lineage.idle = 0 if ended.energy < lineage.best.energy else lineage.idle + 1
            lineage.best = min(ended, lineage.best, key=lambda one: one.energy)
            self._keep(lineage)
            if self._steering.has_failed and tactics is not self._steering.tuned:
                tactics = self._tactics = self._steering.tuned
                slices, self._lineages = tactics.first_slices, [one for one in self._lineages if one.is_seed]

    def last_refuted(self) -> Net | None:
        """Each comes once. One with long rules, which are slow to write, does not come."""
        if not self._annealer or not (refuted := self._annealer.refuted):
            return None
        self._annealer.refuted = None
        if max(map(int.bit_count, refuted.wiring.heard)) > _SHORT_RULE:
            return None
        steps = self._writer.net(refuted)
        try:
            while True:
                next(steps)
        except StopIteration as end:
            return cast(Net | None, end.value)

    @cached_property
    def _writer(self) -> Annealer:
        """A second annealer, since the first is in the middle of a run."""
        return Annealer(self._layout, self._most_sends, self._tactics.cooling, Random(0))

    def _has_slack(self, ended: Annealed, before: float, bar: float) -> bool:
        """Whether it has just gained, and a little more could make it the best."""
        tactics = self._tactics
        return ended.energy < min(before * (1 - tactics.brief_gain), bar * tactics.cooling.doubt**2)

    def _keep(self, lineage: _Lineage) -> None:
        others = [one for one in self._lineages if one is not lineage]
        self._lineages = sorted([lineage, *others], key=lambda one: one.best.energy)[:_KEPT]

    def _choose(self, cooling: Cooling) -> Generator[None, None, tuple[_Lineage, float]]:
        """Where the next run starts, and how warm. The best wiring goes on for as long as it gains."""
        tactics, random, voting = self._tactics, self._random, self._voting
        warmth = min(cooling.warmth * random.lognormvariate(0, cooling.warmth_spread), 1)
        if self._lineages and (best := self._lineages[0]).is_right and not best.idle:
            return best, warmth
        if len(self._lineages) < tactics.votes or random.random() < tactics.fresh_share:
            if self._guesses and self._lineages and random.random() < tactics.guessed_share:
                wiring = read(self._guesses.pop(), self._layout)
                return self._start(wiring, (yield from voting.draw(wiring.likely_voters()))), warmth
            return self._start(blank(self._layout.n), (yield from self._steering.draw_vote(voting))), 1
        least = self._lineages[0].best.energy
        lineage = min(
            self._lineages,
            key=lambda one: (
                math.log(one.idle + 1) + (one.best.energy / least - 1) / tactics.lineage_tolerance
            ),
        )
        wiring, voters = lineage.best.wiring, lineage.best.vote.voters
        if not voters or random.random() >= tactics.revote_share:
            return lineage, warmth
        staying = random.sample(list(ranks(voters)), voters.bit_count())
        vote = yield from voting.draw(staying[1:], staying[:1])
        for old, new in zip(ranks(voters & ~vote.voters), ranks(vote.voters & ~voters), strict=False):
            wiring = with_vote_moved(wiring, old, new)
        return self._start(wiring, vote), warmth

    def _take_up_leader(self, annealer: Annealer) -> Iterator[None]:
        """A text does not say what its quorums are, so it takes those with which it has the fewest flaws."""
        leader, self._leader = self._leader, None
        if not leader or any(one.best.charges and one.best.energy <= leader[0] for one in self._lineages):
            return
        wiring, starts = read(leader[1], self._layout), []
        for by_units in (False, True):
            vote = yield from self._voting.draw(wiring.likely_voters(), by_units=by_units)
            starts.append(self._start(wiring, vote).best._replace(energy=leader[0]))
        if annealer.flaws(start := min(starts, key=annealer.flaws)) <= self._tactics.cooling.most_flaws:
            self._keep(_Lineage(start, is_seed=True))

    def _start(self, wiring: Wiring, vote: Vote) -> _Lineage:
        return _Lineage(Annealed(vote, fitted(wiring, vote.voters, self._layout, self._random)))
