"""What the atlas holds that may serve a problem on a network, for a worker to price.

A worker keeps the texts that it has read (worker/starts.py), and says which those are. So a task reads some
digests for each of its families, and only the texts that are new to its worker.

A text that awaits a new proof is among them. A request then has it proved in its own turn, so a restore or a
withdrawal costs that request time, and not its answer. A problem is also given the plans of its
signed or unsigned twin.
"""

from collections.abc import Iterable, Iterator
from functools import lru_cache
from itertools import chain

from rbfoundry.catalog.atlas import fronts, proofs
from rbfoundry.catalog.commands import KEY_START, GetGroup, Group, Hints, PlanStart, Proven
from rbfoundry.catalog.records import Indexed, Origin, Origins, ProtocolStart, RequestRecord, text_digest
from rbfoundry.catalog.tables import Tables, place
from rbfoundry.catalog.verdicts.standing import is_ruled_out
from rbfoundry.core.network import MAX_NETWORK_NODES
from rbfoundry.core.problem import FamilyId, Problem, ProblemId, family_of, serving, signed_twin

SHOWN_PLANS = 16
"""Of one origin, that are tried under a new tariff."""
PAGE_CHARACTERS, TEXT_CHARACTERS = 1 << 19, 1 << 9
"""A reply ends once it has so much text. Each text counts for at least the second, so it is quick to make."""
LONGEST_SEED, SEED_BYTES = 32 << 10, 1 << 20
"""The characters of a plan from which a search may start, and the bytes of all such plans of a request."""


def note_shown(tables: Tables, origins: Origins) -> None:
    """Alike origins share one entry of an index, and under another tariff each needs its own ranks."""
    nodes = _digest(origins.each[0].nodes)
    for origin in origins.each:
        if origin.plan:
            name = f"{family_of(origin.problem_id)}/{origin.name}/{nodes}"
            shown = tables.shown_plans.get(name) or []
            if (hint := (origin.plan.digest, origin.ranks)) not in shown:
                tables.shown_plans.put(name, [hint, *shown][:SHOWN_PLANS])


def _digest(nodes: Iterable[str]) -> str:
    return text_digest(" ".join(sorted(nodes)))


def note_protocol(tables: Tables, problem: Problem, digest: str) -> None:
    """Each counts, since one with more messages may have a lower price. The newest of a size comes last."""
    if problem.n <= MAX_NETWORK_NODES:
        text, models = tables.texts[digest], problem.thresholds
        keys = tuple(dict.fromkeys(proof.key for proof in text.proofs if proof.model in models))
        tables.sized.put(
            f"{problem.n}/{place(tables.meta.revision)}/{problem.family}/{digest}",
            ProtocolStart(text.source, models, keys, proofs.teaches(tables, digest)),
        )


def group(tables: Tables, record: RequestRecord, query: GetGroup) -> Group:
    proven, alike, lineage = fronts.Fronts(tables), record.origins.by_problem(), tables.meta.lineage
    seeds = {name: tuple(_seeds(tables, proven.front(name), SEED_BYTES // len(alike))) for name in alike}
    reply = Group(record, seeds, lineage)
    if query.lineage != lineage:
        query = GetGroup(query.request, query.priced)
        reply.disputed = frozenset(key[:KEY_START] for key, _ in tables.disputes.items())
    for name in query.priced:
        for family in (family for family in families_for(name) if family not in reply.latest):
            reply.latest[family] = tables.latest_plans_unread.get(family) or []  # type: ignore[assignment]
        reply.hints[name] = _hints(tables, proven, alike[name])
    room = PAGE_CHARACTERS
    for size in _texts(tables, query, reply) if query.priced else ():
        if (room := room - max(size, TEXT_CHARACTERS)) <= 0:
            reply.has_more = True
            break
    return reply


@lru_cache(maxsize=1024)
def families_for(problem_id: ProblemId) -> tuple[FamilyId, ...]:
    """Those whose plans are priced for it."""
    return serving(family_of(signed_twin(problem_id)))


def _seeds(tables: Tables, entries: list[Indexed], room: int) -> Iterator[Proven]:
    for entry in entries:
        text = tables.plan_texts[entry.digest]
        source = text.source if len(text.source) <= LONGEST_SEED and room > 0 else ""
        room -= len(source.encode())
        yield Proven(entry, source, (text.proofs[0].key,))


def _hints(tables: Tables, proven: fronts.Fronts, alike: list[Origin]) -> Hints:
    own, nodes, hints = alike[0].problem_id, _digest(alike[0].nodes), Hints([], [])
    for name in serving(signed_twin(own)):
        for origin in alike:
            hints.names.extend(tables.shown_plans.get(f"{family_of(name)}/{origin.name}/{nodes}") or ())
        unserved = (one for one in proven.indexed(name) if name != own or not fronts.stands(tables, own, one))
        hints.orders.extend((entry.digest, entry.order) for entry in unserved)
    return hints


def _texts(tables: Tables, query: GetGroup, reply: Group) -> Iterator[int]:
    """Each step adds to the reply a text that the worker lacks, and gives its length."""
    named = chain(*reply.latest.values(), *(chain(one.names, one.orders) for one in reply.hints.values()))
    for digest in {digest for digest, _ in named} - query.plans:
        text, reply.plans[digest] = tables.plan_texts[digest], None
        if not is_ruled_out(tables, key := text.proofs[0].key):
            is_proven = any(proofs.proof_stands(tables, proof) for proof in text.proofs)
            reply.plans[digest] = PlanStart(text.source, key, proofs.is_discovered(tables, key), is_proven)
        yield len(text.source)
    size = reply.record.question.n
    for name, protocol in tables.sized.items(f"{size}/", start=query.protocols.get(size, "") + "\0"):
        reply.last_protocol = name
        if not any(is_ruled_out(tables, key) for key in protocol.keys):
            reply.protocols.append(protocol)
        yield len(protocol.source)
