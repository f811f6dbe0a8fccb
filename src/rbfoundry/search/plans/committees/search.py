"""Decides which committee is annealed next: a new one, one like the best so far, or a good one for longer."""

import math
from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass
from random import Random

from rbfoundry.core.protocol import ORIGIN, mask
from rbfoundry.language.tariff import Charges
from rbfoundry.search.nodes.layout import Layout
from rbfoundry.search.nodes.net import Net
from rbfoundry.search.plans.committees.annealer import P,CommitteeAnnealer
from rbfoundry.search.plans.committees.cases import Committee, count_undecided
from rbfoundry.search.plans.committees.choosing import Chooser, Wiring, dense_wirings
from rbfoundry.search.plans.voting import Vote, Voting

_MOST_CASES, _MOST_RELAYED_CASES = 2_000_000, 500_000  # at 27 bytes each
_CASES_A_RUN = 200_000  # that double the length of a run
_FIRST_SLICES, _LENGTHENING, _MOST_SLICES = 25, 1.06, 300
_AGAIN = 2.5  # times as long as a first run
_FRESH_SHARE, _ALIKE_SHARE = 0.3, 0.3  # of the runs
_TOLERANCE = 0.05  # a committee that is dearer than the best by this share gets 1/e as many runs
_MOST_LATE = 1.2  # times the limit on delay, for a start
_KEPT = 8


@dataclass
class _Tried:
    committee: Committee
    vote: Vote
    price: float = math.inf
    wiring: Wiring | None = None
    idle: int = 0  # runs since it last gained


_Start = tuple[_Tried, CommitteeAnnealer] | None


class Committees:
    def __init__(self, layout: Layout, most_sends: int, voting: Voting, random: Random) -> None:
        self._layout, self._most_sends, self._voting, self._random = layout, most_sends, voting, random
        self._tried: list[_Tried] = []  # the cheapest first

    @property
    def cheapest(self) -> float:
        return self._tried[0].price if self._tried else math.inf

    def run(self, bar: Callable[[], float], offer: Callable[[Net, Charges], bool]) -> Iterator[None]:
        """Yields after each slice, and ends if no committee has a plan.

        It offers each plan that is cheaper than the `bar`, and forgets one that is refused.
        """
        random, slices = self._random, float(_FIRST_SLICES)
        chooser = Chooser(self._layout, self._voting.smallest_committees(), random)
        while True:
            luck = random.random() * (len(self._tried) > 1)
            like = self._tried[0].committee.members if luck > _FRESH_SHARE else 0
            if luck < _FRESH_SHARE + _ALIKE_SHARE and (members := chooser.members(like)):
                start, length = (yield from self._start_with(members, chooser)), slices
            elif self._tried:
                start, length = (yield from self._start_again()), _AGAIN * slices
            else:
                return
            if not start:
                continue
            tried, annealer = start
            yield from annealer.run(round(length * (1 + self._cases(annealer.committee) / _CASES_A_RUN)))
            slices, tried.idle = min(slices * _LENGTHENING, _MOST_SLICES), tried.idle + 1
            if P.get("log"): print(annealer.committee, round(length), tried.price, annealer.charges, annealer._progress.price, annealer._progress.excess, annealer._progress.edits,annealer._progress.accepted)
            if not (charges := annealer.charges) or charges.price >= tried.price:
                continue
            if charges.price >= bar() or offer((yield from annealer.net()), charges):
                tried.committee, tried.price, tried.wiring = annealer.committee, charges.price, annealer.best
                tried.idle, others = 0, [one for one in self._tried if one is not tried]
                self._tried = sorted([tried, *others], key=lambda one: one.price)[:_KEPT]

    def _start_with(self, members: int, chooser: Chooser) -> Generator[None, None, _Start]:
        """With as few further members as will do."""
        voters = self._voting.fewest(chooser.by_distance(members, members))
        vote = yield from self._voting.among(voters, by_units=False)
        spare = chooser.by_distance((1 << self._layout.n) - 1 & ~members & ~ORIGIN, members)
        committees = [Committee(members | mask(spare[:more]), vote.voters) for more in (0, 1, 3)]
        for committee in dict.fromkeys([*committees, Committee(members, vote.voters, relays_votes=True)]):
            if annealer := (yield from self._start(committee, vote)):
                return _Tried(committee, vote), annealer
        return None

    def _start_again(self) -> Generator[None, None, _Start]:
        """Relayed votes allow cheaper plans, but they have so many cases that they need a thin start."""
        tried = min(self._tried, key=lambda one: math.log(one.idle + 1) + one.price / self.cheapest / _TOLERANCE)
        relaying = tried.committee._replace(relays_votes=True)
        if tried.wiring and self._cases(relaying) <= _MOST_RELAYED_CASES and self._random.random() < P.get("rel",0.5):
            annealer = yield from self._start(relaying, tried.vote, tried.wiring)
        else:
            annealer = yield from self._start(relaying._replace(relays_votes=False), tried.vote)
        tried.idle += not annealer
        return (tried, annealer) if annealer else None

    def _start(
        self, committee: Committee, vote: Vote, wiring: Wiring | None = None
    ) -> Generator[None, None, CommitteeAnnealer | None]:
        """From the first wiring that is right and on time, or else from one that is only a little late."""
        yield
        if not vote.is_complete or self._cases(committee) > (_MOST_RELAYED_CASES if committee.relays_votes else _MOST_CASES):
            return None
        annealer = CommitteeAnnealer(self._layout, self._most_sends, committee, vote, self._random)
        late, limit = [], self._layout.limit or math.inf
        for start in [wiring] if wiring else dense_wirings(self._layout, committee, self._random):
            yield
            if annealer.start(start):
                if limit == math.inf or (delay := annealer.delay) <= limit:
                    return annealer
                late.append((delay, start))
        return annealer if late and min(late)[0] <= P.get("ml",_MOST_LATE) * limit and annealer.start(min(late)[1]) else None

    def _cases(self, committee: Committee) -> int:
        return count_undecided(committee, self._layout.placements)
