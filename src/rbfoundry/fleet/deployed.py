"""Describes the protocol in a rollout's bundle as an answer would, so that reports can show what runs."""

from collections.abc import Callable

from rbfoundry import api
from rbfoundry.controller.bundle import Bundle, Proof
from rbfoundry.core.model import Model
from rbfoundry.proof.prove import prove


def as_found(bundle: Bundle, show: Callable[[str], api.KeyReport | None]) -> api.Found:
    """`show` gives what the ledger holds under a key."""
    proofs = tuple(_evidence(bundle, proof, show(proof.key)) for proof in bundle.proofs)
    messages, steps = max(one.messages for one in bundle.proofs), max(one.steps for one in proofs)
    return api.Found(proofs[0].key, messages, steps, bundle.source, proofs)


def _evidence(bundle: Bundle, proof: Proof, report: api.KeyReport | None) -> api.Proof:
    """A protocol that the ledger lacks is proved again, since a bundle does not say how it was checked."""
    verdicts = [one.result() for one in report.verdicts if not one.withdrawn] if report else []
    passes = [one for one in verdicts if one.outcome == "verified"]
    rechecks = (
        [one for one in report.rechecks if one.outcome == "verified" and not one.withdrawn] if report else []
    )
    if passes and rechecks:
        verdict, rechecker = passes[-1], rechecks[-1].build
    else:
        verdict = prove(bundle.source, Model.parse(bundle.n, proof.fault))
        rechecker = verdict.recheck_build or ""
    live = report.live[-1] if report and report.live else None
    return api.Proof(proof.fault, proof.key, proof.steps or 0, verdict.states, verdict.build, rechecker, live)
