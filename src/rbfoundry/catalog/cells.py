"""What is known of each cell, which is a group size under a set of fault models, and the atlas of them."""

import heapq
from itertools import groupby

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.fronts import Fronts, scopes_after
from rbfoundry.catalog.records import MOST_STEPS, CellRecord, Indexed, Models, models_of
from rbfoundry.catalog.tables import Tables
from rbfoundry.language.theorems import lower_bound

ATLAS_PAGE = 64
RECENT_FAMILIES = 64


def load(tables: Tables, scope: str) -> CellRecord:
    return current(tables.cells.get(scope) or CellRecord(), tables.meta.generation)


def current(record: CellRecord, generation: int) -> CellRecord:
    """Once something has been doubted, what was found may be gone, so every search starts anew."""
    if record.generation == generation:
        return record
    return replace(record, generation=generation, aims={}, carried=(), gained_at=record.effort.seconds)


def note_wanted(tables: Tables, family: str) -> None:
    recent = tables.recent.get("") or []
    if recent[:1] != [family]:
        tables.recent.put("", [family, *(other for other in recent if other != family)][:RECENT_FAMILIES])


def bounds(models: Models) -> list[tuple[int, int]]:
    """The best front that the theorems allow, as (messages, steps), cheapest first."""
    corners: list[tuple[int, int]] = []
    for steps in range(MOST_STEPS + 1):
        least = lower_bound(models, None if steps == MOST_STEPS else steps)
        if least is not None and (not corners or least < corners[0][0]):
            corners.insert(0, (least, steps))
    return corners


def atlas(tables: Tables, after: str | None) -> api.Atlas:
    fronts = Fronts(tables)
    asked = (scope for scope, _ in tables.asked.items(start=f"{after or ''}0"))
    merged = heapq.merge(scopes_after(tables, "", after or ""), asked)
    cells: list[api.Cell] = []
    last = ""
    for scope, _ in groupby(merged):
        if len(cells) >= ATLAS_PAGE and scope[:-3] != last[:-3]:  # A page holds whole families.
            return api.Atlas(tuple(cells), last)
        cells.append(_cell(tables, fronts, last := scope))
    return api.Atlas(tuple(cells))


def _cell(tables: Tables, fronts: Fronts, scope: str) -> api.Cell:
    models = models_of(scope)
    least = lower_bound(models)

    def point(entry: Indexed) -> api.Point | None:
        found = fronts.found(entry.digest, models)
        if found is None:
            return None
        return api.Point(found.key, found.messages, found.steps, lower_bound(models, found.steps))

    front = tuple(filter(None, map(point, fronts.front(scope))))
    optimal = [(point.messages, point.steps) for point in front] == bounds(models)
    return api.Cell(
        n=models[0].n,
        faults=tuple(model.fault for model in models),
        lower_bound=least,
        front=front,
        gap=front[0].messages - least if front and least is not None else None,
        effort=load(tables, scope).effort,
        requests=tables.asked.get(scope) or 0,
        state="optimal" if optimal else "open",
    )
