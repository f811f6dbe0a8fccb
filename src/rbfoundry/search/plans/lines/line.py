"""What the search needs of a line, whichever engine improves it."""

import math
from abc import ABC, abstractmethod
from collections.abc import Generator, Iterator, Sequence
from typing import TypeVar

from rbfoundry.core.protocol import ranks
from rbfoundry.language.tariff import Charges
from rbfoundry.search.nodes.net import Net
from rbfoundry.search.plans.ground import Ground
from rbfoundry.search.plans.shapes.placing import GONE
from rbfoundry.search.plans.shapes.shape import Rules, Shape

Result = TypeVar("Result")
Steps = Generator[None, None, Result]
"""It yields after each step, which is about three milliseconds of work."""

_DOUBT = 1.06  # a plan that the checker refused counts as this many times its price


class Line(ABC):
    def __init__(self, ground: Ground) -> None:
        self._ground = ground
        self.parent = b""  # the digest of the shape that it came from
        self.runs = self.idle = 0  # all of them, and those since it last gained
        self.flaws = math.inf  # the known scenarios that beat it when its last run ended
        self._refused: Charges | None = None

    @property
    def price(self) -> float:
        """Of its best plan that is right and keeps the limits."""
        return self.charges.price if self.charges and self.charges != self._refused else math.inf

    @property
    def energy(self) -> float:
        """Its price, or what it may come to once its flaws are mended."""
        if not self.charges:
            return self._flawed_energy()
        return self.charges.price * (_DOUBT if self.charges == self._refused else 1)

    def run(self, steps: int, warmth: float, bar: float) -> Iterator[None]:
        """Anneals for about so many steps. A `warmth` of 1 forgets the start. The best price is the `bar`."""
        before = self.price, self.energy
        for _ in self._run(steps, warmth, bar):
            yield
            if self.price <= self._ground.enough:
                break
        self.runs, self.idle = self.runs + 1, 0 if (self.price, self.energy) < before else self.idle + 1

    def refuse(self) -> None:
        """The checker has not passed its best plan."""
        self._refused = self.charges

    @property
    @abstractmethod
    def charges(self) -> Charges | None: ...

    @abstractmethod
    def net(self) -> Net | None:
        """Its best plan."""

    @abstractmethod
    def shape(self) -> Shape:
        """Of its best plan, which must have `charges`."""

    @abstractmethod
    def _run(self, steps: int, warmth: float, bar: float) -> Iterator[None]: ...

    def _flawed_energy(self) -> float:
        return math.inf


def shape_of(
    ground: Ground,
    charges: Charges | None,
    heard: Sequence[int],
    core: int,
    voters: Sequence[int],
    rules: Rules,
) -> Shape:
    nodes, slowness = (
        range(ground.layout.n),
        charges.delay / ground.least_delay if charges and charges.delay else 0,
    )
    site = [next(at for at, site in enumerate(ground.sites) if site >> node & 1) for node in nodes]
    fellows = tuple(ground.layout.fellows)
    return Shape(
        tuple(heard[: len(nodes)]), tuple(site), fellows, core, tuple(voters), round(slowness, 2), rules
    )


def moved_slots(slots: int, places: Sequence[int]) -> int:
    return sum((slots >> 4 * node & 15) << 4 * place for node, place in enumerate(places) if place != GONE)


def slots_of(nodes: int) -> int:
    return sum(15 << 4 * node for node in ranks(nodes))
