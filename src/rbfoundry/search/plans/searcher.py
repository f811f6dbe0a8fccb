"""One worker's search for one origin's plans on a network, run in short steps.

Time is counted in work and not read from a clock, so a seed gives the same search on any machine.
"""

import math
import time
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from random import Random

from rbfoundry.check import check
from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from rbfoundry.core.verdict import Verdict
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import Charges, missing_links
from rbfoundry.search.base import BaseSearcher
from rbfoundry.search.goal import Harvest, Limits
from rbfoundry.search.nodes.fitting import to_net
from rbfoundry.search.nodes.layout import Layout
from rbfoundry.search.nodes.line import SLICE
from rbfoundry.search.nodes.net import Net
from rbfoundry.search.plans.failures import FailureReferee
from rbfoundry.search.plans.referee import PlanReferee
from rbfoundry.search.plans.search import PlanSearch
from rbfoundry.search.plans.steering import Steering
from rbfoundry.search.plans.tactics import PlanTactics
from rbfoundry.search.plans.thresholds import Thresholds
from rbfoundry.search.policy.families import network_family
from rbfoundry.search.policy.guide import Guide
from rbfoundry.search.policy.weights import Policy

_SLICE_SECONDS = 0.003  # about what one step takes
_SEEDS_REMEMBERED, _SEEDS_WAITING, _NETS_KEPT = 1024, 32, 8
_UNMET_ODDS = 10  # of a target that no plan meets yet, against one that is being improved on


class PlanSearcher(BaseSearcher):
    _referee: PlanReferee

    def __init__(
        self,
        problem: Problem,
        seed: int,
        *,
        policy: Policy | None = None,
        tactics: PlanTactics | None = None,
        checker: Callable[..., Verdict] = check,
    ) -> None:
        self._problem, self._tactics, self._random = problem, tactics or PlanTactics(), Random(seed)
        self._referee = PlanReferee(problem, checker)
        self._failures = FailureReferee(problem, checker)
        self._searches: dict[Limits, PlanSearch] = {}  # by their limits on delay and sends
        self._seen: dict[tuple[str, tuple[str, ...]], None] = {}
        self._arrivals: deque[tuple[str, tuple[str, ...]]] = deque(maxlen=_SEEDS_WAITING)
        self._nets: deque[tuple[Net, Charges | None]] = deque(
            maxlen=_NETS_KEPT
        )  # for targets that come later
        self._thresholds = Thresholds(problem, seed, checker)
        self._guide = Guide(network_family(problem.adversary), seed, policy)
        self.aim([])

    @property
    def settled(self) -> bool:
        """Whether each target has a plan at the lower bound, or can have none."""
        return all(map(self._referee.is_settled, self._referee.targets))

    def aim(self, targets: Iterable[tuple[int | None, ...]]) -> None:
        """What open requests want. With none, it seeks the cheapest plan."""
        self._referee.targets = [Limits(*target) for target in targets] or [Limits()]
        wanted = {limits._replace(budget=None) for limits in self._referee.targets}
        self._searches = {limits: search for limits, search in self._searches.items() if limits in wanted}
        self._guide.set_request(f"{self._problem.digest} {sorted(map(str, wanted))}")

    def add_seed(self, source: str, ranks: Sequence[str]) -> None:
        """A plan for these nodes, from any origin, right or wrong. If it improves, it is an answer."""
        if (seed := (source, tuple(ranks))) not in self._seen:
            self._seen = dict.fromkeys([*self._seen, seed][-_SEEDS_REMEMBERED:])
            self._arrivals.append(seed)

    def run(self, seconds: float) -> Harvest:
        """Search for about `seconds`, and at least one step. Returns at once on a new answer."""
        harvest = self._referee.harvest = Harvest()
        deadline = time.perf_counter() + seconds
        while not self.settled:
            self._referee.clock += _SLICE_SECONDS
            if self._arrivals:
                with suppress(InputError):  # A seed is only a hint.
                    self._take_seed(*self._arrivals.popleft())
            else:
                self._step(harvest)
            if harvest.found or harvest.oversized or time.perf_counter() >= deadline:
                break
        return harvest

    def _step(self, harvest: Harvest) -> None:
        search, began = self._next_search(), time.thread_time()
        search.step()
        harvest.screened += SLICE
        self._referee.hand_over()
        search.steering.spent(time.thread_time() - began)
        for charges in filter(None, (found.charges for found in harvest.found + harvest.oversized)):
            self._guide.gained(charges.price)
            for limits, other in self._searches.items():
                if limits.admit(charges):
                    other.steering.found(charges.price)
        if self.settled:
            search.steering.spent(math.inf)
        if notes := self._guide.notes(self._referee.clock, is_last=self.settled):
            harvest.notes += notes
            harvest.checked += self._failures.sample(search)

    def _next_search(self) -> PlanSearch:
        referee = self._referee
        targets = [limits for limits in referee.targets if not referee.is_settled(limits)]
        odds = [1 if referee.is_met(limits) else _UNMET_ODDS for limits in targets]
        limits = self._random.choices(targets, odds)[0]._replace(budget=None)
        if limits not in self._searches:
            layout = Layout(self._problem, limits.max_delay)
            steering = Steering(self._guide, self._problem, layout, self._tactics, self._random)
            self._searches[limits] = PlanSearch(
                layout, limits, referee, steering, self._thresholds, self._random
            )
            for net, charges in self._nets:
                self._searches[limits].add_seed(net, charges)
        return self._searches[limits]

    def _take_seed(self, source: str, ranks: tuple[str, ...]) -> None:
        problem, is_own = self._problem, ranks[:1] == self._problem.ranks[:1]
        protocol = parse(source, problem.ranked(ranks).adversary, may_be_signed=problem.signed)
        self._thresholds.add_seed(source)
        ranks = ranks if is_own else self._moved(ranks)
        fits = is_own and not missing_links(protocol, problem.ranked(ranks).network)
        charges = self._referee.judge_plan(source, ranks, protocol) if fits else None
        if net := to_net(protocol):
            self._nets.append((net.among([ranks.index(name) for name in problem.ranks]), charges))
            for search in self._searches.values():
                search.add_seed(*self._nets[-1])

    def _moved(self, ranks: tuple[str, ...]) -> tuple[str, ...]:
        """The two origins change places, and so do their sites, as far as their sizes allow."""
        network = self._problem.network

        def site_from(origin: str) -> list[str]:
            mates = next(names for site in network.sites.values() if origin in (names := network.names(site)))
            return sorted(mates, key=lambda name: name != origin)

        own, other = site_from(self._problem.ranks[0]), site_from(ranks[0])
        pairs = list(zip(own, other, strict=False))[: 1 if other[0] in own else None]
        counterpart = dict(pairs) | {one: two for two, one in pairs}
        return tuple(counterpart.get(name, name) for name in ranks)
