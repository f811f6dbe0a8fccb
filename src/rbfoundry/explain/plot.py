"""Lays out the plot of messages against steps. The template draws it."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal, NamedTuple

from rbfoundry.api import Found, Question
from rbfoundry.explain.textbook import textbook
from rbfoundry.language.theorems import lower_bound

WIDTH, HEIGHT = 640, 300
LEFT, RIGHT, TOP, BOTTOM = 56, 628, 14, 258
_LABEL_HEIGHT = 14
_MOST_COLUMNS = 12

Series = Literal["found", "over", "textbook"]


class Point(NamedTuple):
    series: Series
    label: str
    x: float
    y: float
    label_y: float


@dataclass(frozen=True)
class Plot:
    """Positions in pixels. `budget_y` is None when the budget is far above everything else."""

    points: list[Point]
    x_ticks: list[tuple[int, float]]
    y_ticks: list[tuple[int, float]]
    budget_y: float | None
    floor: int
    floor_y: float
    max_steps_x: float | None
    width, height, left, right, top, bottom = WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM


def plot(question: Question, found: Sequence[Found], over_budget: Found | None = None) -> Plot:
    models = question.models()
    marks: list[tuple[Series, str, int, int]] = [
        ("found", f"{f.messages}", f.messages, f.steps) for f in found
    ]
    if over_budget:
        marks.append(("over", f"{over_budget.messages}", over_budget.messages, over_budget.steps))
    marks += [("textbook", f"{t.name} {t.messages:,}", t.messages, t.steps) for t in textbook(models)]

    floor = lower_bound(models) or 0
    highest = max(floor, 1, *(messages for _, _, messages, _ in marks))
    shows_budget = question.budget <= 3 * highest
    highest = max(highest, question.budget * shows_budget)
    tick: int = next(m * 10**e for e in range(9) for m in (1, 2, 5) if 6 * m * 10**e > highest * 1.08)
    ceiling = (int(highest * 1.08) // tick + 1) * tick
    columns = max([3, *(steps for *_, steps in marks)]) + 1

    def x(steps: float) -> float:
        return round(LEFT + (RIGHT - LEFT) * (steps - 0.5) / columns, 1) if steps else LEFT

    def y(messages: float) -> float:
        return round(BOTTOM - (BOTTOM - TOP) * messages / ceiling, 1)

    points = []
    # Ours are labelled on the left, and the textbook's on the right.
    label_above: dict[tuple[bool, int], float] = {}
    for series, label, messages, steps in sorted(marks, key=lambda mark: mark[2]):
        side = (series == "textbook", steps)
        label_above[side] = min(y(messages), label_above.get(side, 2 * HEIGHT) - _LABEL_HEIGHT)
        points.append(Point(series, label, x(steps), y(messages), label_above[side]))
    limit = question.max_steps
    return Plot(
        points,
        x_ticks=[(steps, x(steps)) for steps in range(1, columns + 1, -(-columns // _MOST_COLUMNS))],
        y_ticks=[(messages, y(messages)) for messages in range(0, ceiling + 1, tick)],
        budget_y=y(question.budget) if shows_budget else None,
        floor=floor,
        floor_y=y(floor),
        max_steps_x=x(limit + 0.5) if limit is not None and limit < columns else None,
    )
