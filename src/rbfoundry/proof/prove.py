"""A verdict fit to hand to an engineer: the checker's, once the re-checker agrees on the very same text."""

import json
import logging
import os
import secrets
from collections.abc import Callable
from dataclasses import asdict, replace
from pathlib import Path
from typing import Any, NamedTuple

from rbfoundry.check import check
from rbfoundry.check.conclude import conclude, out_of_time
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.deadline import Deadline, TimeUpError
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.core.verdict import Outcome, Reason, Verdict
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import Charges, charges, undelayed
from rbfoundry.proof.agreement import agree, charges_in, conflict, conflict_on_charges
from rbfoundry.recheck import Recheck, recheck, recheck_plan
from rbfoundry.system.durable import write_file

DEFAULT_SECONDS = 600.0
SECONDS_FOR_A_FAILURE = 5.0  # its trace has been replayed, so it stands without a second opinion

Record = Callable[[dict[str, Any]], object]
"""Saves a disagreement: its `source`, and the `checker`'s and `rechecker`'s results as JSON."""

_log = logging.getLogger(__name__)


class PlanVerdict(NamedTuple):
    """A plan's verdict, which holds under any tariff, and what the plan costs under one."""

    verdict: Verdict
    charges: Charges


class NotProven(InputError):
    def __init__(self, message: str, outcome: Outcome) -> None:
        super().__init__(message)
        self.outcome = outcome


def require_proven(verdict: Verdict, complaint: str) -> None:
    """Only a pass that the re-checker has agreed with may be deployed."""
    if verdict.outcome is not Outcome.VERIFIED or not verdict.rechecked:
        why = f"it violates {verdict.violation}" if verdict.violation else verdict.detail
        raise NotProven(f"{complaint} with {verdict.faults.fault}: {why}", verdict.outcome)


def save_disagreement(record: dict[str, Any]) -> Path:
    """Write a new file in the user's state folder, and sync it."""
    state = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state")
    path = state / f"rbfoundry/disagreements/{record['checker']['key'][:16]}-{secrets.token_hex(4)}.json"
    write_file(path, json.dumps(record).encode(), replace=False)
    return path


def prove(
    text: str,
    model: Model,
    *,
    checker: Callable[..., Verdict] = check,
    seconds: float | None = DEFAULT_SECONDS,
    record: Record = save_disagreement,
    **options: Any,
) -> Verdict:
    """Check and re-check `text`, each within `seconds`. `options` go to `checker`."""
    verdict = checker(parse(text, model), model, seconds=seconds, **options)
    return confirm(text, verdict, seconds=seconds, record=record)


def confirm(
    text: str,
    verdict: Verdict,
    *,
    seconds: float | None = DEFAULT_SECONDS,
    record: Record = save_disagreement,
) -> Verdict:
    """Put a checker's verdict on `text` to the re-checker. It stands only if they agree, costs too."""
    if verdict.outcome is Outcome.INCONCLUSIVE:
        return verdict
    model = verdict.model
    second = recheck(text, model.n, model.liars, model.crashes, model.uniform, _time_for(verdict, seconds))
    return _reported(judge(verdict, second), verdict, second, {"source": text}, record)


def prove_plan(
    text: str,
    problem: Problem,
    *,
    seconds: float | None = DEFAULT_SECONDS,
    record: Record = save_disagreement,
    **options: Any,
) -> PlanVerdict:
    """The same as `prove`, for the plan that has this text and the problem's ranks."""
    first = check_plan(text, problem, seconds=seconds, **options)
    return confirm_plan(text, problem, first, seconds=seconds, record=record)


def check_plan(
    text: str,
    problem: Problem,
    *,
    checker: Callable[..., Verdict] = check,
    seconds: float | None = DEFAULT_SECONDS,
    **options: Any,
) -> PlanVerdict:
    """The checker's side alone. Raises InputError, which is a MissingLinkError if that is the cause."""
    deadline, protocol = Deadline(seconds), parse(text, problem.adversary)
    try:
        charged = charges(protocol, problem.adversary, problem.network, deadline)
    except TimeUpError:
        stopped = out_of_time(deadline, "while working out the delay")
        verdict = conclude(protocol, problem.adversary, Reduction.FULL, stopped)
        return PlanVerdict(verdict, undelayed(protocol, problem.network))
    return PlanVerdict(checker(protocol, problem.adversary, seconds=seconds, **options), charged)


def confirm_plan(
    text: str,
    problem: Problem,
    first: PlanVerdict,
    *,
    seconds: float | None = DEFAULT_SECONDS,
    record: Record = save_disagreement,
) -> PlanVerdict:
    """The re-checker gets only text, and works out the placements and all five costs by itself."""
    verdict = first.verdict
    if verdict.faults != problem.adversary:
        raise ValueError("the verdict is not for this problem's faults and ranks")
    if verdict.outcome is Outcome.INCONCLUSIVE:
        return first
    second = recheck_plan(
        text, problem.network_text, problem.faults, problem.ranks, _time_for(verdict, seconds)
    )
    case = {"source": text, "problem": asdict(problem), "charges": first.charges._asdict()}
    judged = _reported(judge(verdict, second, first.charges), verdict, second, case, record)
    return PlanVerdict(judged, first.charges)


def _time_for(verdict: Verdict, seconds: float | None) -> float | None:
    if verdict.outcome is Outcome.FAILED:
        return min(seconds or SECONDS_FOR_A_FAILURE, SECONDS_FOR_A_FAILURE)
    return seconds


def _reported(
    judged: Verdict, verdict: Verdict, second: Recheck, case: dict[str, Any], record: Record
) -> Verdict:
    """`judged`, after a disagreement has been saved and has raised the alarm."""
    if judged.reason is not Reason.DISAGREEMENT:
        return judged
    detail = judged.detail
    both = {"format": 1, **case, "checker": verdict.to_json(), "rechecker": second._asdict()}
    try:
        if isinstance(place := record(both), Path):
            detail += f"; both results are saved in {place}"
    except OSError as error:
        detail += f"; both results could not be saved ({error}), so here they are: {json.dumps(both)}"
    _log.critical("ALARM: one of the two checkers is wrong. Do not use this protocol. In detail, %s", detail)
    return verdict.doubted(Reason.DISAGREEMENT, detail)


def judge(verdict: Verdict, second: Recheck, charged: Charges | None = None) -> Verdict:
    """What follows from both results for one text. The caller saves a disagreement and raises the alarm.

    A plan's charges must agree too.
    """
    if detail := conflict(verdict, second) or (
        charged and conflict_on_charges(verdict.build, charged, second, charges_in(second))
    ):
        return verdict.doubted(Reason.DISAGREEMENT, detail)
    if agree(verdict, second):
        return replace(verdict, recheck_build=second.build)
    if verdict.outcome is Outcome.VERIFIED:
        return verdict.doubted(Reason.NOT_RECHECKED, f"the checker found no violation, but {second.reason}")
    return verdict
