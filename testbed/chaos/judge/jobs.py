"""The promises about work: none is lost or changes its answer, service returns, and outsiders get none."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from itertools import pairwise

from msgspec.structs import astuple, replace

from rbfoundry import api
from testbed.chaos.history import AuditCall, BarredCall, Call, CheckCall, PlansCall, RequestCall, Stuck
from testbed.chaos.judge.facts import Facts, in_answer
from testbed.chaos.judge.findings import Finding
from testbed.chaos.judge.plans import is_idly_uniform

_Job = api.Request | api.Check | api.Audit
_JobCall = RequestCall | PlansCall | CheckCall | AuditCall
_UNANSWERED = ("Unavailable: the cluster does not answer", "Unreachable", "CancelledError")
_JUDGED_ELSEWHERE = ("NotFound", "Conflict")
_REFUSALS = ("Unauthorized", "Forbidden", "InputError: a coordinator may not", "InputError: a worker may not")
BURST = 16


def none_is_lost(facts: Facts, finding: Finding) -> None:
    history = facts.history
    jobs: dict[str, list[_JobCall]] = defaultdict(list)
    calls: list[_JobCall] = [*history.of(RequestCall), *history.of(CheckCall), *history.of(AuditCall)]
    calls += history.of(PlansCall)
    for call in calls:
        jobs[call.id].append(call)
    for name, its_calls in jobs.items():
        _follow(name, its_calls, finding, must_end=facts.end is not None)
    if facts.end is not None:
        listed = Counter(request.id for request in facts.end.requests)
        for name in {call.id for call in calls if isinstance(call.got, api.Request)}:
            finding.demand(listed[name] == 1, f"request {name} is listed {listed[name]} times")
        for request in facts.end.requests:
            finding.demand(request.id in jobs, f"nobody sent request {request.id}")
            same = _is_unchanged(facts.answered.get(request.id, request), request)
            finding.demand(same, f"request {request.id} is listed with another answer than it was given")
    submitted = Counter(call.id for call in calls if call.action == "submit" and call.got)
    finding.rests_on(len(submitted), "requests, checks and audits", 10)
    finding.rests_on(submitted.total() - len(submitted), "ids sent again")
    finding.rests_on(_bursts(history.of(RequestCall)), "bursts of requests")
    finding.rests_on(sum(call.action == "cancel" for call in calls), "cancels", 0)
    finding.rests_on(facts.faults("coordinator"), "faults of coordinators")
    finding.rests_on(facts.faults("worker"), "faults of workers")
    finding.rests_on(facts.end is not None, "final readings")


def _bursts(calls: Sequence[RequestCall]) -> int:
    """How often `BURST` requests were first acknowledged within a second."""
    times = sorted({call.id: call.ended for call in reversed(calls) if call.got}.values())
    crowded = [last - first < 1 for first, last in zip(times, times[BURST - 1 :], strict=False)]
    return sum(now and not before for before, now in pairwise([False, *crowded]))


def _follow(name: str, calls: Sequence[_JobCall], finding: Finding, must_end: bool) -> None:
    """One client makes all the calls about a job, so they are in order."""
    first: _JobCall | None = None
    ended, cancelled = None, False
    for call in calls:
        cancelled |= call.action == "cancel"
        asked = _question(call)
        other = first is not None and asked not in (None, _question(first))
        finding.demand(
            not (first and call.error.startswith("NotFound")),
            f"{name} was saved, and at {call.ended:.3f} not found",
        )
        finding.demand(other or not call.error.startswith("Conflict"), f"{name} was refused as its own rival")
        if call.got is None:
            continue
        first = first or call
        finding.demand(not other, f"{name} was accepted for a second question")
        if not isinstance(call, AuditCall):
            whose = call.got.engineer, call.got.question
            finding.demand(whose == (call.engineer, _question(first)), f"{name} came back as another's")
            finding.demand(cancelled or call.got.state != "cancelled", f"{name} was cancelled by nobody")
        now = _result(call.got)
        finding.demand(now or call.action != "cancel", f"{name} stayed open when it was cancelled")
        if ended is None:
            ended = call.got if now else None
        elif not _is_unchanged(ended, call.got):
            finding.breaches.append(
                f"{name} had ended as {_result(ended)}, and at {call.ended:.3f} was {now}"
            )
    finding.demand(ended or not (first and must_end), f"{name} was saved, and never ended")


def _is_unchanged(ended: _Job, now: _Job) -> bool:
    """What a retraction leaves of an answer is judged by promise 16."""
    if (
        isinstance(ended, api.Request)
        and isinstance(now, api.Request)
        and now.answer
        and now.answer.retracted
    ):
        kept = tuple(plan for plan in ended.plans if plan.key not in now.answer.retracted)
        ended, now = replace(ended, answer=None, plans=kept), replace(now, answer=None)
    return _result(ended) == _result(now)


def _question(call: _JobCall) -> object:
    return None if isinstance(call, AuditCall) else call.question


def _result(job: _Job) -> tuple[object, ...] | None:
    """What may never change once a job has ended."""
    if isinstance(job, api.Audit):
        return (job.total,) if job.done else None
    if job.state not in ("done", "cancelled"):
        return None
    if isinstance(job, api.Check):
        return job.state, job.verdict and [job.verdict[field] for field in ("verdict", "key", "states")]
    answer = job.answer and astuple(
        replace(job.answer, protocols=(), simplest=None, cheapest_over_budget=None)
    )
    protocols = [  # A live run may follow the answer.
        (found.key, found.messages, found.steps, found.optimal, hash(found.source))
        for found in in_answer(job.answer)
    ]
    plans = [(plan.key, plan.ranks, plan.price, plan.delay, hash(plan.source)) for plan in job.plans]
    return job.state, job.submitted, job.finished, job.effort, job.failures, answer, protocols, plans


def service_returns(facts: Facts, finding: Finding) -> None:
    for stuck in facts.history.of(Stuck):
        finding.breaches.append(stuck.problem)
    for call in facts.history.of(Call):
        expected = call.error.startswith((*_UNANSWERED, *_JUDGED_ELSEWHERE))
        expected |= isinstance(call, BarredCall)
        if isinstance(call, PlansCall) and call.question and is_idly_uniform(call.question):
            expected |= call.error.startswith("InputError")
        finding.demand(expected or not call.error, f"a {type(call).__name__} ended in {call.error}")
    for status in facts.statuses:
        finding.demand(status.writable or status.warnings, "status said that writes wait, and not why")
    if facts.end and facts.statuses:
        finding.demand(facts.statuses[-1].writable, f"at the end, status says {facts.statuses[-1].warnings}")
    times = sorted(write.ended for write in facts.accepted)
    longest = max((later - earlier for earlier, later in pairwise(times)), default=0.0)
    finding.rests_on(facts.faults("replica"), "faults of replicas")
    finding.rests_on(round(1000 * longest), "ms in the longest wait for a write", 0)
    finding.rests_on(facts.end is not None, "final readings")


def outsiders_are_refused(facts: Facts, finding: Finding) -> None:
    calls = facts.history.of(BarredCall)
    for call in calls:
        finding.demand(not call.got, f"{call.attempt} at {call.started:.3f}, and is served")
        expected = call.error.startswith((*_REFUSALS, *_UNANSWERED))
        finding.demand(expected or not call.error, f"{call.attempt}, and gets {call.error}")
    refused = [call.attempt for call in calls if call.error.startswith(_REFUSALS)]
    finding.rests_on(len(refused), "calls refused", 10)
    finding.rests_on(len(set(refused)), "kinds of them", 6)
    finding.rests_on(facts.faults("coordinator"), "faults of coordinators")
