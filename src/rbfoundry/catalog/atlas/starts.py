"""What the atlas holds that may serve a problem on a network, for a worker to price.

A text that awaits a new proof is among it. A request then has it proved in its own turn, so a restore or a
withdrawal costs that request time, and not its answer. A problem is also given the plans of its
signed or unsigned twin, but an unsigned one nothing that is signed.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator

from msgspec.structs import replace

from rbfoundry.catalog.atlas import fronts, proofs
from rbfoundry.catalog.commands import KEY_START, GetStarts, Group, PlanStart, Proven, Starts
from rbfoundry.catalog.records import (
    Bearings,
    Indexed,
    Models,
    Order,
    Origins,
    RequestRecord,
    encode,
    text_digest,
)
from rbfoundry.catalog.tables import Tables
from rbfoundry.catalog.verdicts.standing import is_ruled_out
from rbfoundry.core.problem import ProblemId, family_of, is_signed_problem, serving, signed_twin
from rbfoundry.language.parse import is_signed

SHOWN_PLANS = 16
"""Of one origin, that are tried under a new tariff."""
PAGE_BYTES, PAGE_FAMILIES = 2 << 20, 32
LONGEST_SEED, SEED_BYTES = 32 << 10, 1 << 20
"""The characters of a plan from which a search may start, and the bytes of all such plans of a request."""

_Item = tuple[tuple[str | None, str], PlanStart | tuple[str, Models, bool] | None]
"""The `start` that asks for it, and a plan, a protocol, or nothing at the start of a family."""
_Known = dict[str, PlanStart | None]


def note_shown(tables: Tables, origins: Origins) -> None:
    """Alike origins share one entry of an index, and under another tariff each needs its own ranks."""
    for origin in origins.each:
        if origin.plan:
            shown = tables.shown_plans.get(name := _name(origin.problem_id, origin.nodes, origin.name)) or []
            if (hint := (origin.plan.digest, origin.ranks)) not in shown:
                tables.shown_plans.put(name, [hint, *shown][:SHOWN_PLANS])


def _name(problem_id: ProblemId, nodes: Iterable[str], origin: str) -> str:
    return f"{family_of(problem_id)}/{origin}/{text_digest(' '.join(sorted(nodes)))}"


def group(tables: Tables, record: RequestRecord, priced: Collection[ProblemId]) -> Group:
    """Its problems share the room of one page, and as a rule most of their starts."""
    proven, alike, known = fronts.Fronts(tables), record.origins.by_problem(), _Known()
    queries = (
        GetStarts(name, alike[name][0].nodes, tuple(one.name for one in alike[name])) for name in priced
    )
    return Group(
        record,
        {name: tuple(_seeds(tables, proven.front(name), SEED_BYTES // len(alike))) for name in alike},
        {
            query.problem_id: read(tables, query, 2 * PAGE_BYTES // max(2, len(priced)), known)
            for query in queries
        },
        frozenset(key[:KEY_START] for key, _ in tables.disputes.items()),
    )


def _seeds(tables: Tables, entries: list[Indexed], room: int) -> Iterator[Proven]:
    for entry in entries:
        text = tables.texts[entry.digest]
        source = text.source if len(text.source) <= LONGEST_SEED and room > 0 else ""
        room -= len(source.encode())
        yield Proven(entry, source, (text.proofs[0].key,))


def read(tables: Tables, query: GetStarts, room: int = 0, known: _Known | None = None) -> Starts:
    page, size = Starts([], [], None), 0
    for start, item in _items(tables, query, {} if known is None else known):
        if size >= (room or PAGE_BYTES):
            return Starts(page.plans, page.protocols, start)
        size += len(encode(item)) if item else PAGE_BYTES // PAGE_FAMILIES
        if isinstance(item, PlanStart):
            page.plans.append(item)
        elif item:
            page.protocols.append(item)
    return page


def _items(tables: Tables, query: GetStarts, known: _Known) -> Iterator[_Item]:
    """Texts come in the order of their digests, which no write between two pages can change."""
    after, first = query.start
    if after is None:
        yield from _plans(tables, query, first, known)
        after = first = ""
    while some := next(fronts.problems_after(tables, "", after), None):
        yield (after, first), None
        proven = fronts.Fronts(tables)
        # Every protocol of that size counts, since one with more messages may have a lower price.
        may_serve = is_signed_problem(query.problem_id) or not some.signed
        if may_serve and (problem := proven.sizes(some.family).get(len(query.nodes))):
            models = problem.thresholds
            for digest in sorted({one.digest for one in proven.indexed(problem.id) if one.digest >= first}):
                text = tables.texts[digest]
                if not any(is_ruled_out(tables, one.key) for one in text.proofs if one.model in models):
                    yield (after, digest), (text.source, models, proofs.teaches(tables, digest))
        after, first = some.family, ""


def _plans(tables: Tables, query: GetStarts, first: str, known: _Known) -> Iterator[_Item]:
    bearings, orders = defaultdict[str, list[Bearings]](list), defaultdict[str, list[Order]](list)
    names = defaultdict[str, list[tuple[str, ...]]](list)
    for problem_id in serving(signed_twin(query.problem_id)):
        for digest, hints in tables.latest_plans.get(family_of(problem_id)) or ():
            bearings[digest].append(hints)
        for origin in query.origins:
            for digest, ranks in tables.shown_plans.get(_name(problem_id, query.nodes, origin)) or ():
                names[digest].append(ranks)
        for entry in tables.fronts.values(f"{problem_id}/"):
            if problem_id != query.problem_id or not fronts.stands(tables, problem_id, entry):
                orders[entry.digest].append(entry.order)
    for digest in sorted(one for one in {*bearings, *names, *orders} if one >= first):
        if digest not in known:
            known[digest] = _without_hints(tables, digest)
        if (plan := known[digest]) and (is_signed_problem(query.problem_id) or not is_signed(plan.source)):
            yield (
                (None, digest),
                replace(plan, bearings=bearings[digest], names=names[digest], orders=orders[digest]),
            )


def _without_hints(tables: Tables, digest: str) -> PlanStart | None:
    text = tables.texts[digest]
    if not is_ruled_out(tables, key := text.proofs[0].key):
        return PlanStart(text.source, key, [], [], [], proofs.teaches(tables, digest))
    return None
