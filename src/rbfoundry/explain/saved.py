"""What is saved under a key, in words, with its counterexample replayed before it is shown."""

from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

from rbfoundry.api import KeyReport
from rbfoundry.core.adversary import Faults
from rbfoundry.core.protocol import Protocol
from rbfoundry.core.replay import replay
from rbfoundry.core.trace import Trace, TraceError
from rbfoundry.core.verdict import Verdict
from rbfoundry.explain.answers import moment
from rbfoundry.explain.words import counted
from rbfoundry.language.parse import parse

STANDINGS = {
    "verified": "The exhaustive check and the independent re-check agree that no run breaks it.",
    "failed": "A run breaks it.",
    "inconclusive": "No check of it has finished, so nothing is known either way.",
    "unconfirmed": (
        "The exhaustive check passed it, but no independent re-check backs that yet. Do not rely on it."
    ),
    "disputed": "Its verdict has been contradicted, so it is kept out of every answer. Do not use it.",
    "withdrawn": "Its verdicts came from a build that has been withdrawn. Do not rely on them.",
}


class Counterexample(NamedTuple):
    trace: Trace
    violation: str


def replayed(protocol: Protocol, model: Faults, trace: Trace, claimed: object) -> Counterexample:
    """Raises TraceError unless the trace is a run of the protocol that ends in the claimed violation."""
    shown = replay(protocol, model, trace)
    if not shown or (claimed is not None and claimed not in shown):
        raise TraceError(
            f"the trace is a run of the protocol, but it does not violate {claimed or 'any property'}"
        )
    return Counterexample(trace, str(claimed or shown[0]))


def counterexample_of(verdict: Verdict, protocol: Protocol, model: Faults) -> Counterexample | None:
    """None unless the verdict has a trace. Raises TraceError unless that replays."""
    return replayed(protocol, model, verdict.trace, verdict.violation) if verdict.trace else None


def subject(faults: Faults, ranks: Sequence[str] = ()) -> str:
    """What a verdict is for. A plan has `ranks`."""
    return f"n={faults.n}, {faults.fault}" + (f", from {ranks[0]}" if ranks else "")


def ranks_in_words(ranks: Sequence[str]) -> list[str]:
    """Nothing, unless it is a plan."""
    return [f"The nodes take the ranks from 0 in this order: {', '.join(ranks)}."] if ranks else []


def saved_counterexample(report: KeyReport, protocol: Protocol, model: Faults) -> Counterexample | None:
    """The first that replays; `records` names any that does not. `protocol` is the report's text, parsed."""
    for saved in sorted(report.verdicts, key=lambda saved: saved.withdrawn):
        with suppress(TraceError):
            if found := counterexample_of(saved.result(), protocol, model):
                return found
    return None


def records(report: KeyReport, protocol: Protocol, model: Faults) -> list[str]:
    """A sentence for each record under the key."""
    lines = []
    for saved in report.verdicts:
        verdict = saved.result()
        result = "passed" if verdict.outcome == "verified" else verdict.outcome
        why = verdict.violation or verdict.detail
        steps = "not all deliver" if verdict.steps is None else counted(verdict.steps, "step")
        lines.append(
            f"Exhaustive check: {result}{f' ({why})' if why else ''} after "
            f"{counted(verdict.states, 'state')}; {counted(verdict.messages, 'message')}, {steps}; "
            f"{_build(saved.build, saved.withdrawn)} on {saved.worker}."
        )
        try:
            own = parse(saved.source, verdict.faults) if saved.problem and saved.source else protocol
            counterexample_of(verdict, own, verdict.faults if saved.problem else model)
        except TraceError as error:
            lines[-1] += f" Its trace does not replay, so it shows nothing: {error}."
    lines += [f"Independent re-check: {r.outcome}; {_build(r.build, r.withdrawn)}." for r in report.rechecks]
    lines += [
        f"Live run: {r.outcome}, {moment(r.at)}; logs in {r.folder} on {r.worker}." for r in report.live
    ]
    lines += [f"Dispute ({d.kind}), {moment(d.at)}: {d.message}" for d in report.disputes]
    return lines


def _build(build: str, withdrawn: bool) -> str:
    return f"{'withdrawn ' * withdrawn}build {build}"
