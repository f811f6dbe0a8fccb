"""How far the search of each problem has got, and what a request has had of that."""

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.records import Aim, Origin, Origins, RequestRecord, SearchRecord
from rbfoundry.catalog.tables import Tables
from rbfoundry.core.problem import FamilyId, ProblemId

RECENT_FAMILIES = 64
_NONE = api.Effort()


def load(tables: Tables, problem_id: ProblemId) -> SearchRecord:
    return current(tables.searches.get(problem_id) or SearchRecord(), tables.meta.generation)


def current(record: SearchRecord, generation: int) -> SearchRecord:
    """Once something has been doubted, what was found may be gone, so every search starts anew.

    The aims stay, with no effort, so that idle workers go on with what was asked for.
    """
    if record.generation == generation:
        return record
    aims = dict.fromkeys(record.aims, Aim())
    return replace(
        record, generation=generation, aims=aims, resized=(), given_up=(), gained_at=record.effort.seconds
    )


def begun(tables: Tables, origins: Origins) -> Origins:
    """For a request whose search begins now. What others have spent on its problems is not its own."""
    each = []
    for origin in origins.each:
        search = load(tables, origin.problem_id)
        each.append(
            replace(origin, began=search.effort, aim_began=search.efforts.get(origins.aim or 0, _NONE))
        )
    return replace(origins, each=tuple(each), generation=tables.meta.generation)


def aim_began(origin: Origin, spent: api.Effort) -> api.Effort:
    """An aim that nobody had may be forgotten just as a request for it arrives, and then starts from 0."""
    return origin.aim_began if origin.aim_began.cpu_seconds <= spent.cpu_seconds else api.Effort()


def with_effort(tables: Tables, record: RequestRecord) -> RequestRecord:
    """An open request with the effort so far. Its searches run side by side, so their times do not add up."""
    effort = searched = api.Effort()
    for problem_id, alike in record.origins.by_problem().items():
        search = load(tables, problem_id)
        if record.origins.aim is None:
            spent, began = search.effort, alike[0].began
        else:
            spent = search.efforts.get(record.origins.aim, api.Effort())
            began = aim_began(alike[0], spent)
        effort, searched = _beside(effort, spent - began), _beside(searched, spent)
    return replace(record, effort=effort, searched=searched)


def failures(tables: Tables, problem_id: ProblemId) -> tuple[str, ...]:
    """The keys of a few of its failed candidates, once their verdicts are saved."""
    return tuple(key for key in load(tables, problem_id).failures if tables.keys.get(key))


def _beside(one: api.Effort, other: api.Effort) -> api.Effort:
    return replace(one + other, seconds=max(one.seconds, other.seconds))


def note_wanted(tables: Tables, family: FamilyId) -> None:
    recent = tables.recent.get("") or []
    if recent[:1] != [family]:
        tables.recent.put("", [family, *(other for other in recent if other != family)][:RECENT_FAMILIES])
