"""Applies the learned policy to the search under one pair of limits, and records what comes of its choices.

While notes are taken, a trained search turns each dial a little at random. The trainer then moves the dials
towards the turns that did better than others on the same request.
"""

import math
from collections.abc import Generator, Iterator, Mapping, Sequence
from random import Random
from typing import Any, TypeVar

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from rbfoundry.core.problem import Problem
from rbfoundry.language.plan_bounds import floors
from rbfoundry.search.nodes.layout import Layout
from rbfoundry.search.plans.annealer import Advice, Annealed, Annealer
from rbfoundry.search.plans.links import DENSE_WRITERS, fewest_writers
from rbfoundry.search.plans.tactics import PlanTactics
from rbfoundry.search.plans.vote_features import VoteFeatures
from rbfoundry.search.plans.voting import Vote, Voting
from rbfoundry.search.policy.guide import Guide
from rbfoundry.search.policy.head import Head
from rbfoundry.search.policy.notes import UNIT, Sample
from rbfoundry.search.policy.plan_heads import (
    AUDITS,
    EDITS,
    HEADS,
    MOTIFS,
    RUN_DIALS,
    RUNS,
    SEARCH_DIALS,
    SEARCHES,
    VOTES,
)

_CHANCES = ("_share", "again", "focus", "restraint", "hope")
_WAITS = ("first_slices", "thinning", "committee.first_slices")  # for a first plan, which may only shorten
_MOST_TURN = 8
_TRIALS, _TRIAL_OVERTIME = 2, 3  # trained runs that may fail before one is proved, and their most endings
_SPARSE_WRITERS = 3  # as one liar needs
_MOST_FORGERIES = 2000  # of all the votes that are drawn for one start
_FIRST_AGE, _AGES = 1 / 4, 6  # CPU seconds: a search is scored each time that its age has doubled
_NO_PLAN = 12  # counts as this many times the lower bound
_HASTE = 0.05  # a run that takes 1% longer must end 0.05% cheaper, as a longer cooling would
_PROMPTNESS = 0.005  # likewise for a search's finds, so that of equal prices the earlier is better
_FAILURE = 0.2  # of the price, for a run that could have led but was never right
_RARE_MOTIF = 0.25  # one with a lower mean count is left out of a note
_SCALE = 10  # of the targets, which are logarithms of prices

Constants = TypeVar("Constants", bound=Struct)


