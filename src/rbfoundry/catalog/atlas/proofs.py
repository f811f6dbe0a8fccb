"""Proofs of texts, and their live runs.

A text has a proof only with the checker's pass and the re-checker's agreement on those exact characters.
Whether a proof still stands is asked at every read, so a dispute, a withdrawal or a restore rewrites nothing.
"""

from typing import Any

from msgspec import Raw
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.records import Evidence, ProofRecord, ProofStart, Text
from rbfoundry.catalog.tables import Tables
from rbfoundry.catalog.verdicts import batches, standing
from rbfoundry.catalog.verdicts.disputes import is_disputed
from rbfoundry.catalog.verdicts.parcels import wrap
from rbfoundry.core.adversary import Faults
from rbfoundry.language.parse import is_signed

PAGE_CHARACTERS = 1 << 20


def save_evidence(tables: Tables, worker: str, evidence: Evidence) -> ProofRecord | None:
    """Save an admitted verdict with its re-check. Returns the proof that they make, if they make one."""
    record, recheck, era = evidence.verdict, evidence.recheck, tables.meta.restored_at
    batches.save(tables, worker, wrap([record], [None], compress=False))
    if recheck is None or record.outcome != "verified" or record.build in tables.meta.withdrawn:
        return None
    if not (verdict := standing.save_recheck(tables, record, recheck, "disagreement", era)):
        return None
    costs = verdict.messages, verdict.steps or 0, verdict.states
    problem = record.plan.problem if record.plan else None
    return ProofRecord(record.key, record.model, *costs, record.build, recheck.build, b"", era, problem)


def as_first_saved(tables: Tables, evidence: Evidence) -> Evidence:
    """A text of the atlas that is proved again does not become the search's own by that."""
    if not is_discovered(tables, evidence.verdict.key):
        return replace(evidence, verdict=replace(evidence.verdict, note=None))
    return evidence


def teaches(tables: Tables, digest: str) -> bool:
    text = tables.plan_texts.get(digest)
    return text is None or is_discovered(tables, text.proofs[0].key)


def is_discovered(tables: Tables, key: str) -> bool:
    entries = tables.keys.get(key)
    return not entries or any(entry.discovered for entry in entries)


def proof_stands(tables: Tables, proof: ProofStart[Any]) -> bool:
    trusted = {proof.checker_build, proof.rechecker_build}.isdisjoint(tables.meta.withdrawn)
    return trusted and proof.era == tables.meta.restored_at and not is_disputed(tables, proof.key)


def proof_of(tables: Tables, digest: str) -> ProofStart[Raw] | None:
    """The first that stands. A plan needs only one, since its digest names its faults too."""
    text = tables.plan_texts.get(digest)
    return next((proof for proof in text.proofs if proof_stands(tables, proof)), None) if text else None


def sources(tables: Tables, digests: tuple[str, ...]) -> list[str]:
    page = list[str]()
    for digest in digests:
        if (text := tables.plan_texts.get(digest)) is None:
            raise api.NotFound(f"there is no text {digest[:64]!r}")
        page.append(text.source)
        if sum(map(len, page)) >= PAGE_CHARACTERS:
            break
    return page


def key_of_plan(tables: Tables, digest: str) -> str:
    """The digest is made from it, so it never changes."""
    key: str | None = tables.known.values.get(digest)
    if key is None:
        tables.known.keep(digest, key := tables.plan_texts[digest].proofs[0].key)
    return key


def found(tables: Tables, digest: str, models: tuple[Faults, ...]) -> api.Found | None:
    """A protocol as an engineer gets it, if a proof of it stands under each model."""
    text = tables.texts.get(digest) or Text("", ())
    by_model = {proof.model: proof for proof in reversed(text.proofs) if proof_stands(tables, proof)}
    if not by_model.keys() >= set(models):
        return None
    proofs = [by_model[model] for model in models]
    return api.Found(
        key=proofs[0].key,
        messages=max(proof.messages for proof in proofs),
        steps=max(proof.steps for proof in proofs),
        source=text.source,
        proofs=tuple(shown(tables, proof) for proof in proofs),
        offered=text.offered,
        signed=is_signed(text.source),
    )


def live_runs(tables: Tables, key: str, rigour: api.Rigour = api.Rigour.FULL) -> list[api.LiveRun]:
    """Those that count, or that did when less rigour was enough."""
    return [run for run in tables.live.get(standing.live_name(tables, key)) or () if run.rigour >= rigour]


def latest_run(tables: Tables, key: str, rigour: api.Rigour = api.Rigour.FULL) -> api.LiveRun | None:
    return next(reversed(live_runs(tables, key, rigour)), None)


def shown(tables: Tables, proof: ProofRecord) -> api.Proof:
    builds = proof.checker_build, proof.rechecker_build
    return api.Proof(
        proof.model.fault, proof.key, proof.steps, proof.states, *builds, latest_run(tables, proof.key)
    )
