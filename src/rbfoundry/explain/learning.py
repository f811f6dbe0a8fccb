"""What the search has learned, in words for `status` and the console, and the layout of its curve."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from rbfoundry.api import Advantage, CurvePoint, Learning, PolicyFamily, ShapesPoint
from rbfoundry.explain.words import counted

ADVANTAGE = (
    "Of the searches that join another on a problem, one in eight runs untrained, for comparison. A search "
    "wins when a find of its own is proved. The advantage is how many times as often a trained search wins."
)
SHAPES = (
    "Searches on networks start from the shapes of proven plans. The curve gives the steps, "
    "of about 3 ms each, that a search took to come within 5% of the plan that was proved. They also "
    "depend on how hard the requests were."
)
_STARTS = {"shipped": "the shipped table", "tuned": "the tuned constants", "file": "a file"}
_TICKS = (0.25, 0.5, 1, 2, 4, 8)


def policy_in_words(learning: Learning) -> str:
    if learning.start == "none":
        return "off (--policy none): searches run on the tuned constants, and nothing is learned"
    return f"trained for {counted(learning.rounds, 'round')} here, starting from {_STARTS[learning.start]}"


def advantage_in_words(advantage: Advantage) -> str:
    if advantage.times is None:
        return "too few wins to tell"
    return f"{advantage.times:.2f} ({advantage.low:.2f} to {advantage.high:.2f})"


def state_in_words(family: PolicyFamily) -> str:
    if not family.on:
        return "off"
    return "on again" if family.switches else "on"


class Mark(NamedTuple):
    """A point of the curve and the ends of its interval, in pixels."""

    point: CurvePoint
    x: float
    y: float
    low: float
    high: float


class CurvePlot:
    """The points are evenly spaced, since each stands for as many wins. The scale is logarithmic."""

    width, height, left, right, top, bottom = 640, 300, 56, 628, 14, 258

    def __init__(self, curve: Sequence[CurvePoint]) -> None:
        step = (self.right - self.left) / max(len(curve), 1)
        places = [(point, round(self.left + step * (at + 0.5), 1)) for at, point in enumerate(curve)]
        self.x_ticks = [(point.rounds, x) for point, x in places[:: 1 + len(curve) // 10]]
        self.y_ticks = [(f"{times:g}", self.y(times)) for times in _TICKS]
        self.marks = [
            Mark(point, x, self.y(one.times), self.y(one.low), self.y(one.high))
            for point, x in places
            if (one := point.advantage).times is not None
        ]

    def y(self, times: float | None) -> float:
        lowest, highest = _TICKS[0], _TICKS[-1]
        share = math.log(min(max(times or 0, lowest), highest) / lowest, highest / lowest)
        return round(self.bottom - (self.bottom - self.top) * share, 1)


class ShapesPlot:
    """The steps to a plan, from zero, against the plans that have been learned from."""

    width, height, left, right, top, bottom = 760, 260, 56, 736, 14, 218

    def __init__(self, curve: Sequence[ShapesPoint]) -> None:
        self._most = 20 * math.ceil(max([1, *(point.steps for point in curve)]) / 20)
        self.y_ticks = [(steps, self._y(steps)) for steps in range(0, self._most + 1, self._most // 4)]
        self.marks = [
            (
                point,
                round(self.left + (self.right - self.left) * point.plans / curve[-1].plans, 1),
                self._y(point.steps),
            )
            for point in curve
        ]

    def _y(self, steps: int) -> float:
        return round(self.bottom - (self.bottom - self.top) * steps / self._most, 1)
