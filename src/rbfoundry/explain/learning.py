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
    "Searches on networks start from the shapes of proven plans. Now and then a worker races two searches of "
    "a new problem to the same price, and only one has the shapes that this cluster has learned. The "
    "speed-up is how many times less CPU time that one needs."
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


def speed_up_in_words(point: ShapesPoint) -> str:
    if point.times is None:
        return "too few races to tell"
    return f"{point.times:.2f} ({point.low:.2f} to {point.high:.2f})"


def state_in_words(family: PolicyFamily) -> str:
    if not family.on:
        return "off"
    return "on again" if family.switches else "on"


class Mark(NamedTuple):
    """A point of the curve and the ends of its interval, in pixels."""

    title: str
    x: float
    y: float
    low: float
    high: float


class CurvePlot:
    """The points are evenly spaced, since each stands for as many trials. The scale is logarithmic."""

    width, height, left, right, top, bottom = 640, 300, 56, 628, 14, 258

    def __init__(self, curve: Sequence[tuple[int, Advantage | ShapesPoint, str]]) -> None:
        """Each point has its label on the horizontal axis, its ratio and its title."""
        step = (self.right - self.left) / max(len(curve), 1)
        places = [(*point, round(self.left + step * (at + 0.5), 1)) for at, point in enumerate(curve)]
        self.x_ticks = [(label, x) for label, _, _, x in places[:: 1 + len(curve) // 10]]
        self.y_ticks = [(f"{times:g}", self.y(times)) for times in _TICKS]
        self.marks = [
            Mark(title, x, self.y(one.times), self.y(one.low), self.y(one.high))
            for _, one, title, x in places
            if one.times is not None
        ]

    def y(self, times: float | None) -> float:
        lowest, highest = _TICKS[0], _TICKS[-1]
        share = math.log(min(max(times or 0, lowest), highest) / lowest, highest / lowest)
        return round(self.bottom - (self.bottom - self.top) * share, 1)


def advantage_plot(curve: Sequence[CurvePoint]) -> CurvePlot:
    def title(one: Advantage) -> str:
        return f"{advantage_in_words(one)} in {counted(one.wins, 'win')}"

    return CurvePlot([(point.rounds, point.advantage, title(point.advantage)) for point in curve])


def speed_up_plot(curve: Sequence[ShapesPoint]) -> CurvePlot:
    return CurvePlot(
        [(one.plans, one, f"{speed_up_in_words(one)} in {counted(one.races, 'race')}") for one in curve]
    )
