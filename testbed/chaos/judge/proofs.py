"""The promises about verdicts themselves: accounts, traces, re-checks and live runs. None is left out."""

from collections.abc import Iterator
from typing import Any, cast

from rbfoundry import api
from rbfoundry.catalog.records import unpack_body
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.core.verdict import Verdict
from rbfoundry.language.canonical import key_of
from rbfoundry.language.parse import parse
from rbfoundry.recheck import recheck, recheck_plan
from testbed.chaos.history import AuditCall, CheckCall, ShowCall, Struck
from testbed.chaos.judge.facts import Facts
from testbed.chaos.judge.findings import Finding

_Claim = tuple[str, Model | Problem, dict[str, Any]]


def _claims(facts: Facts, outcome: str) -> Iterator[_Claim]:
    """Verdicts with this outcome, each with the text and the model that it speaks of."""
    for check, verdict in facts.check_verdicts(outcome):
        yield check.question.source, check.question.problem().thresholds[0], verdict
    for record in (one.record for one in facts.stored if one.record.outcome == outcome):
        under = record.plan.problem if record.plan else cast(Model, record.model)
        yield record.source, under, unpack_body(record.body)


def _examine(facts: Facts, finding: Finding, outcome: str) -> int:
    """Demand that each verdict is of its own text, and that its evidence bears it out. Returns how many."""
    claims = list(_claims(facts, outcome))
    for source, under, body in claims:
        model = under if isinstance(under, Model) else under.adversary
        try:
            verdict, protocol = Verdict.from_json(body), parse(source, model)
            own = (verdict.outcome, verdict.faults, verdict.key) == (
                outcome,
                model,
                key_of(protocol, model),
            )
            flaw = verdict.flaw(protocol) if own else "it is of another text, model or outcome"
        except InputError as error:
            flaw = str(error)
        finding.demand(flaw is None, f"the verdict on {body['key'][:16]}: {flaw}")
    return len(claims)


def passes_are_accounted_for(facts: Facts, finding: Finding) -> None:
    finding.rests_on(_examine(facts, finding, "verified"), "passes", 10)
    unsound = [(mark, write.got) for write in facts.accepted for mark in write.unsound if write.got]
    for mark, receipt in unsound:
        refused = any(refusal.startswith(mark.key) for refusal in receipt.refusals)
        finding.demand(
            refused and mark not in facts.positions, f"the unbalanced pass on {mark.key[:16]} was not refused"
        )
    finding.rests_on(len(unsound), "unbalanced passes offered")
    sharded = [check for check, _ in facts.check_verdicts("verified") if check.question.shards]
    finding.rests_on(len(sharded), "sharded passes")
    finding.rests_on(len(_interrupted(facts)), "sharded checks that met a worker's fault")


def _interrupted(facts: Facts) -> set[str]:
    """Those that ended in a verdict, and were seen to lose a shard or had a worker struck while they ran."""
    names = {name for strike in facts.history.of(Struck) for name in strike.during}
    names |= {one["id"] for status in facts.statuses for one in status.sharded_checks if one.get("fenced")}
    names |= {call.id for call in facts.history.of(CheckCall) if call.got and call.got.progress.get("fenced")}
    return names & facts.checks.keys()


def traces_replay(facts: Facts, finding: Finding) -> None:
    finding.rests_on(_examine(facts, finding, "failed"), "traces", 10)


def rechecks_agree(facts: Facts, finding: Finding) -> None:
    costs = {
        (source, model, body["messages"], body["steps"]) for source, model, body in _claims(facts, "verified")
    }
    handed = facts.handed_out()
    costs |= {
        (*text, found.messages, proof.steps) for text, shown in handed.items() for found, proof in shown
    }
    decided = 0
    for source, model, messages, steps in costs:
        second = (
            recheck(source, model.n, model.liars, model.crashes, model.uniform)
            if isinstance(model, Model)
            else recheck_plan(source, model.network_text, model.faults, model.ranks)
        )
        decided += second.outcome != "inconclusive"
        finding.demand(
            second.outcome == "inconclusive" or second[:4] == ("verified", None, messages, steps),
            f"a pass at {messages} messages, {steps} steps and {model} re-checks as {second}: {source!r}",
        )
    for check, verdict in facts.check_verdicts("verified"):
        finding.demand(verdict["rechecked"], f"check {check.id} passed without a re-check")
    for call in facts.history.of(ShowCall):
        if call.got and call.got.standing == "verified":
            backed = any(one.outcome == "verified" and not one.withdrawn for one in call.got.rechecks)
            finding.demand(backed, f"{call.key[:16]} was shown as verified without a re-check")
    audits = {call.id: call.got for call in facts.history.of(AuditCall) if call.got and call.got.done}
    for audit in audits.values():
        finding.demand(audit.audited == audit.total, f"audit {audit.id} ended early: {audit}")
        finding.demand(
            set(audit.disputed) <= facts.contradicted, f"audit {audit.id} disputes {audit.disputed}"
        )
    finding.rests_on(decided, "passes re-checked", 10)
    finding.rests_on(len(handed), "protocols in answers")
    finding.rests_on(sum(audit.total for audit in audits.values()), "verdicts audited by the cluster", 0)


def live_runs_hold(facts: Facts, finding: Finding) -> None:
    runs = {p.live.folder: p.live for shown in facts.handed_out().values() for _, p in shown if p.live}
    for run in runs.values():
        finding.demand(
            run.outcome != "violated", f"the live run in {run.folder} on {run.worker}: {run.report}"
        )
        if run.outcome == "confirmed":  # No group of the load has too many placements to cover.
            whole = 0 < run.report["placements"] == run.report["placements_covered"]
            finding.demand(whole, f"the live run in {run.folder} was confirmed without all its drills")
    for request in facts.end.requests if facts.end else ():
        front = request.answer.protocols if request.answer and not request.answer.retracted else ()
        ran = not front or all(proof.live for proof in _winner(request, front).proofs)
        finding.demand(ran, f"the winner of request {request.id} was never run")
    awaited = [
        request
        for request in facts.answered.values()
        if request.state == "done" and request.front and not request.question.first
        if request.question.seconds != 0
    ]
    for request in awaited:
        winner = _winner(request, request.front)
        confirmed = all(proof.live and proof.live.outcome == "confirmed" for proof in winner.proofs)
        finding.demand(
            confirmed, f"request {request.id} was answered with a winner that no run had confirmed"
        )
    finding.rests_on(sum(r.question.seconds is None for r in awaited), "answers with default options")
    finding.rests_on(sum(run.outcome == "confirmed" for run in runs.values()), "confirmed live runs")
    finding.rests_on(sum(run.outcome == "inconclusive" for run in runs.values()), "that did not finish", 0)


def _winner(request: api.Request, front: tuple[api.Found, ...]) -> api.Found:
    """By what was asked, whichever the answer itself calls its winner."""
    if request.question.prefer == "simplest" and request.answer and request.answer.simplest:
        return request.answer.simplest
    return front[-1 if request.question.prefer == "fastest" else 0]
