"""One worker's search for one group size and set of fault models, run in short steps.

The role search gives the first answers, and the starts from which the per-node search goes on to cheaper
ones. Time is counted in work and not read from a clock, so a seed gives the same search on any machine.
"""

import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import cached_property
from random import Random

from msgspec.structs import replace

from rbfoundry.check import check
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Verdict
from rbfoundry.language.cost import cost
from rbfoundry.language.parse import parse
from rbfoundry.search.goal import Goal, Harvest, Target
from rbfoundry.search.learning.adapting import Adapter
from rbfoundry.search.learning.library import Library
from rbfoundry.search.nodes.search import NodeSearch
from rbfoundry.search.nodes.tactics import Tactics, draw_tactics
from rbfoundry.search.referee import Referee
from rbfoundry.search.roles.scout import Scout
from rbfoundry.search.roles.search import RoleSearch
from rbfoundry.search.roles.settings import Settings
from rbfoundry.search.roles.workshop import Workshop

UNTRAINED_SHARE = 1 / 8
"""Of searches, which ignore the weights, so that bad lessons cannot trap a cluster."""
_ROLE_SECONDS = 3.5e-6  # about what one candidate of the role search takes
_NODE_SECONDS = 0.5e-6  # and one unit of the walk's work
_RING_SHARE = 30.0  # against crashes alone a ring is optimal, and only the role search makes rings
_SCOUT_SHARE = 0.7  # of the steps, while there is an answer but no start
_SIMPLE_SECONDS = 0.06  # that the role search may have to itself, for a target that it is likely to meet
_MANY_FAULTS = 4  # from here on the walks are too slow to be given a lead
_FIRST_TRIALS = 2  # lines that the walks get before they are compared with the role search
_SEEDS_REMEMBERED = 1024


@dataclass
class _Part:
    step: Callable[[], int]  # returns the number of candidates
    seconds: float  # for each
    share: Callable[[], float]  # of the time, against 1 for the per-node search
    head_start: float = 0.0  # seconds; these are taken first, in order
    used: float = 0.0  # seconds after that, each divided by the share


