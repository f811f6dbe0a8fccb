"""The one way by which a text enters the atlas: prove it under each model, and offer the evidence.

Candidates of a search, resized and offered texts, and texts that are proved again all come this way.
"""

import asyncio
from functools import partial
from typing import NamedTuple

from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import Evidence, Proving, ReproveJob, plan_digest
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.language.parse import parse
from rbfoundry.language.resize import savings
from rbfoundry.worker.offload import Unable
from rbfoundry.worker.plans import listing
from rbfoundry.worker.proving import RECHECK_SECONDS, Prover, is_decided, why_open
from rbfoundry.worker.session import Session


class Saved(NamedTuple):
    """A plan has no `evidence` if the ledger had its proof. A text that did not pass has one piece."""

    receipt: c.Receipt
    key: str
    evidence: tuple[Evidence, ...]

    @property
    def is_decided(self) -> bool:
        return all(map(is_decided, self.evidence))


async def index(job: Proving, nice: int, session: Session, prover: Prover) -> Saved:
    """A text that is proved again was decided once, so that job has no time limit, and needs a result."""
    is_redone = isinstance(job, ReproveJob)
    offer = partial(
        c.Offer, session.stamp, job=job.id if is_redone else None, grown=job.grown, offered=job.offered
    )
    if job.problem.is_threshold:
        offer = partial(offer, savings=savings(parse(job.source, job.problem.thresholds[0])))
    else:
        work = partial(listing, job.source, job.problem, job.order)
        plan, is_agreed = await prover.offload.in_child("pricing", work, tuple[c.PlanListing, bool], nice)
        offer = partial(offer, plan=plan)
        if is_agreed and await session.query(c.IsProven(plan_digest(plan.key, job.source))):
            receipt = await session.write(offer(()))
            if receipt.proven:
                return Saved(receipt, plan.key, ())
    evidence = await _evidence(job, nice, prover, None if is_redone else RECHECK_SECONDS)
    if is_redone and not is_decided(evidence[0]):
        raise Unable(f"it was not decided: {why_open(evidence[0])}")
    return Saved(await session.write(offer(evidence)), evidence[0].verdict.key, evidence)


async def _evidence(job: Proving, nice: int, prover: Prover, seconds: float | None) -> tuple[Evidence, ...]:
    """A piece for each model, or only the first that is no pass, since that is kept under another text."""

    async def prove(under: Model | Problem) -> Evidence:
        is_quick = job.quick and not nice
        if (
            is_quick
            and isinstance(under, Model)
            and (quick := await prover.quick_evidence(job.source, under, job.note))
        ):
            return quick
        return await prover.evidence(
            job.source, under, job.note, nice=nice, local=job.local, recheck_seconds=seconds
        )

    each = job.problem.thresholds if job.problem.is_threshold else (job.problem,)
    proofs = [asyncio.ensure_future(prove(under)) for under in each]
    try:
        for proof in asyncio.as_completed(proofs):
            piece = await proof
            if piece.recheck is None or piece.recheck.outcome != "verified":
                return (piece,)
    finally:
        for proof in proofs:
            proof.cancel()
    return tuple(proof.result() for proof in proofs)
