"""Proves a protocol file for a controller's use, which `bundle` and `node` both need."""

from collections.abc import Sequence
from pathlib import Path

from rbfoundry.controller.bundle import Bundle, Proof, runnable
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Outcome
from rbfoundry.language.parse import read_source
from rbfoundry.proof.prove import DEFAULT_SECONDS, prove


class Unproven(InputError):
    def __init__(self, message: str, outcome: Outcome) -> None:
        super().__init__(message)
        self.outcome = outcome


def prove_bundle(path: Path, models: Sequence[Model], seconds: float = DEFAULT_SECONDS) -> Bundle:
    return prove_text(read_source(path), models, seconds, str(path))


def prove_text(
    source: str, models: Sequence[Model], seconds: float = DEFAULT_SECONDS, name: str = "the protocol"
) -> Bundle:
    runnable(source, list(models))
    proofs = []
    for model in models:
        verdict = prove(source, model, seconds=seconds)
        if verdict.outcome is not Outcome.VERIFIED or not verdict.rechecked:
            why = f"it violates {verdict.violation}" if verdict.violation else verdict.detail
            raise Unproven(
                f"{name} is not verified for n={model.n} with {model.fault}: {why}", verdict.outcome
            )
        proofs.append(Proof(model.fault, verdict.key, verdict.messages, verdict.steps))
    return Bundle(source, models[0].n, tuple(proofs))
