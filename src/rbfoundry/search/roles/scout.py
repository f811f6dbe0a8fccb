"""Climbs, and never descends, to give the per-node search many different starts.

It keeps to small groups. Protocols differ in kind from one size to the next, and so do the nets below them.
"""

from collections.abc import Callable
from random import Random

from msgspec.structs import replace

from rbfoundry.core.protocol import Protocol
from rbfoundry.search.front import Front
from rbfoundry.search.roles import codec, rows
from rbfoundry.search.roles.climb import Climb
from rbfoundry.search.roles.courses import Planner
from rbfoundry.search.roles.workshop import Workshop


class Scout:
    def __init__(
        self,
        shop: Workshop,
        front: Front,
        random: Random,
        on_start: Callable[[Protocol, int], None],
        draw_size: Callable[[int | None], int],
    ) -> None:
        self._shop, self._front, self._random, self._on_start = shop, front, random, on_start
        self._planner, self._draw_size = Planner(shop), draw_size
        self._climb: Climb | None = None

    def step(self) -> int:
        """Returns the size of the generation."""
        if self._climb is None or self._climb.exhausted:
            self._climb = self._new_climb(self._climb.attempt + 1 if self._climb else 1)
        if len(arrived := self._climb.step()):
            cheapest = rows.take(arrived, self._climb.course.price(arrived).argsort()[:1])
            self._on_start(codec.decode(cheapest), rows.cost(cheapest)[1])
            self._climb = None
        return self._shop.batch

    def _new_climb(self, attempt: int) -> Climb:
        """A limit on steps can be too hard in a small group, so each climb that fails allows a larger one."""
        n, limit = self._shop.goal.n, self._front.choose_limit(self._random, only_asked=True)
        size = min(self._draw_size(limit) + self._random.randrange(attempt), n)
        course = replace(self._planner.course(size, limit), hasty=limit is not None)
        return Climb(self._shop, course, round(self._shop.settings.scout_ceiling * size * n), attempt)
