"""The atlas as engineers see it: each size's front, each network's fronts, and the report on a key."""

import heapq
from itertools import groupby, islice

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.api.questions import uniform_refusal
from rbfoundry.catalog.atlas import problems
from rbfoundry.catalog.atlas.fronts import Fronts, problems_after
from rbfoundry.catalog.atlas.preferences import bounds
from rbfoundry.catalog.atlas.proofs import key_of_plan
from rbfoundry.catalog.commands import PlanPlace, ShowKey
from rbfoundry.catalog.outdated import is_outdated_request
from rbfoundry.catalog.records import Indexed, RequestRecord, costs_of
from rbfoundry.catalog.requests import plan_answers
from rbfoundry.catalog.tables import Tables
from rbfoundry.catalog.verdicts import standing
from rbfoundry.core.problem import Problem
from rbfoundry.language.theorems import lower_bound

CELLS_A_PAGE, NETWORKS_A_PAGE = 64, 16
MOST_ANSWERS_READ = 256
NETWORKS = "networks/"
"""The `after` that asks the atlas for its networks alone."""


def page(tables: Tables, after: str | None) -> api.Atlas:
    """Networks begin on the last page of cells."""
    start = after.removeprefix(NETWORKS) if after and after.startswith(NETWORKS) else None
    cells = api.Atlas(()) if start is not None else _cells(tables, after)
    if cells.next:
        return cells
    listed = list(islice(tables.designs.items(start=start or ""), NETWORKS_A_PAGE + 1))
    rest = NETWORKS + listed.pop()[0] if len(listed) > NETWORKS_A_PAGE else None
    records = (tables.requests[request_id] for _, request_id in listed)
    designs = (_design(tables, record) for record in records if not is_outdated_request(record))
    return api.Atlas(cells.cells, rest, tuple(designs))


def _cells(tables: Tables, after: str | None) -> api.Atlas:
    fronts = Fronts(tables)
    asked = (name for name, _ in tables.asked.items(start=f"{after or ''}0"))
    indexed = (problem.id for problem in problems_after(tables, "", after or ""))
    cells: list[api.Cell] = []
    last: Problem | None = None
    for problem in (Problem.named(name) for name, _ in groupby(heapq.merge(indexed, asked))):
        if uniform_refusal(problem.faults):  # Its protocols would not be uniform, and answer no request.
            continue
        if (
            last and len(cells) >= CELLS_A_PAGE and problem.family != last.family
        ):  # A page holds whole families.
            return api.Atlas(tuple(cells), last.id)
        cells.append(_in_atlas(tables, fronts, last := problem))
    return api.Atlas(tuple(cells))


def _in_atlas(tables: Tables, fronts: Fronts, problem: Problem) -> api.Cell:
    models = problem.thresholds
    least = lower_bound(models, None, problem.signed)

    def point(entry: Indexed) -> api.Point | None:
        found = fronts.found(entry.digest, models)
        if found is None:
            return None
        keys = tuple(proof.key for proof in found.proofs)
        bound = lower_bound(models, found.steps, problem.signed)
        return api.Point(found.key, found.messages, found.steps, bound, keys, found.offered, found.signed)

    front = tuple(filter(None, map(point, fronts.front(problem.id))))
    optimal = [(point.messages, point.steps) for point in front] == bounds(problem)
    return api.Cell(
        n=problem.n,
        faults=problem.faults,
        lower_bound=least,
        front=front,
        gap=front[0].messages - least if front and least is not None else None,
        effort=problems.load(tables, problem.id).effort,
        requests=tables.asked.get(problem.id) or 0,
        state="optimal" if optimal else "open",
        signed=problem.signed,
    )


def _design(tables: Tables, record: RequestRecord) -> api.Design:
    question, whole = record.question, replace(record, origins=record.origins.of_whole_network())
    held = plan_answers.with_fronts(Fronts(tables), whole).fronts
    shown = () if question.refusal else plan_answers.shown_fronts(tables, whole.origins, held)
    return api.Design(record.id, question.label, question.n, question.faults, shown, record.origins.is_signed)


def report(tables: Tables, query: ShowKey) -> api.KeyReport:
    """A plan's report has the front of its latest answer, or that of the place that is asked for."""
    found = standing.report(tables, query.prefix)
    if found.standing == "unconfirmed" and found.problem:
        found = _as_served(tables, found)
    if query.place:
        return _placed(tables, found, query.place)
    if not (home := found.problem and tables.plan_homes.get(found.key)):
        return found
    problem_id, origin = home
    return replace(
        found, front=plan_answers.shown_front(tables, problem_id, Fronts(tables).front(problem_id), origin)
    )


def _as_served(tables: Tables, report: api.KeyReport) -> api.KeyReport:
    """A key whose verdict names an outdated network may be served on another with the same placements."""
    for name in islice(tables.handed.values(f"{report.key}/"), MOST_ANSWERS_READ):
        record = tables.requests.get(name)
        if record is None or is_outdated_request(record):
            continue
        for origin in plan_answers.standing(tables, record):
            if origin.plan and key_of_plan(tables, origin.plan.digest) == report.key:
                return replace(
                    report,
                    standing="verified",
                    source=tables.texts[origin.plan.digest].source,
                    fault=" or ".join(record.question.faults),
                    problem=plan_answers.ranked(record, origin.ranks),
                )
    return report


def _placed(tables: Tables, report: api.KeyReport, place: PlanPlace) -> api.KeyReport:
    """With that plan's text, network, ranks and front. One that no longer stands gets no front."""
    fronts, record = Fronts(tables), tables.requests.get(place.request)
    each = record.origins.of_whole_network().each if record and record.question.is_on_network else ()
    origin = next((origin for origin in each if origin.name == place.origin), None)
    entries = [
        entry
        for entry in (fronts.indexed(origin.problem_id) if origin else ())
        if entry.costs == costs_of(place.charges) and key_of_plan(tables, entry.digest) == report.key
    ]
    if not (record and origin and entries) or is_outdated_request(record):
        raise api.NotFound(f"the network of request {place.request} has no such plan")
    entry = next((entry for entry in entries if entry in fronts.standing(origin.problem_id)), None)
    if entry is None:
        return report
    return replace(
        report,
        source=tables.texts[entry.digest].source,
        fault=" or ".join(record.question.faults),
        problem=plan_answers.ranked(record, replace(origin, plan=entry).ranks),
        front=plan_answers.shown_front(
            tables, origin.problem_id, fronts.front(origin.problem_id), origin.name
        ),
    )
