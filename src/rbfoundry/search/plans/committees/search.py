"""Decides which committee is annealed next: a new one, one like the best so far, or a good one for longer."""

import math
from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass
from random import Random

from rbfoundry.core.protocol import ORIGIN, mask, ranks
from rbfoundry.language.tariff import Charges
from rbfoundry.search.nodes.layout import Layout
from rbfoundry.search.nodes.net import Net
from rbfoundry.search.plans.committees.annealer import CommitteeAnnealer
from rbfoundry.search.plans.committees.cases import Committee, count_undecided
from rbfoundry.search.plans.committees.choosing import Chooser, Wiring, dense_wirings
from rbfoundry.search.plans.tactics import CommitteeTactics
from rbfoundry.search.plans.voting import Vote, Voting

_MOST_CASES, _MOST_RELAYED_CASES = 2_000_000, 500_000  # at 27 bytes each
_CASES_A_RUN = 200_000  # that double the length of a run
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
    def __init__(
        self, layout: Layout, most_sends: int, voting: Voting, tactics: CommitteeTactics, random: Random
    ) -> None:
        self._layout, self._most_sends, self._voting = layout, most_sends, voting
        self._tactics, self._random = tactics, random
        self._tried: list[_Tried] = []  # the cheapest first
        self.is_in_first_run, self.idle = False, 0  # the slices since its cheapest plan

    @property
    def cheapest(self) -> float:
        return self._tried[0].price if self._tried else math.inf

    def run(self, bar: Callable[[], float], offer: Callable[[Net, Charges], bool]) -> Iterator[None]:
        """Yields after each slice, and ends if no committee has a start.

        It offers each plan that is cheaper than the `bar`, and forgets one that is refused.
        """
        least = math.inf
        for _ in self._run(bar, offer):
            self.idle, least = (self.idle + 1) * (self.cheapest >= least), self.cheapest
            yield

    def _run(self, bar: Callable[[], float], offer: Callable[[Net, Charges], bool]) -> Iterator[None]:
        tactics, random, slices = self._tactics, self._random, self._tactics.first_slices
        chooser = Chooser(self._layout, candidates := self._voting.smallest_committees(), random)
        while True:
            is_fresh = len(self._tried) < 2 or random.random() < tactics.fresh_share
            like = 0 if is_fresh else self._tried[0].committee.members
            if (is_fresh or random.random() < tactics.alike_share) and (members := chooser.members(like)):
                start, length = (yield from self._start_with(members, chooser)), slices
            elif self._tried:
                start, length = (yield from self._start_again()), tactics.repeat * slices
            elif slices > tactics.first_slices:  # Some had starts, and a longer run may keep the limits.
                chooser, start = Chooser(self._layout, candidates, random), None
            else:
                return
            if not start:
                continue
            (tried, annealer), self.is_in_first_run = start, slices == tactics.first_slices
            yield from annealer.run(
                round(length * (1 + self._cases(annealer.committee) / _CASES_A_RUN)), tactics
            )
            slices, tried.idle = min(slices * tactics.lengthening, tactics.most_slices), tried.idle + 1
            if (
                (charges := annealer.charges)
                and charges.price < tried.price
                and (charges.price >= bar() or offer((yield from annealer.net()), charges))
            ):
                kept = _Tried(annealer.committee, tried.vote, charges.price, annealer.best)
                others = [one for one in self._tried if one is not tried]
                self._tried = sorted([kept, *others], key=lambda one: one.price)[:_KEPT]
            self.is_in_first_run = False

    def _start_with(self, members: int, chooser: Chooser) -> Generator[None, None, _Start]:
        """With as few further members as will do."""
        voters = self._voting.fewest(chooser.by_distance(members, members))
        vote = yield from self._voting.among(voters, by_units=False)
        spare = chooser.by_distance((1 << self._layout.n) - 1 & ~members & ~ORIGIN, members)
        committees = [Committee(members | mask(spare[:more]), vote.voters) for more in (0, 1, 3)]
        committees.append(Committee(members, vote.voters, relays_votes=True))
        most_late = self._random.choice([1, self._tactics.most_late])
        for committee in dict.fromkeys(committees):
            if annealer := (yield from self._start(committee, vote, most_late)):
                return _Tried(committee, vote), annealer
        chooser.shun_gaps()
        return None

    def _start_again(self) -> Generator[None, None, _Start]:
        """Relayed votes allow cheaper plans, but they have so many cases that they need a thin start."""
        tried = min(
            self._tried,
            key=lambda one: math.log(one.idle + 1) + one.price / self.cheapest / self._tactics.tolerance,
        )
        relaying, most_late = tried.committee._replace(relays_votes=True), self._tactics.most_late
        if tried.wiring and self._fits(relaying) and self._random.random() < self._tactics.relaying_share:
            annealer = yield from self._start(relaying, tried.vote, most_late, tried.wiring)
        else:
            annealer = yield from self._start(relaying._replace(relays_votes=False), tried.vote, most_late)
        tried.idle += not annealer
        return (tried, annealer) if annealer else None

    def _start(
        self, committee: Committee, vote: Vote, most_late: float, wiring: Wiring | None = None
    ) -> Generator[None, None, CommitteeAnnealer | None]:
        """From the first wiring that is right and on time, or else from the nearest, once it is mended."""
        yield
        if not self._fits(committee):
            return None
        annealer = CommitteeAnnealer(self._layout, self._most_sends, committee, vote, self._random)
        flawed, limit = [], self._layout.limit or math.inf
        for start in [wiring] if wiring else dense_wirings(self._layout, committee, self._random):
            yield
            annealer.start(start)
            if not annealer.lack and (limit == math.inf or annealer.delay <= limit):
                return annealer
            flawed.append((annealer.lack, annealer.lack or annealer.delay, start))
        annealer.start(min(flawed)[-1])
        if self._lacks_links(committee):
            yield from annealer.mend(self._tactics.mending)
        return None if annealer.lack or annealer.delay > most_late * limit else annealer

    def _lacks_links(self, committee: Committee) -> bool:
        return any(
            (committee.members | ORIGIN) & ~self._layout.linked[node] for node in ranks(committee.members)
        )

    def _fits(self, committee: Committee) -> bool:
        return self._cases(committee) <= (_MOST_RELAYED_CASES if committee.relays_votes else _MOST_CASES)

    def _cases(self, committee: Committee) -> int:
        return count_undecided(committee, self._layout.placements)
