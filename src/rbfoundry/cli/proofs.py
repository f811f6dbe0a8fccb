"""Proves a protocol or a group's plans for a controller's use, which `bundle` and `node` both need."""

from collections.abc import Sequence
from pathlib import Path

from rbfoundry.controller.bundle import Bundle, OriginPlan, Proof, check_runs_on, runnable
from rbfoundry.controller.changes import check_quorums
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.core.verdict import Outcome, Verdict
from rbfoundry.language.fit import misfit
from rbfoundry.language.parse import parse, read_source
from rbfoundry.proof.prove import DEFAULT_SECONDS, prove, prove_plan


class Unproven(InputError):
    def __init__(self, message: str, outcome: Outcome) -> None:
        super().__init__(message)
        self.outcome = outcome


def prove_bundle(path: Path, models: Sequence[Model], seconds: float = DEFAULT_SECONDS) -> Bundle:
    return prove_text(read_source(path), models, seconds, str(path))


def prove_text(
    source: str, models: Sequence[Model], seconds: float = DEFAULT_SECONDS, name: str = "the protocol"
) -> Bundle:
    runnable(source, models)
    proofs = (
        _proof(prove(source, model, seconds=seconds), f"{name} is not verified for n={model.n}")
        for model in models
    )
    return Bundle(source, models[0].n, tuple(proofs))


def prove_plans(plans: Sequence[OriginPlan], problem: Problem, seconds: float = DEFAULT_SECONDS) -> Bundle:
    """Needs one plan for each node of the network. Whatever is quick to refuse comes before the proofs."""
    check_quorums(problem.adversary, problem.network)
    for plan in plans:
        if found := misfit(plan.source, plan.ranks, problem):
            raise InputError(f"from {plan.ranks[0][:64]}, {found.detail}")
        ranked = problem.ranked(plan.ranks)
        check_runs_on(parse(plan.source, ranked.adversary), ranked.network, problem.faults)
    origins = [plan.ranks[0] for plan in plans]
    if wrong := [node for node in problem.ranks if origins.count(node) != 1]:
        what = "several plans" if wrong[0] in origins else "no plan"
        raise InputError(
            f"{wrong[0]} has {what}: expected one for each node, since every member runs them all"
        )
    plans, proofs = sorted(plans, key=lambda plan: plan.ranks), []
    for plan in plans:
        verdict = prove_plan(plan.source, problem.ranked(plan.ranks), seconds=seconds).verdict
        proofs.append(_proof(verdict, f"the plan from {plan.ranks[0]} is not verified"))
    return Bundle("", problem.n, tuple(proofs), tuple(plans))


def _proof(verdict: Verdict, complaint: str) -> Proof:
    faults = verdict.faults
    if verdict.outcome is not Outcome.VERIFIED or not verdict.rechecked:
        why = f"it violates {verdict.violation}" if verdict.violation else verdict.detail
        raise Unproven(f"{complaint} with {faults.fault}: {why}", verdict.outcome)
    adversary = None if isinstance(faults, Model) else faults
    return Proof(faults.fault, verdict.key, verdict.messages, verdict.steps, adversary)
