"""The index of plans up to format 7."""

from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.atlas.proofs import as_first_saved, proof_of, save_evidence
from rbfoundry.catalog.records import (
    Order,
    Text,
    plan_digest,
    text_digest,
)
from rbfoundry.catalog.verdicts.batches import credit
from rbfoundry.catalog.verdicts.disputes import pass_on
from rbfoundry.catalog.work.withdrawals import Read
from rbfoundry.core.network import MAX_NETWORK_NODES
from rbfoundry.core.problem import ProblemId, family_of
from rbfoundry.language.tariff import Charges
from rbfoundry.upgrade.earlier import protocols
from rbfoundry.upgrade.earlier.rows import (
    IndexedPlan,
    OfferPlan,
    Origin,
    Origins,
    Tables,
)

LATEST_PLANS, SHOWN_PLANS, WORTH_A_CHANGE = 128, 16, 5


def offer(tables: Tables, command: OfferPlan) -> bool:
    """Save an admitted plan. Returns whether it is proven."""
    digest, builds = plan_digest(command.key, command.source), set(command.builds)
    if command.evidence:
        earlier = tables.texts.get(digest)
        evidence = (
            as_first_saved(tables, command.evidence) if earlier and tables.format >= 7 else command.evidence
        )
        if (proof := save_evidence(tables, command.stamp.worker, evidence)) is None:
            return False
        tables.counts.proven += earlier is None
        if tables.format >= 7:
            proof = replace(proof, order=command.order)
            builds |= {proof.checker_build, proof.rechecker_build}
        if proof_of(tables, digest) is None:
            text = earlier or Text(command.source, (), command.offered)
            tables.texts.put(digest, Text(text.source, (*text.proofs, proof), text.offered))
    for twin in command.twins if proof_of(tables, digest) else ():
        tie(tables, twin.key, command.key)
        if twin.covers:
            tie(tables, command.key, twin.key)
    if proof_of(tables, digest) is None or not builds.isdisjoint(tables.meta.withdrawn):
        return False
    _index(tables, command, digest, tuple(sorted(builds)))
    if tables.plan_homes.get(command.key) is None:
        tables.plan_homes.put(command.key, (command.problem_id, command.problem.ranks[0]))
    tables.touch("plans", command.problem_id)
    return True


def name_of(problem_id: ProblemId, digest: str, order: Order) -> str:
    return f"{problem_id}/{digest}/{bytes(order).hex()}"


def _index(tables: Tables, command: OfferPlan, digest: str, builds: tuple[str, ...]) -> None:
    """An entry that no longer stands, or names no builds, keeps its age, and gets the new charges."""
    entry = tables.plans.get(name := name_of(command.problem_id, digest, command.order))
    if entry is None:
        lines, came = len(command.source.splitlines()), protocols.arrival(tables, command.problem_id)
        entry = IndexedPlan(digest, command.order, command.charges, tables.meta.version, lines, came)
        family, latest = family_of(command.problem_id), (digest, command.bearings)
        others = (other for other in tables.latest_plans.get(family) or () if other != latest)
        tables.latest_plans.put(family, [latest, *others][:LATEST_PLANS])
        note_plan(tables, command.problem_id)
    elif stands(tables, entry) and (entry.builds or not builds):
        return
    elif entry.builds:
        tables.relied.put(name, (tables.relied.get(name) or {}) | dict.fromkeys(entry.builds, command.key))
    if builds:
        entry = replace(entry, charges=command.charges, builds=builds, era=tables.meta.restored_at)
    for build in builds:  # One that has only priced can be withdrawn too.
        credit(tables, build)
    tables.plans.put(name, entry)


def stands(tables: Tables, entry: IndexedPlan) -> bool:
    """Whether an entry of an index may be served. Until something has been doubted, all may."""
    meta = tables.meta
    if not meta.generation:
        return True
    if proof_of(tables, entry.digest) is None:
        return False
    builds, era = set(entry.builds), entry.era
    if not builds:  # It is from before format 7, so any build that had proved it by then may have priced it.
        for proof in (proof for proof in tables.texts[entry.digest].proofs if not proof.order):
            builds, era = builds | {proof.checker_build, proof.rechecker_build}, proof.era
    return tables.format < 7 or (builds.isdisjoint(meta.withdrawn) and era == meta.restored_at)


