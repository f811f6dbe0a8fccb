"""How far the search of each problem has got, and the atlas of them."""

import heapq
from itertools import groupby

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.api.questions import uniform_refusal
from rbfoundry.catalog.fronts import Fronts, problems_after
from rbfoundry.catalog.records import Aim, Indexed, SearchRecord
from rbfoundry.catalog.resizing import bounds
from rbfoundry.catalog.tables import Tables
from rbfoundry.core.problem import FamilyId, Problem, ProblemId
from rbfoundry.language.theorems import lower_bound

ATLAS_PAGE = 64
RECENT_FAMILIES = 64


def load(tables: Tables, problem_id: ProblemId) -> SearchRecord:
    """Up to format 4, delays could end a search or a resizing, so what was then given up is tried again."""
    record = tables.searches.get(problem_id) or SearchRecord(format=tables.format)
    generation = tables.meta.generation
    if tables.format < 5:
        return record if record.generation == generation else replace(_anew(record, generation), aims={})
    return _anew(record, generation) if record.format < 5 else current(record, generation)


def save(tables: Tables, problem_id: ProblemId, record: SearchRecord) -> None:
    tables.searches.put(problem_id, replace(record, format=tables.format))


def current(record: SearchRecord, generation: int) -> SearchRecord:
    """Once something has been doubted, what was found may be gone, so every search starts anew."""
    return record if record.generation == generation else _anew(record, generation)


def _anew(record: SearchRecord, generation: int) -> SearchRecord:
    """The aims stay, with no effort, so that idle workers go on with what was asked for."""
    aims = dict.fromkeys(record.aims, Aim())
    return replace(
        record, generation=generation, aims=aims, resized=(), given_up=(), gained_at=record.effort.seconds
    )


def note_wanted(tables: Tables, family: FamilyId) -> None:
    recent = tables.recent.get("") or []
    if recent[:1] != [family]:
        tables.recent.put("", [family, *(other for other in recent if other != family)][:RECENT_FAMILIES])


def atlas(tables: Tables, after: str | None) -> api.Atlas:
    fronts = Fronts(tables)
    asked = (name for name, _ in tables.asked.items(start=f"{after or ''}0"))
    indexed = (problem.id for problem in problems_after(tables, "", after or ""))
    page: list[api.Cell] = []
    last: Problem | None = None
    for problem in (Problem.named(name) for name, _ in groupby(heapq.merge(indexed, asked))):
        if uniform_refusal(problem.faults):  # Its protocols would not be uniform, and answer no request.
            continue
        if last and len(page) >= ATLAS_PAGE and problem.family != last.family:  # A page holds whole families.
            return api.Atlas(tuple(page), last.id)
        page.append(_in_atlas(tables, fronts, last := problem))
    return api.Atlas(tuple(page))


def _in_atlas(tables: Tables, fronts: Fronts, problem: Problem) -> api.Cell:
    models = problem.thresholds
    least = lower_bound(models)

    def point(entry: Indexed) -> api.Point | None:
        found = fronts.found(entry.digest, models)
        if found is None:
            return None
        keys = tuple(proof.key for proof in found.proofs)
        return api.Point(
            found.key, found.messages, found.steps, lower_bound(models, found.steps), keys, found.offered
        )

    front = tuple(filter(None, map(point, fronts.front(problem))))
    optimal = [(point.messages, point.steps) for point in front] == bounds(models)
    return api.Cell(
        n=problem.n,
        faults=problem.faults,
        lower_bound=least,
        front=front,
        gap=front[0].messages - least if front and least is not None else None,
        effort=load(tables, problem.id).effort,
        requests=tables.asked.get(problem.id) or 0,
        state="optimal" if optimal else "open",
    )
