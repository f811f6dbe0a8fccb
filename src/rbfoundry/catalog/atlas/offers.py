"""Saving an admitted text with its proofs, and putting it in the indexes of the problems that it serves.

A plan's proof is kept under its text and key, so it holds for every tariff. Nothing here reads a network.
"""

from collections.abc import Sequence
from itertools import combinations

from msgspec import Raw, msgpack
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.atlas import fronts, proofs, repeats, starts
from rbfoundry.catalog.commands import Offer, PlanListing
from rbfoundry.catalog.records import Indexed, ProofRecord, Text, costs_of, plan_digest, text_digest
from rbfoundry.catalog.tables import Tables
from rbfoundry.catalog.verdicts.batches import credit
from rbfoundry.catalog.verdicts.disputes import tie
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem, ProblemId, family_of, is_on_network, signed_twin
from rbfoundry.language.parse import is_signed

LATEST_PLANS = 128
"""Of a family, that are tried under a new tariff."""
_MOST_MODELS = 2 * api.MAX_MODELS


def save(tables: Tables, command: Offer) -> bool:
    """Returns whether the text is proven."""
    plan, evidence = command.plan, command.evidence
    source = plan.source if plan else evidence[0].verdict.source
    digest = plan_digest(plan.key, source) if plan else text_digest(source)
    earlier = tables.texts.get(digest)
    if earlier or command.job:
        evidence = tuple(proofs.as_first_saved(tables, piece) for piece in evidence)
    made = [
        proof for piece in evidence if (proof := proofs.save_evidence(tables, command.stamp.worker, piece))
    ]
    text = earlier or Text(source, (), command.offered)
    if earlier and tables.meta.generation and tables.format >= 9 and not _stands(tables, digest, command):
        tables.meta.review_again()
    if made and not (plan and proofs.proof_of(tables, digest)):
        tables.counts.proven += earlier is None
        new = (replace(proof, order=plan.order) if plan else proof for proof in made)
        text = replace(text, proofs=tuple(dict.fromkeys([*text.proofs, *new])))
        tables.texts.put(digest, text)
        if earlier and tables.meta.generation:  # It may stand again in any index that holds it.
            tables.known.forget()
    entry = Indexed(digest, (), len(source.splitlines()), offered=text.offered, grown=command.grown)
    entry = replace(entry, arrival=command.arrival or 0.0)
    if plan:
        return len(made) == len(evidence) and _index_plan(tables, entry, plan, made)
    if made:
        _index_protocol(tables, replace(entry, savings=command.savings), text, made)
    return proofs.found(tables, digest, tuple(piece.verdict.model for piece in evidence)) is not None


def _stands(tables: Tables, digest: str, command: Offer) -> bool:
    """Otherwise this offer may bring back old answers that hold the text, which then need their live runs."""
    if (plan := command.plan) is None:
        return (
            proofs.found(tables, digest, tuple(piece.verdict.model for piece in command.evidence)) is not None
        )
    entry = tables.fronts.get(fronts.name_of(plan.problem_id, digest, plan.order))
    return fronts.stands(tables, plan.problem_id, entry) if entry else bool(proofs.proof_of(tables, digest))


def _index_protocol(tables: Tables, entry: Indexed, text: Text, made: Sequence[ProofRecord]) -> None:
    """Proofs under other models may have come by themselves, as they do when a text is proved again."""
    size, together = made[0].model.n, {proof.model for proof in made}
    signed = is_signed(text.source)
    repeats.note_protocol(tables, size)
    proven = dict.fromkeys(proof.model for proof in (*made, *text.proofs))
    models = [model for model in proven if isinstance(model, Model) and model.n == size][:_MOST_MODELS]
    for count in range(1, api.MAX_MODELS + 1):
        for subset in combinations(models, count):
            if signed and not any(model.liars for model in subset):
                continue  # No request without liars is signed.
            problem_id = Problem.of_models(subset, signed).id
            # Only one offer under all these models shows that the text is the same protocol under each.
            is_one = together.issuperset(subset) or tables.fronts.get(
                fronts.name_of(problem_id, entry.digest)
            )
            if is_one and (protocol := proofs.found(tables, entry.digest, subset)):
                savings = entry.savings and entry.savings[:size]
                _index(tables, problem_id, replace(entry, costs=protocol.costs, savings=savings))


def _index_plan(tables: Tables, entry: Indexed, plan: PlanListing, made: Sequence[ProofRecord]) -> bool:
    if proofs.proof_of(tables, entry.digest) is None:
        return False
    tie(tables, plan.key, plan.twins)
    builds = {
        *plan.builds,
        *(build for proof in made for build in (proof.checker_build, proof.rechecker_build)),
    }
    if proofs.proof_of(tables, entry.digest) is None or not builds.isdisjoint(tables.meta.withdrawn):
        return False
    name = fronts.name_of(plan.problem_id, entry.digest, plan.order)
    if (earlier := tables.fronts.get(name)) is None:
        family, latest = family_of(plan.problem_id), (entry.digest, Raw(msgpack.encode(plan.bearings)))
        others = (other for other in tables.latest_plans_unread.get(family) or () if other != latest)
        tables.latest_plans_unread.put(family, [latest, *others][:LATEST_PLANS])
        repeats.note_plan(tables, plan.problem_id)
    elif not fronts.stands(tables, plan.problem_id, earlier):
        tables.relied.put(name, (tables.relied.get(name) or {}) | dict.fromkeys(earlier.builds, plan.key))
    priced = replace(entry, costs=costs_of(plan.charges), order=plan.order, builds=tuple(sorted(builds)))
    _index(tables, plan.problem_id, replace(priced, era=tables.meta.restored_at))
    if tables.plan_homes.get(plan.key) is None:
        tables.plan_homes.put(plan.key, (plan.problem_id, plan.problem.ranks[0]))
    return True


def _index(tables: Tables, problem_id: ProblemId, entry: Indexed) -> None:
    """An entry that stands is left alone. One that does not gets the new costs, and keeps the rest."""
    tables.touch("cell", problem_id, is_of_plans=is_on_network(problem_id))
    twin = signed_twin(problem_id)
    if not is_on_network(twin) and next(tables.asked.items(f"{family_of(twin)}/"), None):
        tables.touch("cell", twin)
    earlier = tables.fronts.get(name := fronts.name_of(problem_id, entry.digest, entry.order))
    if earlier is None:
        search = tables.searches.get(problem_id)
        arrival = entry.arrival or (search.effort.seconds if search else 0.0)
        entry = replace(entry, number=tables.meta.revision, arrival=arrival)
        if tables.meta.lists_sizes and not is_on_network(problem_id):
            starts.note_protocol(tables, Problem.named(problem_id), entry.digest)
    elif fronts.stands(tables, problem_id, earlier):
        return
    else:
        entry = replace(earlier, costs=entry.costs, builds=entry.builds, era=entry.era)
    for build in entry.builds:  # One that has only priced can be withdrawn too.
        credit(tables, build)
    tables.fronts.put(name, entry)
