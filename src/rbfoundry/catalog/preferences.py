"""What a question's preference means for its winner and its search. The ledger and the scheduler share it."""

from collections.abc import Iterable
from typing import TypeVar

from msgspec.structs import replace

from rbfoundry.api import Found, Question
from rbfoundry.catalog.records import MOST_STEPS, Indexed
from rbfoundry.catalog.resizing import bounds

Entry = TypeVar("Entry", Found, Indexed)


def winner_of(question: Question, entries: Iterable[Entry]) -> Entry | None:
    """Of equals, the first."""
    admitted = (one for one in entries if question.admits(one.messages, one.steps))
    return min(admitted, key=lambda one: question.rank(one.messages, one.steps, one.lines), default=None)


def rank_of(question: Question, fits: bool, cost: int, time: int, lines: int) -> tuple[int, ...]:
    """The least is the best. Of those that do not fit the limits, that is the cheapest."""
    return (0, *question.rank(cost, time, lines)) if fits else (1, cost, time)


def goals(question: Question, costs: Iterable[tuple[int, int]]) -> tuple[Question, ...]:
    """What to search for, given the messages and steps that have been reached.

    The fastest is searched for as two requests would be: one that is limited to the fewest steps so far, and
    one that asks for fewer, unless a theorem rules that out within the budget.
    """
    if question.prefer != "fastest" or question.first:
        return (question,)
    fewest = min((steps for messages, steps in costs if question.admits(messages, steps)), default=None)
    if fewest is None:
        return (question,)
    level, faster = (replace(question, max_steps=steps) for steps in (fewest, min(fewest, MOST_STEPS) - 1))
    is_possible = any(faster.admits(*corner) for corner in bounds(question.models()))
    return (level, faster) if is_possible else (level,)
