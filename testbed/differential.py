"""Compares the checker with the re-checker and the literal search, on near-miss protocols.

A case on which either side reaches a limit is counted as undecided, never as agreeing.
"""

import time
from collections import Counter
from collections.abc import Iterable, Iterator
from functools import partial
from itertools import chain, count, islice
from multiprocessing import Pool
from typing import NamedTuple

from rbfoundry.check import check
from rbfoundry.check.orders import ORDERS, SWEEPS
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Outcome, Reason
from rbfoundry.language.canonical import canonical
from rbfoundry.language.cost import cost
from rbfoundry.language.parse import parse
from rbfoundry.language.theorems import lower_bound
from rbfoundry.recheck import Recheck
from testbed.near_misses import Start, neighbours, second_opinion, walk

WALK_LENGTH = 40
STARTS = (
    Start.ROLES,
    Start.TINY,
    Start.RECORD,
    *(Start.SCATTERED, *[Start.ROLES] * 4) * 4,
    Start.RECORD,
    Start.RECORD,
)
"""Of the walks, in turn."""
STAGES = [stage for stage in Reduction if stage not in (Reduction.NONE, Reduction.FULL)]
NAMED_SWEEPS = dict(zip(("sweep", "sweep with relays"), SWEEPS, strict=True))
LIMITS = (Reason.STATE_LIMIT, Reason.MEMORY_LIMIT, Reason.TIME_LIMIT, Reason.TOO_LARGE)
LARGEST_LITERAL_GROUP = 5
SECONDS_FOR_A_FORCED_SWEEP = 0.2  # It can take a minute on a case for which the checker would not choose it.
LARGEST_STAGED_GROUP = 8
LARGEST_SWEPT_GROUP = 10
LARGEST_PARENT_GROUP, LONGEST_PARENT = 9, 30  # in nodes and lines; these are quick to re-check
NEIGHBOURS = 12
UNANSWERED = Recheck("inconclusive", None, None, None, "not asked yet", "")


class Case(NamedTuple):
    key: str
    source: str
    n: int
    fault: str
    answer: Recheck


class Limits(NamedTuple):
    """The most states for the checker as shipped, for an earlier stage of it, and for the literal search."""

    full: int = 300_000
    stage: int = 5_000
    literal: int = 5_000
    exhaustive: int = 3_000_000


def _walk(seed: int, number: int) -> list[Case]:
    return [
        Case(canonical(parse(text, model)).key(model), text, model.n, model.fault, answer)
        for text, model, answer in walk(f"{seed}/{number}", WALK_LENGTH, STARTS[number % len(STARTS)])
    ]


def distinct(walks: Iterable[list[Case]]) -> Iterator[Case]:
    """One case for each key. The key covers the group's size and fault model."""
    seen = set()
    for cases in walks:
        for case in cases:
            if case.key not in seen:
                seen.add(case.key)
                yield case


def make_cases(seed: int, total: int, jobs: int = 1) -> list[Case]:
    """The same cases for the same seed, however many jobs make them."""
    if jobs == 1:
        return list(islice(distinct(_walk(seed, number) for number in count()), total))
    with Pool(jobs) as pool:
        return list(islice(distinct(pool.imap(partial(_walk, seed), range(total))), total))


def _neighbours(parent: Case) -> list[Case]:
    mutants = neighbours(parent.key, parent.source, Model.parse(parent.n, parent.fault), NEIGHBOURS)
    return [
        Case(canonical(parse(text, model)).key(model), text, model.n, model.fault, UNANSWERED)
        for text, model in mutants
    ]


def with_neighbours(cases: list[Case], total: int, jobs: int) -> list[Case]:
    """Adds unanswered mutants of the small passes. Unlike in a walk, no repeat is ever re-checked."""
    parents = [
        case
        for case in cases
        if case.answer.outcome == "verified"
        and case.n <= LARGEST_PARENT_GROUP
        and case.source.count("\n") <= LONGEST_PARENT
    ]
    with Pool(jobs) as pool:
        return list(islice(distinct(chain([cases], pool.imap(_neighbours, parents, 20))), total))


def _literal_limit(case: Case, limits: Limits) -> int:
    """The literal search finds violations early, but a pass at n=4 takes it a million states at the least."""
    if case.n < 4:
        return 40 * limits.literal
    smallest = case.n == 4 and "byzantine" not in case.fault and (case.answer.messages or 0) <= 9
    return limits.exhaustive if smallest and case.key.endswith("0") else limits.literal