class Searcher:
    """Not thread-safe. It holds no file or socket, so to stop a search, drop it."""

    def __init__(
        self,
        goal: Goal,
        seed: int,
        weights: bytes | None = None,
        *,
        settings: Settings | None = None,
        tactics: Tactics | None = None,
        checker: Callable[..., Verdict] = check,
    ) -> None:
        random = Random(seed)
        tactics = tactics or draw_tactics(goal.models, random)
        self._goal, self.heeds_weights = goal, random.random() >= UNTRAINED_SHARE
        self._referee = Referee(goal, checker, random)
        self._nodes = NodeSearch(goal, self._referee, tactics, random)
        self._roles = RoleSearch(goal, self._referee, settings or Settings(), random, self._nodes.add_start)
        self._adapter = Adapter(goal, self._referee, self._fewest_untrained, tactics, random)
        self._tactics, self._random = tactics, random
        self._is_for_rings = not any(model.liars or model.uniform for model in goal.models)
        self._settings = settings or Settings()
        scout_start = tactics.scout_start * self._nodes.room
        self._parts = [
            _Part(self._roles.step, _ROLE_SECONDS, self._role_share, tactics.role_start),
            _Part(lambda: self._scout.step(), _ROLE_SECONDS, self._scout_share, scout_start),
            _Part(self._nodes.step, _NODE_SECONDS, lambda: 1.0),
        ]
        self._adapting = _Part(self._adapter.step, _NODE_SECONDS, self._adapter.share)
        self._seeds: dict[tuple[str, int], None] = {}
        if weights:
            self.set_weights(weights)

    @property
    def settled(self) -> bool:
        """Whether the whole front is at the lower bounds, so that searching on can gain nothing."""
        return self._referee.front.settled

    def aim(self, targets: Iterable[Target]) -> None:
        """What open requests want. With none, the whole front is improved, the cheapest end most."""
        self._referee.front.targets = list(targets)

    def set_weights(self, weights: bytes) -> None:
        """Raises InputError on damage."""
        library = Library.from_bytes(weights)
        if self.heeds_weights:
            self._adapter.set_library(library)
        if self._adapter.ready and self._adapting not in self._parts:
            self._adapting.used = min(part.used for part in self._parts)
            self._parts.append(self._adapting)
        elif not self._adapter.ready and self._adapting in self._parts:
            self._parts.remove(self._adapting)

    def add_seed(self, source: str, n: int) -> None:
        """A protocol from the ledger, for a group of `n`, to start from. It is screened like any other."""
        if (source, n) in self._seeds:
            return
        self._seeds = dict.fromkeys([*self._seeds, (source, n)][-_SEEDS_REMEMBERED:])
        try:
            protocol = parse(source, Model(n))
            messages, steps = cost(protocol, Model(n, crashes=max(model.f for model in self._goal.models)))
        except InputError:  # a seed is only a hint
            return
        if steps is not None:
            self._roles.add_seed(protocol)
            self._nodes.add_seed(protocol, messages, steps)

    def raise_bar(self, messages: int, steps: int) -> None:
        """A cost that someone has reached already. Only what improves on it is handed over."""
        self._referee.front.points[f"{messages}@{steps}"] = messages, steps

    def lower_bar(self, messages: int, steps: int) -> None:
        """Withdraw a cost that was given to `raise_bar`, since its protocol was not confirmed."""
        self._referee.front.points.pop(f"{messages}@{steps}", None)

    def reject(self, source: str) -> None:
        """Withdraw a text that was handed over but not confirmed, so that it bars no other."""
        self._referee.reject(source)

    def sample_failures(self, wanted: bool) -> None:
        """Whether harvests are to have any. The search itself goes the same way."""
        self._referee.is_sampling = wanted

    def run(self, seconds: float) -> Harvest:
        """Search for about `seconds`, and at least one step. Returns at once on a new answer."""
        harvest = self._referee.harvest = Harvest()
        deadline = time.perf_counter() + seconds
        while True:
            harvest.screened += self._step()
            self._referee.hand_over()
            if harvest.found or time.perf_counter() >= deadline:
                return harvest

    def flush(self) -> Harvest:
        """Hand over the improvements that are being held back. For the end of a search, or a pause."""
        harvest = self._referee.harvest = Harvest()
        self._referee.hand_over(everything=True)
        return harvest

    @cached_property
    def _scout(self) -> Scout:
        """It may climb in a group larger than the request's, for a start that then loses some senders."""
        nodes, goal = self._nodes, self._goal.for_group(self._nodes.largest_core)
        shop = Workshop(
            goal,
            self._random.getrandbits(63),
            replace(self._settings, scout_ceiling=self._tactics.scout_ceiling),
        )
        return Scout(shop, self._referee.front, self._random, nodes.add_start, nodes.draw_start_size)

    def _step(self) -> int:
        """Once the walks have a start, the part that is furthest behind goes on.

        Until then the role search has all the time, or shares it with the scout if its answers are too large.
        """
        roles, scout, *_ = self._parts
        hurried = self._referee.clock < _SIMPLE_SECONDS and self._referee.front.awaits_a_simple_answer
        if shared := self._nodes.ready and not hurried:
            part = min(self._parts, key=lambda part: (part.head_start <= 0, part.used))
        elif self._nodes.possible and self._referee.front.points and not (hurried or self._is_for_rings):
            part = scout if self._random.random() < _SCOUT_SHARE else roles
        else:
            part = roles
        proposed = part.step()
        self._referee.clock += (seconds := proposed * part.seconds)
        if shared and part.head_start > 0:
            part.head_start -= seconds
        elif shared:
            part.used += seconds / part.share()
        return proposed

    def _fewest_untrained(self, limit: int | None) -> float:
        return min(self._nodes.reach.within(limit), self._roles.reach.within(limit))

    def _scout_share(self) -> float:
        stocked = self._nodes.starts_seen > self._tactics.first_starts
        return self._tactics.scout_share if stocked else self._tactics.first_scout_share

    def _role_share(self) -> float:
        """With many faults the walks are slow, and the role search often stays ahead."""
        if self._is_for_rings:
            return _RING_SHARE
        front, tactics = self._referee.front, self._tactics
        limit = front.choose_limit(self._random, only_asked=True)
        if self._nodes.reach.within(limit) < self._roles.reach.within(limit):
            return tactics.role_share
        slow = any(model.liars and model.f >= _MANY_FAULTS for model in self._goal.models)
        if slow or front.awaits_a_simple_answer or self._nodes.trials >= _FIRST_TRIALS:
            return tactics.leading_role_share
        return tactics.role_share
