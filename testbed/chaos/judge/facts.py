"""What a history shows, gathered once for all the promises. Decides none of them."""

import bisect
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import cache
from itertools import accumulate, pairwise
from typing import Any

from rbfoundry import api
from rbfoundry.core.model import Model
from rbfoundry.language.canonical import key_of
from rbfoundry.language.parse import parse
from testbed.chaos.history import (
    CheckCall,
    Ended,
    HealthCall,
    History,
    Mark,
    PlansCall,
    RequestCall,
    ShowCall,
    StatusCall,
    Stored,
    Struck,
    WithdrawCall,
    WriteCall,
)

SILENT_SECONDS = 1.5


def in_answer(answer: api.Answer | None) -> list[api.Found]:
    named = (*answer.protocols, answer.simplest, answer.cheapest_over_budget) if answer else ()
    return list(filter(None, named))


def shown_in(request: api.Request) -> list[api.Found]:
    return [*request.front, *in_answer(request.answer), *filter(None, [request.cheaper])]


def may_be_signed(question: api.Question) -> bool:
    """Whether it asked for that, and has liars. The recorder never names a count of 0."""
    return bool(question.signed) and any("byzantine" in fault for fault in question.faults)


def about_signatures(request: api.Request) -> Iterator[str]:
    """What a request shows or says of signatures that it should not."""
    shown: list[api.Found | api.Plan] = [*shown_in(request), *request.plans]
    if any(one.signed != ("signed" in one.source.splitlines()) for one in shown):
        yield "it marks a text as signed that is not, or the reverse"
    if bool(request.relies_on) != any(one.signed for one in shown):
        yield "what it says that it relies on does not go with its texts"
    on_fronts = (point.signed for front in request.fronts for point in front.plans)
    if (request.relies_on or any(on_fronts)) and not may_be_signed(request.question):
        yield "it shows a signed text, and did not ask for one"


def as_written(request: api.Request) -> tuple[object, ...]:
    """What a restore or a withdrawal keeps of a closed request, whose protocols it names as retracted."""
    keys = {found.key for found in in_answer(request.answer)} | {plan.key for plan in request.plans}
    keys |= set(request.answer.retracted if request.answer else ())
    return request.question, request.state, request.finished, request.effort, request.failures, keys


def threshold_twins(request: api.Request) -> Iterable[tuple[str, str]]:
    """Each plan's key, with that of the same rules without a network, if its model names no domain."""
    n, (fault, *others) = request.question.n, request.question.faults
    return (
        () if others or "@" in fault else ((plan.key, _key(plan.source, n, fault)) for plan in request.plans)
    )


@cache
def _key(source: str, n: int, fault: str) -> str:
    return key_of(parse(source, model := Model.parse(n, fault)), model)


class Highest:
    """The highest value that had been seen by any given time."""

    def __init__(self, seen: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(seen)
        self._times = [time for time, _ in ordered]
        self._highest = list(accumulate((value for _, value in ordered), max, initial=0))

    def before(self, time: float) -> int:
        return self._highest[bisect.bisect_left(self._times, time)]


class Facts:
    """Without `end`, the final reading is missing or partial, and nothing follows from an absence in it."""

    def __init__(self, history: History) -> None:
        self.history = history
        self.end = next(iter(history.of(Ended)), None)
        self.stored = history.of(Stored)
        self.marks = {one.position: Mark.of(one.record) for one in self.stored}
        self.positions = {mark: position for position, mark in self.marks.items()}
        self.writes = history.of(WriteCall)
        self.accepted = [write for write in self.writes if write.got and not write.got.stale]
        self.withdrawals = history.of(WithdrawCall)
        self.statuses = [call.got for call in history.of(StatusCall) if call.got]
        self.requests = [call.got for call in history.of(RequestCall) if call.got]
        self.answered = {request.id: request for request in reversed(self.requests) if request.closed}
        """Each request as it was first seen closed."""
        self.checks = {call.id: call.got for call in history.of(CheckCall) if call.got and call.got.verdict}

        self.saved_at: dict[Mark, float] = {}
        """When each of the writers' verdicts was first acknowledged, unless its build may have been out."""
        for write in self.accepted:
            for mark in write.verdicts:
                if not any(w.build == mark.build and w.started < write.ended for w in self.withdrawals):
                    self.saved_at.setdefault(mark, write.ended)

        outcomes: dict[str, set[str]] = defaultdict(set)
        for write in self.writes:
            for mark in write.verdicts:
                outcomes[mark.key].add(mark.outcome)
        for found in (found for request in self.requests for found in shown_in(request)):
            outcomes[found.key].add("verified")
        self.contradicted = {key for key, said in outcomes.items() if said >= {"verified", "failed"}}
        self.plan_calls = history.of(PlansCall)
        self.made_from = {
            key: twin for call in self.plan_calls if call.got for key, twin in threshold_twins(call.got)
        }
        """For a plan under a model that names no domain, the key of the same rules without a network."""
        self.contradicted |= {key for key, twin in self.made_from.items() if twin in self.contradicted}
        self.passes = {mark.key for mark in self.positions if mark.outcome == "verified"} | self.contradicted
        self.last_reports = {
            call.key: call.got for call in history.of(ShowCall) if self.end and call.started >= self.end.since
        }

    def is_hidden(self, mark: Mark) -> bool:
        """Whether the clients themselves took this verdict out of those that stand."""
        withdrawn = any(call.build == mark.build for call in self.withdrawals)
        return withdrawn or mark.key in self.contradicted or mark.outcome == "inconclusive"

    def handed_out(self) -> dict[tuple[str, Model], list[tuple[api.Found, api.Proof]]]:
        """Each text that an engineer was shown as proven, by the model that it was proven under."""
        texts = defaultdict(list)
        for request in self.requests:
            for found in shown_in(request):
                for proof in found.proofs:
                    texts[found.source, Model.parse(request.question.n, proof.fault)].append((found, proof))
        return texts

    def check_verdicts(self, outcome: str) -> list[tuple[api.Check, dict[str, Any]]]:
        return [(c, c.verdict) for c in self.checks.values() if c.verdict and c.verdict["verdict"] == outcome]

    def faults(self, role: str) -> int:
        """Those that are listed, or else those that clients noticed, which is all that is known elsewhere."""
        listed = (any(name.startswith(role) for name in strike.victims) for strike in self.history.of(Struck))
        return sum(listed) or self._noticed(role)

    def restarts(self) -> int:
        healths = [call.got for call in self.history.of(HealthCall) if call.got]
        incarnations = {(r.number, r.incarnation) for health in healths for r in health.replicas if r.running}
        return len(incarnations) - len({number for number, _ in incarnations})

    def leader_changes(self) -> int:
        leaders = [call.got.leader for call in self.history.of(HealthCall) if call.got and call.got.leader]
        return sum(one != other for one, other in pairwise(leaders))

    def _noticed(self, role: str) -> int:
        if role == "replica":
            return self.restarts() + self.leader_changes()
        if role == "coordinator":
            well = [all(c.state != "unreachable" for c in s.coordinators) for s in self.statuses]
        elif role == "worker":
            leases = {(worker.name, worker.lease) for status in self.statuses for worker in status.workers}
            return len(leases) - len({name for name, _ in leases})
        else:
            well = [s.learner.silent_seconds < SILENT_SECONDS for s in self.statuses if s.learner]
        return sum(before and not after for before, after in pairwise(well))