def compare(case: Case, limits: Limits) -> tuple[Counter[str], list[str]]:
    """What was compared on one case, and each disagreement."""
    model = Model.parse(case.n, case.fault)
    protocol = parse(case.source, model)
    answer = case.answer
    tally = Counter([f"re-checker {answer.outcome}", f"n {case.n:2}", f"fault {case.fault}"])
    tally.update(f"uses {word}" for word in ("relay", "and", "next") if f" {word} " in case.source)
    if len(protocol.roles) == case.n > 6:
        tally[f"one role a node, {answer.outcome}"] += 1
    if answer.outcome == "inconclusive":
        return tally, [] if "time limit" in answer.reason else [answer.reason]

    # The checker picks another order than the plain one only for large spaces, so each case also forces one.
    number = int(case.key, 16)
    searches = [("checker", Reduction.FULL, None, limits.full)]
    searches.append(("another order", Reduction.FULL, ORDERS[1 + number % (len(ORDERS) - 1)], limits.stage))
    if case.n <= LARGEST_SWEPT_GROUP:
        searches += [(name, Reduction.FULL, sweep, limits.stage) for name, sweep in NAMED_SWEEPS.items()]
    if case.n <= LARGEST_STAGED_GROUP:
        searches.append(("earlier stage", STAGES[number % len(STAGES)], None, limits.stage))
    if case.n <= LARGEST_LITERAL_GROUP:
        searches.append(("literal search", Reduction.NONE, None, _literal_limit(case, limits)))
    expected = answer.outcome, answer.messages, answer.steps
    costs = cost(protocol, model)
    problems = []
    if answer.outcome == "verified":
        least = lower_bound([model], answer.steps)
        if least is None or answer.messages < least:
            problems.append(f"verified at {expected}, but the theorems' lower bound is {least}")
    group = " (n under 4)" if case.n < 4 else ""
    for name, stage, order, most_states in searches:
        started = time.process_time()
        seconds = SECONDS_FOR_A_FORCED_SWEEP if order in SWEEPS else None
        verdict = check(
            protocol,
            model,
            reduce=stage,
            max_states=most_states,
            seconds=seconds,
            order=order,
            key=case.key,
            cost=costs,
        )
        tally[f"{name} CPU microseconds"] += round((time.process_time() - started) * 1e6)
        undecided = verdict.reason in LIMITS
        got = answer.outcome if undecided else verdict.outcome.value, verdict.messages, verdict.steps
        if got != expected:
            problems.append(
                f"--reduce {stage}, {order=}, gives {got} ({verdict.reason}), the re-checker {expected}"
            )
        elif verdict.outcome is not Outcome.INCONCLUSIVE and (flaw := verdict.flaw(protocol)):
            problems.append(f"--reduce {stage.value}: {flaw}")
        else:
            tally[
                f"{name} undecided{group}" if undecided else f"{name} agrees on {answer.outcome}{group}"
            ] += 1
    return tally, problems


def shrink(case: Case, limits: Limits) -> tuple[Case, list[str]]:
    """Drop rules for as long as a disagreement remains."""
    lines = case.source.splitlines(keepends=True)
    for index, line in enumerate(lines):
        if line.startswith(("at ", "on ")) and sum(":" in other for other in lines) > 1:
            source = "".join(lines[:index] + lines[index + 1 :])
            smaller = answer_again(case._replace(source=source))
            if compare(smaller, limits)[1]:
                return shrink(smaller, limits)
    return case, compare(case, limits)[1]


def shortfalls(tally: Counter[str], wanted: int) -> list[str]:
    verified = tally["checker agrees on verified"]
    decided = verified + tally["checker agrees on failed"]
    needed = [f"n {n:2}" for n in range(4, 17)] + ["uses relay", "uses and", "uses next"]
    needed += ["fault crash:1", "fault crash:1,uniform", "fault byzantine:1", "fault byzantine:1,crash:1"]
    needed += ["fault byzantine:1,crash:1,uniform", "literal search agrees on verified (n under 4)"]
    needed += ["one role a node, verified", "one role a node, failed"]
    missing = [f"no case has: {name}" for name in needed if not tally[name]]
    if decided < wanted:
        missing.append(f"only {decided} of the {wanted} wanted cases were decided by both")
    if 4 * verified < decided:
        missing.append("under a quarter are verified")
    return missing


def answer_again(case: Case) -> Case:
    return case._replace(answer=second_opinion(case.source, Model.parse(case.n, case.fault)))
