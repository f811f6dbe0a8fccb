"""A saved verdict counts again once its accounts balance or its trace replays, and the re-checker agrees."""

from dataclasses import replace

from rbfoundry.core.adversary import Faults
from rbfoundry.core.problem import Problem
from rbfoundry.core.verdict import Reason, Verdict
from rbfoundry.language.canonical import KeyTooHard, key_of
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import charges
from rbfoundry.proof.prove import PlanVerdict, confirm, confirm_plan


def confirm_saved(saved: Verdict, checked: str, text: str, faults: Faults, seconds: float) -> Verdict:
    """`checked` is the text that the verdict was for, and `text` any spelling of it."""
    return confirm(text, _validated(saved, checked, text, faults), seconds=seconds)


def confirm_saved_plan(saved: Verdict, checked: str, problem: Problem, seconds: float) -> PlanVerdict:
    adversary = problem.adversary
    verdict = _validated(saved, checked, checked, adversary)
    first = PlanVerdict(verdict, charges(parse(checked, adversary), adversary, problem.network))
    return confirm_plan(checked, problem, first, seconds=seconds)


def _validated(saved: Verdict, checked: str, text: str, faults: Faults) -> Verdict:
    protocol = parse(checked, faults)
    try:
        keys = {key_of(protocol, faults), key_of(parse(text, faults), faults)}
    except KeyTooHard:  # It is older than that limit. The re-checker still proves the text itself.
        keys = {saved.key}
    if keys != {saved.key} or saved.faults != faults:
        return replace(
            saved.doubted(Reason.ERROR, "the saved verdict is for another text or model"), faults=faults
        )
    if flaw := saved.flaw(protocol):
        return saved.doubted(Reason.UNBALANCED, flaw)
    return saved
