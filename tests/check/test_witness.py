from dataclasses import replace

import pytest

from rbfoundry.check import check, conclude
from rbfoundry.core.replay import replay
from rbfoundry.core.trace import Receive, Trace, TraceError
from rbfoundry.core.verdict import Reason
from testbed.known import ANSWERS, load

FAILURES = [case for case in ANSWERS if case["verdict"] == "failed"]


def still_violates(protocol, model, trace, violation):
    try:
        return violation in replay(protocol, model, trace)
    except TraceError:
        return False


@pytest.mark.parametrize(
    ("violation", "most"), [("integrity", 0), ("consistency", 4), ("validity", 0), ("totality", 2)]
)
def test_hardly_any_trace_has_a_step_to_spare(violation, most):
    """A slice follows one derivation, so a step can be spare where another would have done."""
    spare = []
    for case in FAILURES:
        protocol, model = load(case)
        if model.n <= 7 and (verdict := check(protocol, model)).violation == violation:
            steps = verdict.trace.steps
            shorter = (replace(verdict.trace, steps=steps[:i] + steps[i + 1 :]) for i in range(len(steps)))
            spare.append(any(still_violates(protocol, model, trace, violation) for trace in shorter))
    assert len(spare) >= 5 and sum(spare) <= most


def test_silence_is_not_told_with_forgeries():
    tried = 0
    for case in FAILURES:
        if case["steps"] is None and "crash" not in case["fault"] and case["violations"] == ["validity"]:
            tried += 1
            assert all(step.value == 0 for step in check(*load(case)).trace.steps), case
    assert tried


@pytest.mark.parametrize("trace", [Trace((), (), ()), Trace((), (), (Receive(1, 0, "INIT", 1),))])
def test_a_trace_that_the_replayer_rejects_is_no_failure(monkeypatch, trace):
    monkeypatch.setattr(conclude, "trace_to", lambda *_: trace)
    verdict = check(*load(FAILURES[0]))
    assert (verdict.outcome, verdict.reason, verdict.trace) == ("inconclusive", Reason.ERROR, None)
