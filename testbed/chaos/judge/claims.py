"""The promise that answers and the atlas say nothing false of bounds, costs, models and keys."""

from collections.abc import Iterator, Sequence

from rbfoundry import api
from rbfoundry.core.model import Model
from rbfoundry.language.canonical import canonical
from rbfoundry.language.cost import floodable
from rbfoundry.language.parse import parse
from testbed.chaos.history import AtlasCall
from testbed.chaos.judge.bounds import ANY_STEPS, fewest_messages
from testbed.chaos.judge.facts import Facts, about_signatures, may_be_signed, shown_in
from testbed.chaos.judge.findings import Finding


def claims_are_true(facts: Facts, finding: Finding) -> None:
    protocols: dict[tuple[str, tuple[Model, ...], int, int, tuple[str, ...]], api.Found] = {}
    for request in facts.requests:
        for falsehood in _in_request(request):
            finding.breaches.append(f"request {request.id}: {falsehood}")
        for found in shown_in(request):
            keys = found.key, *(proof.key for proof in found.proofs)
            protocols[found.source, request.question.models(), found.messages, found.steps, keys] = found
    for (_, models, *_), found in protocols.items():
        for falsehood in _in_protocol(found, models):
            finding.breaches.append(f"protocol {found.key[:16]}: {falsehood}")
    cells = {cell for call in facts.history.of(AtlasCall) if call.got for cell in call.got.cells}
    for cell in cells:
        for falsehood in _in_cell(cell):
            finding.breaches.append(f"the atlas at {cell.n} and {'+'.join(cell.faults)}: {falsehood}")
        for point in cell.front if facts.end else ():
            finding.demand(
                point.key in facts.passes, f"the atlas shows {point.key[:16]}, which has no saved pass"
            )
    answers = [request.answer for request in facts.answered.values() if request.answer]
    finding.rests_on(sum(answer.outcome == "impossible" for answer in answers), "answers of impossible")
    finding.rests_on(sum(any(f.optimal for f in answer.protocols) for answer in answers), "optimal answers")
    finding.rests_on(len(protocols), "protocols shown")
    finding.rests_on(sum(found.signed for found in protocols.values()), "that are signed")
    finding.rests_on(len({(cell.n, cell.faults) for cell in cells}), "cells of the atlas")


def meets_the_bounds(front: Sequence[api.Found | api.Point], question: api.Question) -> bool:
    """Whether the theorems allow nothing within the question's limits that would improve the front."""
    budget, max_steps = question.most_messages, question.max_steps
    for steps in (*range(ANY_STEPS), None):
        limit = max_steps if steps is None or (max_steps is not None and max_steps < steps) else steps
        least = fewest_messages(question.models(), limit, may_be_signed(question))
        met = any(one.messages == least and (limit is None or one.steps <= limit) for one in front)
        if least is not None and least <= budget and not met:
            return False
    return True


def _in_request(request: api.Request) -> Iterator[str]:
    question, answer = request.question, request.answer
    least = fewest_messages(question.models(), question.max_steps, may_be_signed(question))
    yield from about_signatures(request)
    for stated in (request.lower_bound, *([answer.lower_bound] if answer else [])):
        if stated != least:
            yield f"it states a lower bound of {stated}, and the theorems give {least}"
    for found in shown_in(request):
        in_time = question.in_time(found.steps)
        if found.optimal != (found.messages == least and in_time):
            yield f"{found.messages}@{found.steps} (optimal: {found.optimal}) against a bound of {least}"
    if not answer:
        return
    if (answer.outcome == "impossible") != (least is None or question.most_messages < least):
        yield f"a budget of {question.budget} is {answer.outcome}, and the theorems allow {least} messages"
    if answer.outcome == "impossible" and "(theorem " not in (answer.reason or ""):
        yield "it is impossible by no theorem"
    simplest, nearest, cheaper = answer.simplest, answer.cheapest_over_budget, request.cheaper
    if bool(simplest) != bool(answer.protocols):
        yield f"it has {len(answer.protocols)} protocols, and its simplest is {simplest and simplest.key}"
    if simplest and not question.admits(simplest.messages, simplest.steps):
        yield "its simplest protocol is over its limits"
    if simplest and any(_lines(found) < _lines(simplest) for found in answer.protocols):
        yield "its simplest protocol is not the shortest"
    if nearest and question.admits(nearest.messages, nearest.steps):
        yield "what it calls over the budget is within it"
    if cheaper and not question.in_time(cheaper.steps):
        yield "what it calls cheaper takes too many steps"
    if cheaper and any(found.messages <= cheaper.messages for found in answer.protocols):
        yield "what it calls cheaper is not"


def _in_protocol(found: api.Found, models: Sequence[Model]) -> Iterator[str]:
    """Promise 4 re-checks the costs of each proof."""
    if [proof.fault for proof in found.proofs] != [model.fault for model in models]:
        yield "it is not proven under each model"
        return
    if len({parse(found.source, model) for model in models}) > 1:
        yield "its text means another protocol under each model"
    if (found.key, found.steps) != (found.proofs[0].key, max(proof.steps for proof in found.proofs)):
        yield "its key or steps are not those of its proofs"
    for proof, model in zip(found.proofs, models, strict=True):
        protocol = parse(found.source, model)
        if canonical(protocol).key(model) != proof.key:
            yield f"its proof under {model.fault} is of another text"
        if floodable(protocol, model):
            yield "it is floodable"
    least = fewest_messages(models, found.steps, found.signed)
    if least is None or found.messages < least:
        yield f"it takes {found.messages}@{found.steps}, and the theorems allow {least} messages"


def _in_cell(cell: api.Cell) -> Iterator[str]:
    models = [Model.parse(cell.n, fault) for fault in cell.faults]
    least = fewest_messages(models, None, cell.signed)
    gap = cell.front[0].messages - least if cell.front and least is not None else None
    if (cell.lower_bound, cell.gap) != (least, gap):
        yield f"it has a bound of {cell.lower_bound} and a gap of {cell.gap}, not {least} and {gap}"
    for point in cell.front:
        if point.signed and not cell.signed:
            yield f"{point.messages}@{point.steps} is signed, and the cell is not"
        bound = fewest_messages(models, point.steps, cell.signed)
        if bound is None or point.lower_bound != bound or point.messages < bound:
            yield f"{point.messages}@{point.steps} has a bound of {point.lower_bound}, not {bound}"
    unlimited = api.Question(cell.n, cell.faults, api.MAX_BUDGET, signed=cell.signed)
    if cell.state == "optimal" and not meets_the_bounds(cell.front, unlimited):
        yield "it is called optimal, and the theorems allow a better front"


def _lines(found: api.Found) -> int:
    return len(found.source.splitlines())
