"""Turns the library's shapes into lines, the most promising first, and records what the ranker can learn."""

import math
from collections.abc import Sequence
from functools import cached_property
from typing import NamedTuple

from rbfoundry.search.nodes.net import Net
from rbfoundry.search.plans.ground import Ground
from rbfoundry.search.plans.lines.committee import CommitteeLine
from rbfoundry.search.plans.lines.line import Line, Steps
from rbfoundry.search.plans.lines.nets import placed_net
from rbfoundry.search.plans.lines.wiring import WiringLine
from rbfoundry.search.plans.shapes.faults import shelf_name
from rbfoundry.search.plans.shapes.library import Library
from rbfoundry.search.plans.shapes.placing import Kin, Placed, Placer
from rbfoundry.search.plans.shapes.shape import CommitteeRules, Lesson, NetRules, Note, Shape, WiringRules

_LESSONS = 8  # in one note
_FAILURE, _WORST_FAILURE = (
    1.1,
    1.5,
)  # a failed repair counts as so many times the best price: at least, at most


class _Repair(NamedTuple):
    placed: Placed
    energy: float
    is_right: bool


class Repairs:
    def __init__(self, ground: Ground, library: Library, kin: Sequence[Kin] = ()) -> None:
        self._ground, self._waiting = ground, Placer(ground, library, kin).ranked()
        self._made: list[_Repair] = []

    @property
    def count(self) -> int:
        return len(self._made)

    @property
    def failures(self) -> int:
        """The repairs that ended with flaws."""
        return sum(not one.is_right for one in self._made)

    @property
    def failing(self) -> float:
        """Their share. It is 1 until there has been one."""
        return self.failures / self.count if self._made else 1

    @property
    def forecast(self) -> float | None:
        """Of the first shape, once that has been repaired."""
        return self._made[0].placed.forecast if self._made else None

    @cached_property
    def _next(self) -> Placed | None:
        return next(self._waiting, None)

    def promise(self, price: float) -> float:
        """From 0 to 1, by how the next shape's forecast compares with the first's and with the best price."""
        if not self._next:
            return 0
        price = max(price, self.forecast or 0)
        return math.exp(-max(self._next.forecast / price - 1, 0) / self._ground.tactics.shape_tolerance)

    def take_net(self) -> tuple[Net, Placed] | None:
        """The next shape, if it is a net. That is a whole plan, and needs no repair."""
        if not (placed := self._next) or not isinstance(rules := placed.shape.rules, NetRules):
            return None
        del self._next
        return placed_net(rules, placed.places), placed

    def next_line(self) -> Steps[Line | None]:
        """None if the next shape cannot be a start here."""
        if not (placed := self._next):
            return None
        ground, shape, places = self._ground, placed.shape, placed.places
        line: Line | None = None
        if isinstance(shape.rules, WiringRules):
            line = yield from WiringLine.placed(ground, shape, shape.rules, places)
        elif isinstance(shape.rules, CommitteeRules):
            line = yield from CommitteeLine.placed(ground, shape, shape.rules, places)
        if line:
            line.parent = placed.entry.digest
        return line

    def ended(self, line: Line | None) -> None:
        """That line has had its first run."""
        if self._next:
            energy, is_right = (line.energy, bool(line.charges)) if line else (math.inf, False)
            self._made.append(_Repair(self._next, energy, is_right))
            del self._next

    def note(self, shape: Shape | None, parent: bytes, price: float) -> bytes:
        """For a plan of this price. It has no shape of its own if its parent's fitted, and was as cheap."""
        lessons = []
        for placed, energy, is_right in self._made[:_LESSONS]:
            end = energy if is_right else min(_FAILURE * max(energy, price), _WORST_FAILURE * price)
            outcome = round((end - placed.price) / self._ground.unit, 2)
            lessons.append(Lesson(placed.shape.engine, placed.features, outcome))
        if any(
            one.entry.digest == parent and one.fits and price >= round(one.price) for one, _, _ in self._made
        ):
            shape = None
        return Note(shelf_name(self._ground.problem), shape, parent, tuple(lessons)).to_bytes()
