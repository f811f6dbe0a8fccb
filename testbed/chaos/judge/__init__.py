"""Checks a history against each promise. It reads the history alone, and never talks to a cluster."""

from collections.abc import Callable, Mapping
from typing import TypeVar

from testbed.chaos.history import Call, History, NodeStarted, Struck
from testbed.chaos.judge import (
    answers,
    claims,
    controllers,
    costs,
    jobs,
    learner,
    ledger,
    plans,
    proofs,
    retractions,
    steering,
)
from testbed.chaos.judge.facts import Facts
from testbed.chaos.judge.findings import Finding, Outcome, Report

F = TypeVar("F")

PROMISES = {
    "1. A pass has balanced accounts": proofs.passes_are_accounted_for,
    "2. A saved verdict is never lost or rewritten": ledger.saved_verdicts_last,
    "3. Every failure's trace replays": proofs.traces_replay,
    "4. Re-checks agree with every pass": proofs.rechecks_agree,
    "5. Live runs break no property": proofs.live_runs_hold,
    "6. No job is lost": jobs.none_is_lost,
    "7. The learner counts each verdict once, and no stale one": learner.counts_each_once,
    "8. Faults cost time, never a right answer": answers.answers_are_right,
    "9. A replica catches up before it answers": ledger.reads_are_fresh,
    "10. Stale and withdrawn writers change nothing": ledger.stale_writes_do_not_count,
    "11. A conflict opens a dispute, and nothing else does": ledger.conflicts_are_disputed,
    "12. The cluster recovers by itself": jobs.service_returns,
    "13. Nobody is served beyond their token or certificate": jobs.outsiders_are_refused,
    "14. Answers and the atlas claim nothing false": claims.claims_are_true,
    "15. No answer is dearer than what the ledger held": costs.none_is_dearer,
    "16. A disputed or withdrawn protocol leaves every answer": retractions.disputed_protocols_leave,
    "17. Plans on networks are proven, priced right and run live": plans.plans_are_right,
    "18. Offered protocols and preferences are heeded": steering.steering_is_obeyed,
}


def judge(history: History) -> Report:
    """A history is of a cluster, or else of a group of controllers."""
    faults = f"{len(history.of(Struck)):,} faults listed"
    if history.of(NodeStarted):
        group = controllers.GroupFacts(history)
        summary = f"{len(group.sent):,} broadcasts by {len(group.got)} controllers, {faults}"
        against_liars = controllers.AGAINST_LIARS if group.liars else {}
        return _report(group, controllers.PROMISES | against_liars, summary)
    facts, calls = Facts(history), history.of(Call)
    seconds = max((call.ended for call in calls), default=0) - min((c.started for c in calls), default=0)
    summary = f"{len(calls):,} calls in {seconds:.0f} s, {len(facts.stored):,} verdicts read back, {faults}"
    return _report(facts, PROMISES, summary)


def _report(facts: F, promises: Mapping[str, Callable[[F, Finding], None]], summary: str) -> Report:
    findings = [Finding(promise) for promise in promises]
    for finding, examine in zip(findings, promises.values(), strict=True):
        examine(facts, finding)
        finding.conclude()
    outcomes = {finding.outcome for finding in findings}
    outcome: Outcome = "broken" if "broken" in outcomes else "untested" if "untested" in outcomes else "held"
    return Report(outcome, f"{summary}: {outcome}", findings)
