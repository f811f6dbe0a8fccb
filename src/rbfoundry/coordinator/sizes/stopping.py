"""The rule that ends the search of a size: it is optimal, or has had its allowance (policy.py). Pure."""

import math
from typing import TYPE_CHECKING

from msgspec.structs import replace

from rbfoundry.api import Question
from rbfoundry.catalog.atlas.preferences import goals, is_beaten
from rbfoundry.catalog.records import Aim, Indexed, aim_of
from rbfoundry.coordinator import policy
from rbfoundry.coordinator.phases import Waiter

if TYPE_CHECKING:
    from rbfoundry.coordinator.sizes.search import Search


def mature(search: "Search", roomy: bool) -> None:
    """Note, for each limit on steps, whether the search has had its allowances."""
    questions = {waiter.question for waiter in search.waiters.typical if waiter.question.seconds != 0}
    asked = {aim_of(goal) for question in questions for goal in goals(question, search.costs)}
    for steps in {*search.record.aims, *asked}:
        best = search.cheapest(steps)
        aim = search.progress.aim(steps, best, best.cost if best else 0)
        corners = (corner for corner in search.bounds if corner[1] <= steps)
        is_optimal = bool(search.entries) and all(is_beaten(corner, search.entries) for corner in corners)
        is_ripe = aim.ripe or is_optimal
        if best and not is_ripe:
            is_over = not _allowance(search, aim, best, steps, roomy).left(aim)
            is_ripe = is_over or (steps in asked and search.family.covers(search, steps))
        aim = replace(
            aim,
            ripe=is_ripe,
            spent=aim.spent or is_optimal or not policy.for_first_protocol(aim, best is not None).left(aim),
            hopeless_below=max(aim.hopeless_below, policy.hopeless_below(aim, best.cost if best else 0)),
        )
        search.progress.save_aim(steps, aim)


def seconds_left(search: "Search", waiter: Waiter, goal: Question, roomy: bool) -> float:
    """For which one goal of a request is still to be searched."""
    is_met, costs = search.meets(goal), search.costs
    is_optimal = all(corner in costs for corner in search.bounds if goal.admits(*corner))
    if goal.seconds == 0 or (is_met and (goal.first or is_optimal)):
        return 0.0
    if goal.seconds is not None:
        allowance = policy.as_asked(goal.seconds, search.meets(waiter.question))
        return allowance.left(search.record.effort - waiter.began)
    aim = search.record.aims.get(steps := aim_of(goal), Aim())
    if aim.is_over(goal.budget or 0, is_met):
        return 0.0
    if not (is_met and (best := search.cheapest(steps))):
        return math.inf
    # A first protocol may only just meet a loose budget, and starved workers stand at it for long.
    deep = replace(aim, seconds=min(aim.seconds, max(search.depths.values(), default=0.0)))
    tight = policy.for_tight_budget(best.cost, goal.most_messages).left(deep)
    return min(_allowance(search, aim, best, steps, roomy).left(aim), tight)


def _allowance(search: "Search", aim: Aim, best: Indexed, steps: int, roomy: bool) -> policy.Allowance:
    return policy.for_better_protocol(aim, (search.gap(steps) or 0) / max(1, best.cost), roomy)
