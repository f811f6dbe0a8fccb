"""Proven plans, and each problem's index of them with their prices. Nothing here reads a network.

A proof is kept under its text and key, so it holds for every tariff. An index entry adds the order of the
nodes and what the plan costs in one problem. Whether its proof still stands is asked at every read.
"""

from collections.abc import Iterable

from rbfoundry import api
from rbfoundry.catalog import fronts, problems, repeats
from rbfoundry.catalog.commands import GetStarts, OfferPlan, PlanState, Starts
from rbfoundry.catalog.records import IndexedPlan, ProofRecord, Text, plan_digest
from rbfoundry.catalog.tables import Tables
from rbfoundry.core.problem import ProblemId, family_of
from rbfoundry.language.tariff import Charges

LATEST_PLANS = 128
"""Of a family, that are tried under a new tariff."""
PAGE_FAMILIES = 32


def offer(tables: Tables, command: OfferPlan) -> bool:
    """Save an admitted plan. Returns whether it is proven."""
    digest = plan_digest(command.key, command.source)
    if command.evidence:
        if (proof := fronts.save_evidence(tables, command.stamp.worker, command.evidence)) is None:
            return False
        earlier = tables.texts.get(digest)
        tables.counts.proven += earlier is None
        if proof_of(tables, digest) is None:
            text = earlier or Text(command.source, (), command.offered)
            tables.texts.put(digest, Text(text.source, (*text.proofs, proof), text.offered))
    if proof_of(tables, digest) is None:
        return False
    name = f"{command.problem_id}/{digest}/{bytes(command.order).hex()}"
    if tables.plans.get(name) is None:
        marks = (
            tables.meta.version,
            len(command.source.splitlines()),
            fronts.arrival(tables, command.problem_id),
        )
        tables.plans.put(name, IndexedPlan(digest, command.order, command.charges, *marks))
        family, latest = family_of(command.problem_id), (digest, command.bearings)
        others = (other for other in tables.latest_plans.get(family) or () if other != latest)
        tables.latest_plans.put(family, [latest, *others][:LATEST_PLANS])
        repeats.note_plan(tables, command.problem_id)
    if tables.plan_homes.get(command.key) is None:
        tables.plan_homes.put(command.key, (command.problem_id, command.problem.ranks[0]))
    tables.touch("plans", command.problem_id)
    return True


def proof_of(tables: Tables, digest: str) -> ProofRecord | None:
    text = tables.texts.get(digest)
    return (
        next((proof for proof in text.proofs if fronts.proof_stands(tables, proof)), None) if text else None
    )


def standing(tables: Tables, problem_id: ProblemId) -> list[IndexedPlan]:
    """Cheapest first, and then by delay and age. Until something has been doubted, all stand."""
    entries = tables.plans.values(f"{problem_id}/")
    trusted = (entry for entry in entries if not tables.meta.generation or proof_of(tables, entry.digest))
    return sorted(trusted, key=lambda entry: (*rank(entry.charges), entry.number))


def rank(charges: Charges) -> tuple[int, int]:
    """Price and delay. By default an answer takes the least."""
    return charges.price, charges.delay or 0


def is_beaten(charges: Charges, others: Iterable[Charges]) -> bool:
    """Whether one of the others is at least as good under any limits."""
    return any(all((a or 0) <= (b or 0) for a, b in zip(one, charges, strict=True)) for one in others)


def front_of(tables: Tables, problem_id: ProblemId) -> list[IndexedPlan]:
    front: list[IndexedPlan] = []
    for entry in standing(tables, problem_id):
        if not is_beaten(entry.charges, (other.charges for other in front)):
            front = [*(other for other in front if not is_beaten(other.charges, [entry.charges])), entry]
    return front


def shown_front(tables: Tables, entries: list[IndexedPlan], *origins: str) -> api.PlanFront:
    points = (
        api.PlanPoint(
            tables.texts[entry.digest].proofs[0].key, *rank(entry.charges), entry.charges.most_sends
        )
        for entry in entries
        if proof_of(tables, entry.digest)
    )
    return api.PlanFront(origins, tuple(points))


def state(tables: Tables, problem_id: ProblemId) -> PlanState:
    texts = tuple((entry, tables.texts[entry.digest].source) for entry in front_of(tables, problem_id))
    return PlanState(problems.load(tables, problem_id), texts)


def starts(tables: Tables, query: GetStarts) -> Starts:
    """Every threshold protocol of that size counts, since one with more messages may have a lower price."""
    latest = () if query.after else tables.latest_plans.get(query.family) or ()
    proofs = ((digest, proof_of(tables, digest), bearings) for digest, bearings in latest)
    page = Starts([(tables.texts[one].source, proof.key, to) for one, proof, to in proofs if proof], [], None)
    after, proven = query.after, fronts.Fronts(tables)
    for _ in range(PAGE_FAMILIES):
        if (some := next(fronts.problems_after(tables, "", after), None)) is None:
            return page
        after = some.family
        if problem := proven.sizes(some.family).get(query.n):
            models = problem.thresholds
            texts = (proven.found(entry.digest, models) for entry in proven.indexed(problem))
            page.protocols.extend((text.source, models) for text in texts if text)
    return Starts(page.plans, page.protocols, after)
