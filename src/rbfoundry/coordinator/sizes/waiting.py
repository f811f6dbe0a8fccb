"""Where one request stands in the search of its size, and which proofs and live runs it waits for. Pure."""

import math
from collections.abc import Callable, Mapping
from typing import TYPE_CHECKING

from msgspec.structs import replace

from rbfoundry.catalog.atlas.preferences import goals, rank_of, winner_of
from rbfoundry.catalog.atlas.resizing import needed_by
from rbfoundry.catalog.commands import Proven
from rbfoundry.catalog.records import LiveJob, aim_of
from rbfoundry.catalog.requests.runs import of_protocol
from rbfoundry.coordinator import policy
from rbfoundry.coordinator.phases import Moment, Phase, Waiter
from rbfoundry.coordinator.sizes.candidates import ADAPTED, Candidate, owe
from rbfoundry.coordinator.sizes.stopping import seconds_left
from rbfoundry.core.problem import Problem

if TYPE_CHECKING:
    from rbfoundry.coordinator.sizes.search import Search


def assess(
    search: "Search", waiter: Waiter, moment: Moment, lead_of: Callable[[int], "Search | None"]
) -> None:
    """`lead_of` gives, for a limit on steps, the smaller size that is searched in this one's place."""
    question, now, has_answer = waiter.question, moment.clock, search.answers(waiter.question)
    lefts = [(one, seconds_left(search, waiter, one, moment.roomy)) for one in goals(question, search.costs)]
    lefts.append((question, search.progress.left_for_lost(question, has_answer)))
    waiter.goals, waiter.left = [goal for goal, left in lefts if left > 0], max(left for _, left in lefts)
    if waiter.goals:
        waiter.phase, waiter.searched, waiter.finds_until = Phase.SEARCHING, True, None
        for candidate in search.candidates:
            candidate.found_at = min(candidate.found_at, now)
    elif waiter.finds_until is None:
        waiter.finds_until = now
    hopeful = search.candidates.ranked(question)
    waiter.awaited = [candidate for candidate in hopeful if _is_awaited(waiter, candidate, has_answer)]
    owe(_due(waiter, hopeful, has_answer, moment))
    if waiter.finds_until is not None:
        waits = waiter.awaited or needed_by(question, search.resizing.untried, search.entries)
        waiter.phase = Phase.PROVING if waits else Phase.READY
    may_follow = question.seconds is None and not (moment.roomy or search.progress.lost)
    follows = may_follow and waiter.goals and waiter.left < math.inf
    lead = lead_of(aim_of(waiter.goals[0])) if follows else None
    waiter.lead, waiter.runs = lead.id if lead else None, []
    _confirm(search, waiter, moment)


def runs_of(winner: Proven, problem: Problem, attempts: Mapping[str, int]) -> list[LiveJob]:
    """The live runs that it still lacks."""
    jobs = of_protocol(winner.entry.digest, winner.keys, problem.thresholds)
    return [replace(job, attempt=attempt) for job in jobs if (attempt := attempts.get(job.key, 1))]


def _is_awaited(waiter: Waiter, candidate: Candidate, has_answer: bool) -> bool:
    """A request without an answer waits for anything that fits, and for the nearest misses.

    One that has an answer leaves out those that may be slow and that its search did not find.
    """
    question, until = waiter.question, math.inf if waiter.finds_until is None else waiter.finds_until
    if question.seconds == 0 or (question.first and has_answer):
        until = ADAPTED
    is_due = candidate.found_at <= until and not candidate.large
    fits = question.admits(*candidate.entry.costs)
    if has_answer:
        return is_due and fits and (candidate.checked or waiter.searched)
    if question.seconds == 0:
        return is_due
    return fits or (is_due and candidate.checked)


def _due(waiter: Waiter, hopeful: list[Candidate], has_answer: bool, moment: Moment) -> list[Candidate]:
    """The rule for proofs. Most finds are soon beaten, so they wait for a save or for the search's end.

    One that could end the search does not wait.
    """
    question, until = waiter.question, waiter.finds_until
    if until is not None:
        is_whole = waiter.searched and not question.first
        return [*waiter.awaited, *(one for one in hopeful if is_whole and one.found_at <= until)]
    is_unmet = waiter.left == math.inf and not (question.prefer == "fastest" and has_answer)
    is_urgent = question.first or is_unmet or _is_pressing(waiter, moment)
    return [one for one in waiter.awaited if is_urgent and question.admits(*one.entry.costs)]


def _is_pressing(waiter: Waiter, moment: Moment) -> bool:
    """With workers to spare, the winner is proved and run just before the search ends."""
    return waiter.left <= moment.roomy * policy.HEAD_START


def _confirm(search: "Search", waiter: Waiter, moment: Moment) -> None:
    """The winner is run live as soon as nothing is on its way that could beat it."""
    question = waiter.question
    texts = (*search.front, *search.brief) if question.prefer == "simplest" else search.front
    entry = winner_of(question, (proven.entry for proven in texts))
    if entry is None or not question.awaits_live_run or not _is_pressing(waiter, moment):
        return
    runs = runs_of(next(one for one in texts if one.entry is entry), search.problem, moment.attempts)
    if runs and waiter.phase is Phase.READY:
        waiter.phase = Phase.CONFIRMING
    coming = search.costs if waiter.goals else [candidate.entry.costs for candidate in waiter.awaited]
    resized = (resize.costs for resize in needed_by(question, search.resizing.untried, search.entries))
    if all(rank_of(question, rival) >= rank_of(question, entry.costs) for rival in (*coming, *resized)):
        waiter.runs = runs