class Steering:
    def __init__(
        self, guide: Guide, problem: Problem, layout: Layout, tactics: PlanTactics, random: Random
    ) -> None:
        self._guide, self._random, self._bound = guide, random, floors(problem).price
        self._contexts = _contexts(layout)
        self._votes = VoteFeatures(layout, self._bound)
        self._search_turns = self._draw_turns(SEARCHES)
        self.tactics = self._turned(tactics, SEARCHES, SEARCH_DIALS, self._search_turns)
        self.tuned, self._failed_trials = tactics, 0.0
        self._run_turns: dict[int, float] = {}
        self._seconds, self._ages, self._runs, self._score = 0.0, 0, 0, -math.log(_NO_PLAN)

    @property
    def has_failed(self) -> bool:
        """Whether the policy has shown that it does not suit this request's annealer."""
        return self._failed_trials >= _TRIALS

    @property
    def _is_on_trial(self) -> bool:
        return self._failed_trials >= 0 and RUNS.name in self._guide.policy.tables

    def advice(self) -> Advice:
        """For the annealer's next run."""
        watch = self._record_tries if self._guide.period else None
        if self.has_failed:
            return Advice(self.tuned.cooling, (), watch)
        self._run_turns = self._draw_turns(RUNS)
        tables = [
            self._guide.weights(head, self._contexts[head]).astype(np.float32)
            for head in (EDITS, AUDITS, MOTIFS)
        ]
        cooling = self._turned(self.tactics.cooling, RUNS, RUN_DIALS, self._run_turns)
        if self._is_on_trial:
            cooling = replace(cooling, overtime=min(cooling.overtime, _TRIAL_OVERTIME))
        return Advice(cooling, tables, watch)

    def draw_vote(self, voting: Voting) -> Generator[None, None, Vote]:
        """The most promising of a few. Later starts have fewer to choose from, so that they differ more."""
        weights = self._guide.weights(VOTES, self._contexts[VOTES])
        votes = [(yield from voting.draw())]
        if not (weights.any() and votes[0].voters):
            return votes[0]
        wanted = self.tactics.ballots ** (self._random.random() if self._runs > 1 else 1)
        while len(votes) < round(wanted) and sum(len(vote.forgeries) for vote in votes) < _MOST_FORGERIES:
            votes.append((yield from voting.draw()))
        return max(votes, key=lambda vote: math.fsum(weights * self._votes.of(vote)))

    def ran(self, annealer: Annealer, start: Annealed, ended: Annealed, slices: int, bar: float) -> None:
        """A new start is scored by where it ends, and a run from an old one by what it gains."""
        self._runs += 1
        if self.has_failed or not annealer.slices:
            return
        price = self._price_of(ended, annealer.flaws_left, bar)
        self._failed_trials += -math.inf if ended.charges else self._is_on_trial and price > ended.energy
        if not self._guide.period:
            return
        if not start.is_new:
            gain = max(math.log(start.energy / price), 0) * slices / annealer.slices
            self._record(RUNS, self._run_turns, gain, 2 + self._runs.bit_length() // 2)
            return
        target = math.log(self._bound / price) - _HASTE * math.log(annealer.slices)
        group = int(self._runs > 1)  # The first run has no scenarios to begin with.
        motifs = {motif: mean for motif, mean in enumerate(annealer.motifs.tolist()) if mean >= _RARE_MOTIF}
        self._record(MOTIFS, motifs, target, group)
        self._record(RUNS, self._run_turns, target, group)
        if start.vote.voters:
            self._record(VOTES, dict(enumerate(self._votes.of(start.vote))), target, 0)

    def found(self, price: int) -> None:
        lateness = math.log(max(self._seconds, 0.001))
        self._score = max(self._score, math.log(self._bound / price) - _PROMPTNESS * lateness)

    def spent(self, seconds: float) -> None:
        """Of CPU time, which is infinite once the search has settled. Only the notes use it."""
        self._seconds += seconds
        while self._ages < _AGES and self._seconds >= _FIRST_AGE * 2**self._ages:
            self._record(SEARCHES, self._search_turns, self._score, self._ages)
            self._ages += 1

    def _price_of(self, ended: Annealed, flaws: int, bar: float) -> float:
        """A wiring that was too dear to be worth a proof is taken at its word, if it has few flaws."""
        cooling = self.tactics.cooling
        if ended.charges or (ended.energy >= bar * cooling.doubt**2 and flaws <= cooling.most_flaws):
            return ended.energy
        return max(ended.energy, min(bar, 3 * self._bound)) * (1 + _FAILURE * math.log2(2 + flaws))

    def _record(self, head: Head, features: Mapping[int, float], target: float, group: int) -> None:
        if features:
            self._guide.record(head, self._contexts[head], Sample.of(features, _SCALE * target, group))

    def _record_tries(
        self, edits: Iterator[tuple[bytes, bool]], audits: Iterator[tuple[bytes, bool]]
    ) -> None:
        for head, tries in ((EDITS, edits), (AUDITS, audits)):
            for features, success in tries:
                self._guide.record(head, self._contexts[head], Sample(features, b"", UNIT * success))

    def _draw_turns(self, head: Head) -> dict[int, float]:
        explores = self._guide.period and self._guide.policy.tables
        return {dial: self._random.gauss() for dial in range(head.features if explores else 0)}

    def _turned(
        self, constants: Constants, head: Head, dials: Mapping[str, float], turns: Mapping[int, float]
    ) -> Constants:
        weights = self._guide.weights(head, self._contexts[head]).tolist()
        for dial, (name, spread) in enumerate(dials.items()):
            if turn := max(min(weights[dial], _MOST_TURN), -_MOST_TURN) + turns.get(dial, 0):
                constants = _scaled(
                    constants, name, math.exp(spread * (min(turn, 0) if name in _WAITS else turn))
                )
        return constants


def _scaled(constants: Constants, path: str, factor: float) -> Constants:
    name, _, rest = path.partition(".")
    value: Any = getattr(constants, name)
    if rest:
        value = _scaled(value, rest, factor)
    elif isinstance(value, bool):
        value = factor > 1
    else:
        value *= factor / (1 + value * (factor - 1) if name.endswith(_CHANCES) else 1)
    return replace(constants, **{name: value})


def _contexts(layout: Layout) -> dict[Head, Sequence[float]]:
    """Sparse faults, and crashes alone, need their own motifs and cooling, so they share no weight there."""
    writers, is_honest = fewest_writers(layout), not layout.covering.liars
    is_sparse = not is_honest and writers <= _SPARSE_WRITERS
    is_dense = not is_honest and writers >= DENSE_WRITERS
    others = is_honest, is_sparse, is_dense, max((layout.n - 11) / 6, -1), (layout.limit is not None) - 0.5
    return {
        head: (head not in (MOTIFS, RUNS) or not (is_honest or is_sparse), *others)[: head.contexts]
        for head in HEADS
    }
