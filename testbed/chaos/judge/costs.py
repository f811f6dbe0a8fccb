"""The promise that no answer is dearer than what the ledger held, or could get by adding nodes.

Only the clients' clock is trusted. A protocol was held once any client had been shown it, and an answer was
written after the start of the last call that found its request open.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from rbfoundry import api
from rbfoundry.core.model import Model
from testbed.chaos.history import AtlasCall, RequestCall
from testbed.chaos.judge.bounds import cost_of_a_listener
from testbed.chaos.judge.facts import Facts, may_be_signed, shown_in
from testbed.chaos.judge.findings import Finding


class _Cost(NamedTuple):
    n: int
    messages: int
    steps: int

    def __str__(self) -> str:
        return f"{self.messages}@{self.steps} for {self.n} nodes"


_Held = dict[frozenset[str], dict[_Cost, float]]
"""For each set of fault models, when each cost was first shown. A signed set has `_SIGNED` among them."""
_SIGNED = frozenset(["signed"])


def none_is_dearer(facts: Facts, finding: Finding) -> None:
    held, written_after = _held(facts), _last_open(facts)
    compared = resized = 0
    for name, request in facts.answered.items():
        question, protocols = request.question, request.answer.protocols if request.answer else ()
        families = {_family(question), _family(question) - _SIGNED}
        known = [cost for one in families for cost, at in held[one].items() if at < written_after[name]]
        owed = [
            (cost, own) for cost, own in _owed(request, known) if question.admits(own.messages, own.steps)
        ]
        for cost, own in owed:
            finding.demand(
                _matches(protocols, own), f"request {name} lacks {own}, though the ledger held {cost}"
            )
        compared += bool(owed)
        resized += any(cost != own for cost, own in owed)
    for call in facts.history.of(AtlasCall):
        fronts = {(_family_of(cell), cell.n): cell.front for cell in call.got.cells} if call.got else {}
        for family, costs in held.items() if call.got else ():
            for cost in (cost for cost, at in costs.items() if at < call.started):
                finding.demand(
                    _matches(fronts.get((family, cost.n), ()), cost),
                    f"the atlas lacks {cost} under {'+'.join(sorted(family))}, which the ledger had held",
                )
    finding.rests_on(compared, "answers held against earlier protocols")
    finding.rests_on(resized, "against those of smaller groups")


def _owed(request: api.Request, known: Sequence[_Cost]) -> Iterator[tuple[_Cost, _Cost]]:
    """Each known protocol, with what it gives at this size. Not every request waits for resizing."""
    question = request.question
    waits = request.state == "done" and question.seconds != 0
    for cost in known:
        if cost.n == question.n:
            yield cost, cost
        elif cost.n < question.n and waits:
            each = cost_of_a_listener([Model.parse(cost.n, model.fault) for model in question.models()])
            if each is not None:
                yield cost, _Cost(question.n, cost.messages + each * (question.n - cost.n), cost.steps + 1)


def _matches(front: Sequence[api.Found | api.Point], cost: _Cost) -> bool:
    return any(one.messages <= cost.messages and one.steps <= cost.steps for one in front)


def _family(question: api.Question) -> frozenset[str]:
    faults = frozenset(model.fault for model in question.models())
    return faults | _SIGNED if may_be_signed(question) else faults


def _family_of(cell: api.Cell) -> frozenset[str]:
    return _SIGNED.union(cell.faults) if cell.signed else frozenset(cell.faults)


def _held(facts: Facts) -> _Held:
    held: _Held = defaultdict(dict)

    def note(family: frozenset[str], n: int, shown: Sequence[api.Found | api.Point], at: float) -> None:
        for cost in (_Cost(n, one.messages, one.steps) for one in shown if one.key not in facts.contradicted):
            held[family][cost] = min(at, held[family].get(cost, math.inf))

    for call in facts.history.of(RequestCall):
        if call.got:
            note(_family(call.got.question), call.got.question.n, shown_in(call.got), call.ended)
    for atlas in facts.history.of(AtlasCall):
        for cell in atlas.got.cells if atlas.got else ():
            note(_family_of(cell), cell.n, cell.front, atlas.ended)
    return held


def _last_open(facts: Facts) -> dict[str, float]:
    """One client makes all the calls about a request, so they are in order."""
    times: dict[str, float] = {}
    for call in facts.history.of(RequestCall):
        if call.id not in times or (call.got and not call.got.closed):
            times[call.id] = call.started
    return times
