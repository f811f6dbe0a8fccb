"""What is known of each cell, which is a group size under a set of fault models, and the atlas of them."""

import heapq
from itertools import groupby

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.carrying import bounds
from rbfoundry.catalog.fronts import Fronts, scopes_after
from rbfoundry.catalog.records import Aim, CellRecord, Indexed, models_of
from rbfoundry.catalog.tables import Tables
from rbfoundry.language.theorems import lower_bound

ATLAS_PAGE = 64
RECENT_FAMILIES = 64


def load(tables: Tables, scope: str) -> CellRecord:
    """Up to format 4, delays could end a search or a resizing, so what was then given up is tried again."""
    record, generation = tables.cells.get(scope) or CellRecord(format=tables.format), tables.meta.generation
    if tables.format < 5:
        return record if record.generation == generation else replace(_anew(record, generation), aims={})
    return _anew(record, generation) if record.format < 5 else current(record, generation)


def save(tables: Tables, scope: str, record: CellRecord) -> None:
    tables.cells.put(scope, replace(record, format=tables.format))


def current(record: CellRecord, generation: int) -> CellRecord:
    """Once something has been doubted, what was found may be gone, so every search starts anew."""
    return record if record.generation == generation else _anew(record, generation)


def _anew(record: CellRecord, generation: int) -> CellRecord:
    """The aims stay, with no effort, so that idle workers go on with what was asked for."""
    aims = dict.fromkeys(record.aims, Aim())
    return replace(record, generation=generation, aims=aims, carried=(), gained_at=record.effort.seconds)


def note_wanted(tables: Tables, family: str) -> None:
    recent = tables.recent.get("") or []
    if recent[:1] != [family]:
        tables.recent.put("", [family, *(other for other in recent if other != family)][:RECENT_FAMILIES])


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
        keys = tuple(proof.key for proof in found.proofs)
        return api.Point(found.key, found.messages, found.steps, lower_bound(models, found.steps), keys)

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
