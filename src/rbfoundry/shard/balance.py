"""Which ranges to move so that all shards finish together. A bad choice here costs time and nothing else.

It may fill a shard, but that is believed only if it happens again without moves.

A range that moves in this way has no checkpoint at its new shard. It starts again, and every shard must
expand its whole border for it. So this is only for thin borders, and mostly for ranges that are not begun.
"""

import statistics
from collections.abc import Sequence
from dataclasses import dataclass

from rbfoundry.shard.messages import Report
from rbfoundry.shard.plan import Plan

MAX_MOVES_PER_RANGE = 4
STATES_PER_BORDER_STATE = 16
SHORT_QUEUE = 3
MARGIN = 1.15
LEAD = 1.125
LOPSIDED_STATES = 4_000_000


@dataclass(slots=True)
class _Load:
    """`queue` has each range with the states that it is thought to end with, and to have left."""

    incarnation: int
    speed: float
    queue: list[tuple[int, float, float]]
    roomy: bool
    seconds: float = 0.0

    def __post_init__(self) -> None:
        self.seconds = sum(left for _, _, left in self.queue) / self.speed


def borders_are_thin(reports: Sequence[Report]) -> bool:
    """Whether a range can start again at little more than the cost of its own states."""
    return sum(report.stored - STATES_PER_BORDER_STATE * report.border for report in reports) > 0


def choose_moves(plan: Plan, reports: Sequence[Report]) -> dict[int, int]:
    """The new owner's incarnation for each range that should move. `reports` were made under this plan."""
    stored = sum(report.stored for report in reports)
    queued = [size for report in reports for _, size in report.queue]
    finished = sum(report.ranges for report in reports) - len(queued)
    speeds = [report.speed for report in reports if report.speed]
    if not borders_are_thin(reports) or not speeds or 4 * finished < len(plan.owners):
        return {}
    typical, usual_speed = (stored - sum(queued)) / finished, statistics.median(speeds)

    def forecast(index: int, so_far: int) -> tuple[int, float, float]:
        size = max(typical, 1.25 * so_far)
        return index, size, size - so_far

    loads = [
        _Load(r.incarnation, r.speed or usual_speed, [forecast(*partition) for partition in r.queue], r.roomy)
        for r in reports
    ]
    givers = [load for load in loads if load.queue]
    takers = [load for load in loads if load.roomy and len(load.queue) <= SHORT_QUEUE]
    moves = {}
    while givers and takers:
        giver = max(givers, key=lambda load: load.seconds)
        index, size, left = giver.queue[-1]
        taker = min(takers, key=lambda load: load.seconds + size / load.speed)
        finish = taker.seconds + size / taker.speed
        worthwhile = MARGIN * finish < giver.seconds and plan.tenures[index] < MAX_MOVES_PER_RANGE
        if worthwhile:
            moves[index] = taker.incarnation
            giver.queue.pop()
            giver.seconds -= left / giver.speed
            taker.seconds = finish
        if not (worthwhile and giver.queue):
            givers.remove(giver)
    return moves


def in_step(reports: Sequence[Report | None]) -> int | None:
    """How many states a shard may have expanded, so that none gets far ahead of the slowest that has work."""
    expanded = [
        report.stored - report.frontier if report else 0 for report in reports if not (report and report.idle)
    ]
    return int(LEAD * min(expanded)) + 1 if expanded else None


def is_lopsided(plan: Plan, reports: Sequence[Report]) -> bool:
    """Whether the key has put so much in one range that the check would do better to start again without."""
    largest = max((size for report in reports for _, size in report.queue), default=0)
    return (
        bool(plan.key)
        and largest >= LOPSIDED_STATES
        and 2 * sum(report.idle for report in reports) >= len(plan.members)
        and largest * len(reports) > 1.5 * sum(report.stored for report in reports)
    )
