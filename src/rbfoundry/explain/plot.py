"""Lays out the plots of messages against steps or group size, and of price against delay."""

from collections.abc import Sequence
from typing import Literal, NamedTuple

from rbfoundry.api import Cell, Found, Gain, Plan, PlanFront, PlanPoint, Question
from rbfoundry.explain.textbook import textbook
from rbfoundry.language.tariff import Limits

_LINE, _LETTER = 15, 8.4  # the height of a label, and at most the width of one letter
_MARK = 8  # half the width of a point
_MOST_COLUMNS = 12

Series = Literal["found", "over", "textbook", "budget"]


class Point(NamedTuple):
    series: Series
    label: str
    x: float
    y: float


class Label(NamedTuple):
    """It starts at `x` and stands on `y`."""

    series: Series
    text: str
    x: float
    y: float


class _Box(NamedTuple):
    left: float
    top: float
    right: float
    bottom: float

    def overlaps(self, other: "_Box") -> bool:
        across = self.left < other.right and other.left < self.right
        return across and self.top < other.bottom and other.top < self.bottom


class Plot:
    """Positions in pixels, with a column for each of `columns`, and messages from 0 to above `highest`."""

    width, height, left, right, top, bottom = 640, 300, 56, 628, 14, 258

    def __init__(self, columns: range, highest: int) -> None:
        room = max(highest, 1) * 1.08
        tick = _tick(room)
        self._columns, self._ceiling = columns, (int(room) // tick + 1) * tick
        self.x_ticks = [(column, self.x(column)) for column in columns[:: -(-len(columns) // _MOST_COLUMNS)]]
        self.y_ticks = [(messages, self.y(messages)) for messages in range(0, self._ceiling + 1, tick)]
        self.points: list[Point] = []
        self.labels: list[Label] = []
        self.floor: list[tuple[float, float]] = []
        self.budget_y: float | None = None
        self.max_steps_x: float | None = None
        self._taken: list[_Box] = []

    def x(self, column: float) -> float:
        share = max(0, column - self._columns.start + 0.5) / len(self._columns)
        return round(self.left + (self.right - self.left) * share, 1)

    def y(self, messages: float) -> float:
        return round(self.bottom - (self.bottom - self.top) * messages / self._ceiling, 1)

    def mark(self, marks: Sequence[tuple[Series, str, int, int]]) -> None:
        """Each is a series, a label, a column and messages."""
        self.points = [
            Point(series, text, self.x(at), self.y(messages)) for series, text, at, messages in marks
        ]
        self._taken += [_Box(x - _MARK, y - _MARK, x + _MARK, y + _MARK) for _, _, x, y in self.points]
        if self.budget_y is not None:
            self._taken.append(_Box(self.left, self.budget_y - 1, self.right, self.budget_y + 1))
        # A name beside the wrong point would mislead, so names get the first choice of place.
        for point in sorted(self.points, key=lambda point: point.series != "textbook"):
            self.label(point)

    def label(self, point: Point) -> None:
        """Beside the point, where it covers nothing. If there is no room, the point's tooltip must do."""
        series, text, x, y = point
        width, gap = len(text) * _LETTER, _MARK + 2
        beside = [x + gap, x - gap - width]
        places = [(left, y) for left in beside]
        for rise in (_LINE + 1, -_LINE - 1, 2 * _LINE, -2 * _LINE):
            places += [(left, y - rise) for left in (x - width / 2, *beside)]
        if series == "budget":  # anywhere along its line
            places = [
                (left, y + side) for side in (-gap, gap) for left in range(int(x - width), self.left, -20)
            ]
        elif series != "textbook":
            places.insert(0, places.pop(2))
        for left, middle in places:
            box = _Box(left - 2, middle - _LINE / 2, left + width + 2, middle + _LINE / 2)
            inside = (
                self.left <= box.left
                and box.right <= self.width
                and box.top >= 0
                and box.bottom <= self.bottom
            )
            if inside and not any(map(box.overlaps, self._taken)):
                self._taken.append(box)
                self.labels.append(Label(series, text, round(left, 1), middle + 4))
                return


def plot(question: Question, found: Sequence[Found], over_budget: Found | None = None) -> Plot:
    models, budget, limit = question.models(), question.most_messages, question.max_steps
    marks: list[tuple[Series, str, int, int]] = [
        ("found", f"{f.messages}", f.steps, f.messages) for f in found
    ]
    if over_budget:
        marks.append(("over", f"{over_budget.messages}", over_budget.steps, over_budget.messages))
    marks += [("textbook", f"{t.name} {t.messages:,}", t.steps, t.messages) for t in textbook(models)]
    columns = range(1, max([3, *(steps for _, _, steps, _ in marks)]) + 2)
    bounds = {steps: least for steps in columns if (least := question.lower_bound(steps)) is not None}
    highest = max([1, *bounds.values(), *(messages for *_, messages in marks)])
    shows_budget = budget <= 3 * highest

    drawn = Plot(columns, max(highest, budget * shows_budget))
    drawn.floor = [
        (drawn.x(steps + side), drawn.y(bounds[steps])) for steps in bounds for side in (-0.5, 0.5)
    ]
    drawn.budget_y = drawn.y(budget) if shows_budget else None
    drawn.max_steps_x = drawn.x(limit + 0.5) if limit is not None and limit < columns[-1] else None
    drawn.mark(marks)
    text = f"budget {budget:,}" + " (off the scale)" * (not shows_budget)
    drawn.label(Point("budget", text, drawn.right, drawn.budget_y or drawn.top + _LINE))
    return drawn


def atlas_plot(cells: Sequence[Cell]) -> Plot:
    """The cheapest protocol and the bound at each size. `cells` share their models, smallest first."""
    cheapest = {cell.n: cell.front[0].messages for cell in cells if cell.front}
    bounds = {cell.n: cell.lower_bound for cell in cells if cell.lower_bound is not None}
    drawn = Plot(range(cells[0].n, cells[-1].n + 1), max([1, *cheapest.values(), *bounds.values()]))
    sides = (-0.5, 0.5) if len(bounds) == 1 else (0,)
    drawn.floor = [(drawn.x(n + side), drawn.y(least)) for n, least in bounds.items() for side in sides]
    drawn.mark([("found", f"{messages}", n, messages) for n, messages in cheapest.items()])
    return drawn


def price_plot(
    fronts: Sequence[PlanFront], chosen: Sequence[Plan] | str | None, limits: Limits | None
) -> Plot:
    """Price against delay. `chosen` are an answer's plans or a key, which stand out from the rest."""
    marks: dict[tuple[int, int], tuple[Series, str, int, int]] = {}
    for front in fronts:
        name = front.origins[0] + f" +{len(front.origins) - 1}" * (len(front.origins) > 1)
        own: Sequence[Plan | PlanPoint]
        if chosen is None or isinstance(chosen, str):
            own = [point for point in front.plans if chosen in (None, point.key)]
        else:
            own = [plan for plan in chosen if plan.origin in front.origins]
        marks = {(one.delay, one.price): ("over", name, one.delay, one.price) for one in front.plans} | marks
        marks |= {(one.delay, one.price): ("found", name, one.delay, one.price) for one in own}
    slowest, dearest = (max(costs) for costs in zip((1, 1), *marks, strict=True))
    budget, max_delay, _ = limits or Limits()
    budget = budget if budget and budget <= 3 * dearest else 0
    max_delay = max_delay if max_delay and max_delay <= 3 * slowest else 0
    drawn = _from_zero(max(slowest, max_delay) * 1.08, max(dearest, budget))
    drawn.budget_y = drawn.y(budget) if budget else None
    drawn.max_steps_x = drawn.x(max_delay) if max_delay else None
    drawn.mark(sorted(marks.values()))
    return drawn


def history_plot(gains: Sequence[Gain], seconds: float, budget: int | None) -> Plot:
    """The best cost against the seconds searched. `floor` is the line through them."""
    seconds, highest = max(seconds, gains[-1].seconds), int(max(gain.cost for gain in gains))
    budget = budget if budget and budget <= 3 * highest else 0
    drawn = _from_zero(seconds, max(highest, budget))
    drawn.budget_y = drawn.y(budget) if budget else None
    for gain, until in zip(gains, [*(later.seconds for later in gains[1:]), seconds], strict=True):
        drawn.floor += [(drawn.x(second), drawn.y(gain.cost)) for second in (gain.seconds, until)]
    return drawn


def scatter(marks: Sequence[tuple[Series, str, int, int]]) -> Plot:
    drawn = _from_zero(max(mark[2] for mark in marks) * 1.08, max(mark[3] for mark in marks))
    drawn.mark(marks)
    return drawn


def _from_zero(room: float, highest: int) -> Plot:
    tick = _tick(room)
    columns = range((int(room) // tick + 1) * tick + tick // 4 + 1)
    drawn = Plot(columns, highest)
    drawn.x_ticks = [(column, drawn.x(column)) for column in columns[::tick]]
    return drawn


def _tick(room: float) -> int:
    tick: int = next(m * 10**e for e in range(18) for m in (1, 2, 5) if 6 * m * 10**e > room)
    return tick
