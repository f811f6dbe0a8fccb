"""What all the lines of one origin's search share: the problem as tables, its limits and random draws."""

from functools import cached_property
from random import Random

from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import ORIGIN
from rbfoundry.language.plan_bounds import floors
from rbfoundry.language.tariff import Limits
from rbfoundry.search.plans.layout import Layout
from rbfoundry.search.plans.links import DENSE_WRITERS, fewest_writers, usual_price
from rbfoundry.search.plans.tactics import PlanTactics
from rbfoundry.search.plans.voting import Voting

_USUAL_SIZE, _FEW_WRITERS, _EASY = 14, 3, 0.25


class Ground:
    """A `unit` is the usual price of a message between sites. `most_sends` is 0 if there is no limit.

    A run ends as soon as it has a plan whose price is `enough`, since somebody waits for that.
    """

    def __init__(self, problem: Problem, limits: Limits, seed: int, tactics: PlanTactics) -> None:
        self.problem, self.limits, self.tactics, self.random = problem, limits, tactics, Random(seed)
        self.layout, self.most_sends = Layout(problem, limits.max_delay), limits.max_sends or 0
        self.enough = 0

    @cached_property
    def voting(self) -> Voting:
        return Voting(self.layout, self.random)

    @cached_property
    def unit(self) -> float:
        return usual_price(self.layout)

    @cached_property
    def sites(self) -> list[int]:
        """In the order of a shape's: the origin's, and then from the largest to the smallest."""
        return sorted(
            filter(None, self.layout.sites), key=lambda site: (not site & ORIGIN, -site.bit_count())
        )

    @cached_property
    def least_delay(self) -> int:
        return max(floors(self.problem).slowest.delay, 1)

    @cached_property
    def writers(self) -> float:
        return fewest_writers(self.layout)

    @property
    def suits_committees(self) -> bool:
        """Their cases give every node the same messages, so they have no part under cuts."""
        return bool(self.layout.covering.liars) and not self.layout.adversary.cuts_links

    @property
    def is_dense(self) -> bool:
        return self.suits_committees and self.writers >= DENSE_WRITERS

    @property
    def size(self) -> float:
        """It is 1 for 14 nodes, and a quarter for 7."""
        return (self.layout.n / _USUAL_SIZE) ** 2

    @cached_property
    def difficulty(self) -> float:
        """A factor in the lengths of runs and of the search. It is 1 for 14 nodes that need 4 writers."""
        is_easy = self.writers <= _FEW_WRITERS or not self.layout.covering.liars
        return float(max(self.layout.n / _USUAL_SIZE, 0.5) ** 1.5 * (_EASY if is_easy else 1))
