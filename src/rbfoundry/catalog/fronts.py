"""Proven protocols, and the index that answers a request at once.

A text enters only with the checker's pass and the re-checker's agreement on those exact characters. Whether
its proofs still stand is asked again at every read, so a dispute or a withdrawal rewrites nothing.
"""

from collections.abc import Iterator, Sequence
from itertools import combinations

from rbfoundry import api
from rbfoundry.catalog import batches, verdicts
from rbfoundry.catalog.commands import Known
from rbfoundry.catalog.disputes import is_disputed
from rbfoundry.catalog.parcels import wrap
from rbfoundry.catalog.records import (
    Evidence,
    ProofRecord,
    Text,
    family_of,
    scope_of,
    text_digest,
    unpack_body,
)
from rbfoundry.catalog.tables import Tables, place
from rbfoundry.core.model import Model

MAX_SEEDS = 24

Models = tuple[Model, ...]


def save_evidence(tables: Tables, worker: str, evidence: Evidence) -> ProofRecord | None:
    """Save an admitted verdict with its re-check. Returns the proof that they make, if they make one."""
    verdict, recheck = evidence.verdict, evidence.recheck
    batches.save(tables, worker, wrap([verdict], [None], compress=False))
    if recheck is None or verdict.outcome != "verified" or verdict.build in tables.meta.withdrawn:
        return None
    if not verdicts.save_recheck(tables, verdict, recheck, "disagreement"):
        return None
    body = unpack_body(verdict.body)
    costs = body["messages"], body["steps"], body["states"]
    return ProofRecord(verdict.key, verdict.model, *costs, verdict.build, recheck.build, verdict.body)


def offer(tables: Tables, worker: str, evidence: Sequence[Evidence]) -> list[str]:
    """Save admitted evidence on a discovered text. Returns the scopes whose fronts it changed."""
    source = evidence[0].verdict.source
    proofs = [proof for piece in evidence if (proof := save_evidence(tables, worker, piece))]
    if not proofs:
        return []
    digest = text_digest(source)
    earlier = tables.texts.get(digest)
    tables.counts.proven += earlier is None
    kept = earlier.proofs if earlier else ()
    tables.texts.put(digest, Text(source, (*kept, *(proof for proof in proofs if proof not in kept))))
    models = [proof.model for proof in proofs]
    subsets = [subset for size in range(len(models)) for subset in combinations(models, size + 1)]
    return [scope_of(subset) for subset in subsets if _index(tables, digest, subset)]


def _index(tables: Tables, digest: str, models: Models) -> bool:
    new = found(tables, digest, models)
    if new is None:
        return False
    for other, old in front(tables, models):
        if old.messages <= new.messages and old.steps <= new.steps:
            return other == digest
    tables.fronts.put(f"{scope_of(models)}/{place(new.messages)}/{place(new.steps)}/{digest}", digest)
    return True


def proof_stands(tables: Tables, proof: ProofRecord) -> bool:
    builds = {proof.checker_build, proof.rechecker_build}
    return builds.isdisjoint(tables.meta.withdrawn) and not is_disputed(tables, proof.key)


def found(tables: Tables, digest: str, models: Models) -> api.Found | None:
    """The text as an engineer gets it, if a proof of it stands under each model."""
    text = tables.texts.get(digest) or Text("", ())
    standing = {proof.model: proof for proof in reversed(text.proofs) if proof_stands(tables, proof)}
    if not standing.keys() >= set(models):
        return None
    proofs = [standing[model] for model in models]
    return api.Found(
        key=proofs[0].key,
        messages=max(proof.messages for proof in proofs),
        steps=max(proof.steps for proof in proofs),
        source=text.source,
        proofs=tuple(_shown(tables, proof) for proof in proofs),
    )


def _shown(tables: Tables, proof: ProofRecord) -> api.Proof:
    runs = tables.live.get(proof.key)
    builds = proof.checker_build, proof.rechecker_build
    return api.Proof(
        proof.model.fault, proof.key, proof.steps, proof.states, *builds, runs[-1] if runs else None
    )


def front(tables: Tables, models: Models) -> list[tuple[str, api.Found]]:
    """The texts, with their digests, that no other beats on both messages and steps, cheapest first."""
    best: list[tuple[str, api.Found]] = []
    for key, digest in tables.fronts.items(f"{scope_of(models)}/"):
        steps = int(key.split("/")[-2], 16)
        if (not best or steps < best[-1][1].steps) and (protocol := found(tables, digest, models)):
            best.append((digest, protocol))
    return best


def known(tables: Tables, models: Models) -> Known:
    """What a search can start from: its own front, then the fronts of the nearest group sizes."""
    own = [protocol for _, protocol in front(tables, models)]
    seeds = [(protocol.source, models[0].n) for protocol in own]
    for size in sorted(_other_sizes(tables, models), key=lambda size: abs(size - models[0].n)):
        resized = tuple(Model(size, model.liars, model.crashes, model.uniform) for model in models)
        seeds += [(protocol.source, size) for _, protocol in front(tables, resized)]
        if len(seeds) >= MAX_SEEDS:
            break
    return Known(tuple((protocol.messages, protocol.steps) for protocol in own), tuple(seeds[:MAX_SEEDS]))


def _other_sizes(tables: Tables, models: Models) -> Iterator[int]:
    family, size = f"{family_of(models)}/", 0
    while entry := next(tables.fronts.items(family, start=f"{family}{size + 1:02}"), None):
        size = int(entry[0].split("/")[1])
        if size != models[0].n:
            yield size
