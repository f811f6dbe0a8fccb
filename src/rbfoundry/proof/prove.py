"""A verdict fit to hand to an engineer: the checker's, once the re-checker agrees on the very same text."""

import json
import logging
import os
import secrets
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any

from rbfoundry.check import check
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Outcome, Reason, Verdict
from rbfoundry.language.parse import parse
from rbfoundry.proof.agreement import agree, conflict
from rbfoundry.recheck import Recheck, recheck
from rbfoundry.system.durable import write_file

DEFAULT_SECONDS = 600.0
SECONDS_FOR_A_FAILURE = 5.0  # its trace has been replayed, so it stands without a second opinion

Record = Callable[[dict[str, Any]], object]
"""Saves a disagreement: its `source`, and the `checker`'s and `rechecker`'s results as JSON."""

_log = logging.getLogger(__name__)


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
    if verdict.outcome is Outcome.FAILED:
        seconds = min(seconds or SECONDS_FOR_A_FAILURE, SECONDS_FOR_A_FAILURE)
    model = verdict.model
    second = recheck(text, model.n, model.liars, model.crashes, model.uniform, seconds)
    judged = judge(verdict, second)
    if judged.reason is not Reason.DISAGREEMENT:
        return judged
    detail = judged.detail
    both = {"format": 1, "source": text, "checker": verdict.to_json(), "rechecker": second._asdict()}
    try:
        if isinstance(place := record(both), Path):
            detail += f"; both results are saved in {place}"
    except OSError as error:
        detail += f"; both results could not be saved ({error}), so here they are: {json.dumps(both)}"
    _log.critical("ALARM: one of the two checkers is wrong. Do not use this protocol. In detail, %s", detail)
    return verdict.doubted(Reason.DISAGREEMENT, detail)


def judge(verdict: Verdict, second: Recheck) -> Verdict:
    """What follows from both results for one text. The caller saves a disagreement and raises the alarm."""
    if agree(verdict, second):
        return replace(verdict, recheck_build=second.build)
    if detail := conflict(verdict, second):
        return verdict.doubted(Reason.DISAGREEMENT, detail)
    if verdict.outcome is Outcome.VERIFIED:
        return verdict.doubted(Reason.NOT_RECHECKED, f"the checker found no violation, but {second.reason}")
    return verdict