def still_stands(tables: Tables, problem_id: ProblemId, copy: IndexedPlan) -> bool:
    """Whether an answer's copy of an entry may be served. The entry may have been priced again since."""
    if not tables.meta.generation:
        return True
    entry = tables.plans[name_of(problem_id, copy.digest, copy.order)]
    return entry.charges == copy.charges and stands(tables, entry)


def standing(tables: Tables, problem_id: ProblemId) -> list[IndexedPlan]:
    """Cheapest first, and then by delay and age."""
    entries = tables.plans.values(f"{problem_id}/")
    trusted = (entry for entry in entries if stands(tables, entry))
    return sorted(trusted, key=lambda entry: (*rank(entry.charges), entry.number))


def rank(charges: Charges) -> tuple[int, int]:
    """Price and delay. By default an answer takes the least."""
    return charges.price, charges.delay or 0


def chosen(entries: list[IndexedPlan], question: api.Question, origin: Origin) -> IndexedPlan | None:
    """The one that answers for the origin. The entries are in the order of `standing`."""

    def place(entry: IndexedPlan) -> tuple[int, ...]:
        return question.rank(*rank(entry.charges), entry.lines)

    limits = question.limits
    admitted = sorted((entry for entry in entries if limits.admit(entry.charges)), key=place)
    for entry in admitted:
        is_close = 100 * place(admitted[0])[0] > (100 - WORTH_A_CHANGE) * place(entry)[0]
        if is_close and (entry.digest, entry.order) == origin.installed:
            return entry
    return admitted[0] if admitted else None


def is_beaten(charges: Charges, others: Iterable[Charges]) -> bool:
    """Whether one of the others is at least as good under any limits."""
    return any(all((a or 0) <= (b or 0) for a, b in zip(one, charges, strict=True)) for one in others)


def front_of(tables: Tables, problem_id: ProblemId) -> list[IndexedPlan]:
    front: list[IndexedPlan] = []
    for entry in standing(tables, problem_id):
        if not is_beaten(entry.charges, (other.charges for other in front)):
            front = [*(other for other in front if not is_beaten(other.charges, [entry.charges])), entry]
    return front


def note_plan(tables: Tables, problem_id: ProblemId) -> None:
    """It keeps more problems than one request has, so the latest that is not a request's own is there."""
    family = family_of(problem_id)
    others = [one for one in tables.last_planned.get(family) or () if one[0] != problem_id]
    tables.last_planned.put(family, [(problem_id, tables.counts.requests), *others[:MAX_NETWORK_NODES]])
    if tables.format >= 7:
        tables.planned.put(family, (tables.planned.get(family) or 0) + 1)


def tie(tables: Tables, key: str, other: str) -> None:
    """Let any dispute of `key`, past or future, be one of `other` too, as soon as each has a pass."""
    if tables.falls_with.get(name := f"{key}/{other}") is None:
        tables.falls_with.put(name, other)
        pass_on(tables, key, other)


def note_shown(tables: Tables, origins: Origins, *, is_new: bool) -> None:
    """Alike origins share one entry of an index, and under another tariff each needs its own ranks.

    An answer that is not new takes no other's place.
    """
    for origin in origins.each if tables.format >= 7 else ():
        shown = tables.shown_plans.get(name := _name(origin.problem_id, origin.nodes, origin.name)) or []
        has_room = is_new or len(shown) < SHOWN_PLANS
        if origin.plan and has_room and (hint := (origin.plan.digest, origin.ranks)) not in shown:
            tables.shown_plans.put(name, [hint, *shown][:SHOWN_PLANS])


def _name(problem_id: ProblemId, nodes: Iterable[str], origin: str) -> str:
    return f"{family_of(problem_id)}/{origin}/{text_digest(' '.join(sorted(nodes)))}"


def priced_by(tables: Tables, build: str) -> Iterator[Read]:
    """The answers whose plans it priced on another build's proof. Their keys do not rely on it."""
    for name, entry in tables.plans.items():
        yield ("plan", name, ""), 1, "", ""
        if build not in (*entry.builds, *(tables.relied.get(name) or ())):
            continue
        proofs = tables.texts[entry.digest].proofs
        if any(build in (proof.checker_build, proof.rechecker_build) for proof in proofs):
            continue
        for handed, answer in tables.handed.items(f"{proofs[0].key}/"):
            record = tables.old_requests.get(answer)
            each = record.origins.each if record and record.origins else ()
            held = (name_of(o.problem_id, o.plan.digest, o.plan.order) for o in each if o.plan)
            yield ("plan", name, handed), 1 + len(each), "", answer if name in held else ""
