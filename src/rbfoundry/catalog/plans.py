"""Proven plans, and each problem's index of them with their prices. Nothing here reads a network.

A proof is kept under its text and key, so it holds for every tariff. An index entry adds the order of the
nodes and what the plan costs in one problem. Whether its proof and its price still stand is asked at
every read.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import fronts, problems, repeats
from rbfoundry.catalog.commands import OfferPlan, PlanState
from rbfoundry.catalog.records import IndexedPlan, Order, Origin, ProofRecord, Text, plan_digest
from rbfoundry.catalog.tables import Tables
from rbfoundry.catalog.verdicts.batches import credit
from rbfoundry.catalog.verdicts.disputes import tie
from rbfoundry.core.problem import ProblemId, family_of
from rbfoundry.language.tariff import Charges

WORTH_A_CHANGE = 5
"""The percent by which a plan must beat an installed one in what the question prefers, to take its place."""
LATEST_PLANS = 128
"""Of a family, that are tried under a new tariff."""
LONGEST_SEED, SEED_BYTES = 32 << 10, 1 << 20
"""The characters of a plan from which a search may start, and the bytes of all that a coordinator is sent."""


def offer(tables: Tables, command: OfferPlan) -> bool:
    """Save an admitted plan. Returns whether it is proven."""
    digest, builds = plan_digest(command.key, command.source), set(command.builds)
    if command.evidence:
        earlier = tables.texts.get(digest)
        evidence = fronts.as_first_saved(tables, command.evidence) if earlier else command.evidence
        if (proof := fronts.save_evidence(tables, command.stamp.worker, evidence)) is None:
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
        lines, came = len(command.source.splitlines()), fronts.arrival(tables, command.problem_id)
        entry = IndexedPlan(digest, command.order, command.charges, tables.meta.version, lines, came)
        family, latest = family_of(command.problem_id), (digest, command.bearings)
        others = (other for other in tables.latest_plans.get(family) or () if other != latest)
        tables.latest_plans.put(family, [latest, *others][:LATEST_PLANS])
        repeats.note_plan(tables, command.problem_id)
    elif stands(tables, entry) and (entry.builds or not builds):
        return
    elif entry.builds:
        tables.relied.put(name, (tables.relied.get(name) or {}) | dict.fromkeys(entry.builds, command.key))
    if builds:
        entry = replace(entry, charges=command.charges, builds=builds, era=tables.meta.restored_at)
    for build in builds:  # One that has only priced can be withdrawn too.
        credit(tables, build)
    tables.plans.put(name, entry)


def proof_of(tables: Tables, digest: str) -> ProofRecord | None:
    text = tables.texts.get(digest)
    return (
        next((proof for proof in text.proofs if fronts.proof_stands(tables, proof)), None) if text else None
    )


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


def shown_front(
    tables: Tables, problem_id: ProblemId, entries: list[IndexedPlan], *origins: str
) -> api.PlanFront:
    points = (
        api.PlanPoint(
            tables.texts[entry.digest].proofs[0].key, *rank(entry.charges), entry.charges.most_sends
        )
        for entry in entries
        if still_stands(tables, problem_id, entry)
    )
    return api.PlanFront(origins, tuple(points))


def state(tables: Tables, problem_id: ProblemId) -> PlanState:
    texts, offered, size = [], [], 0
    for entry in front_of(tables, problem_id):
        text = tables.texts[entry.digest]
        source = text.source if len(text.source) <= LONGEST_SEED and size < SEED_BYTES else ""
        size += len(source.encode())
        texts.append((entry, source))
        offered += [entry.digest] * text.offered
    return PlanState(problems.load(tables, problem_id), tuple(texts), tuple(offered))
