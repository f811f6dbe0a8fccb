"""How costs compare, and what a question prefers. The ledger, the scheduler and the workers share it."""

from collections.abc import Iterable
from functools import lru_cache
from operator import le
from typing import TypeVar

from msgspec.structs import replace

from rbfoundry.api import Found, Question
from rbfoundry.catalog.records import MOST_STEPS, Costs, Indexed, Order, Origin
from rbfoundry.core.problem import Problem
from rbfoundry.language.theorems import lower_bound

WORTH_A_CHANGE = 5
"""The percent by which a plan must beat an installed one in what the question prefers, to take its place."""

Entry = TypeVar("Entry", Found, Indexed)


def beats(costs: Costs, other: Costs) -> bool:
    """Whether they are at least as good under any limits."""
    return all(map(le, costs, other))


def is_beaten(costs: Costs, entries: Iterable[Indexed]) -> bool:
    return any(beats(entry.costs, costs) for entry in entries)


def pareto(entries: Iterable[Indexed]) -> list[Indexed]:
    """Those that no other beats, in the order given. Of equals, the first stays."""
    front: list[Indexed] = []
    for entry in entries:
        if not is_beaten(entry.costs, front):
            front = [*(other for other in front if not beats(entry.costs, other.costs)), entry]
    return front


def rank_of(question: Question, costs: Costs, lines: int = 0) -> tuple[int, ...]:
    """The least is the best. Of those that do not fit the limits, that is the cheapest."""
    return (0, *question.rank(costs[0], costs[1], lines)) if question.admits(*costs) else (1, *costs[:2])


def winner_of(question: Question, entries: Iterable[Entry]) -> Entry | None:
    """The one that it prefers within its limits. Of equals, that is the first."""
    admitted = [entry for entry in entries if question.admits(*entry.costs)]
    if len(admitted) < 2:
        return admitted[0] if admitted else None
    is_simplest = question.prefer == "simplest"
    return min(admitted, key=lambda one: rank_of(question, one.costs, one.lines if is_simplest else 0))


def chosen(question: Question, entries: list[Indexed], own: tuple[str, Order] | None) -> Indexed | None:
    """The entry that answers for an origin: its winner, or the installed plan if that is nearly as good."""
    winner = winner_of(question, entries)
    installed = own and winner_of(question, (e for e in entries if (e.digest, e.order) == own))
    if winner is None or not installed:
        return winner
    best, its = (question.rank(entry.cost, entry.time, entry.lines)[0] for entry in (winner, installed))
    return installed if 100 * best > (100 - WORTH_A_CHANGE) * its else winner


def is_optimal(question: Question, costs: Costs, alike: list[Origin]) -> bool:
    """Whether no plan could do better. Sites are no part of a problem, so alike origins' bounds differ."""
    is_fast = question.prefer != "fastest" or costs[1] <= max(origin.least_delay for origin in alike)
    return is_fast and costs[0] <= max(origin.lower_bound or 0 for origin in alike)


@lru_cache(maxsize=4096)
def bounds(problem: Problem) -> list[tuple[int, int]]:
    """The best front that the theorems allow, as (messages, steps), cheapest first."""
    corners: list[tuple[int, int]] = []
    for steps in range(MOST_STEPS + 1):
        least = lower_bound(problem.thresholds, None if steps == MOST_STEPS else steps, problem.signed)
        if least is not None and (not corners or least < corners[0][0]):
            corners.insert(0, (least, steps))
    return corners


def goals(question: Question, costs: Iterable[Costs]) -> tuple[Question, ...]:
    """What to search a size for, given the messages and steps that have been reached.

    The fastest is searched for as two requests would be: one that is limited to the fewest steps so far, and
    one that asks for fewer, unless a theorem rules that out within the budget.
    """
    if question.prefer != "fastest" or question.first:
        return (question,)
    fewest = min((steps for messages, steps in costs if question.admits(messages, steps)), default=None)
    if fewest is None:
        return (question,)
    level, faster = (replace(question, max_steps=steps) for steps in (fewest, min(fewest, MOST_STEPS) - 1))
    is_possible = any(faster.admits(*corner) for corner in bounds(question.problem()))
    return (level, faster) if is_possible else (level,)
