"""Proves a protocol or a group's plans, and bundles them for controllers, with what was proved."""

from collections.abc import Sequence
from hashlib import sha256
from pathlib import Path

import msgspec

from rbfoundry.controller.bundle import Bundle, OriginPlan, Proof, check_runs_on, runnable
from rbfoundry.controller.certificates.changes import check_quorums
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.core.verdict import Verdict
from rbfoundry.language.fit import misfit
from rbfoundry.language.parse import parse, read_source
from rbfoundry.proof.prove import DEFAULT_SECONDS, prove, prove_plan, require_proven

_proven: dict[bytes, Proof] = {}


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
    plans = sorted(plans, key=lambda plan: plan.ranks)
    proofs = [_plan_proof(plan.source, problem.ranked(plan.ranks), seconds) for plan in plans]
    return Bundle("", problem.n, tuple(proofs), tuple(plans))


def _plan_proof(source: str, ranked: Problem, seconds: float) -> Proof:
    """A verdict depends on the text and the placements alone, so alike origins and groups share one."""
    subject = sha256(repr((source, ranked.n, ranked.adversary.placements)).encode()).digest()
    if subject not in _proven:
        verdict = prove_plan(source, ranked, seconds=seconds).verdict
        _proven[subject] = _proof(verdict, f"the plan from {ranked.ranks[0]} is not verified")
    return msgspec.structs.replace(_proven[subject], fault=ranked.adversary.fault, adversary=ranked.adversary)


def _proof(verdict: Verdict, complaint: str) -> Proof:
    require_proven(verdict, complaint)
    faults = verdict.faults
    adversary = None if isinstance(faults, Model) else faults
    return Proof(faults.fault, verdict.key, verdict.messages, verdict.steps, adversary)
