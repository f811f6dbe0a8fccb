"""Reads the files that several commands take. An error names the file."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Annotated, Any, NamedTuple

import click
import msgspec

from rbfoundry.cli.terminal import printable
from rbfoundry.core.adversary import Adversary, Faults
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import Protocol
from rbfoundry.core.trace import Trace
from rbfoundry.language.fit import Misfit, misfit
from rbfoundry.language.parse import parse, read_source
from rbfoundry.language.stated_ranks import stated_ranks
from rbfoundry.language.tariff import require_links
from rbfoundry.system.json_fields import require_distinct_fields

MAX_SAVED = 16 << 20  # characters in a command's saved output

_Names = Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]


class Failure(NamedTuple):
    """What a failed `check --json` printed. Nothing in it has been replayed."""

    model: Model
    trace: Trace
    violation: Any


class PlanFailure(NamedTuple):
    """The same for a plan on a network."""

    faults: tuple[str, ...]
    ranks: tuple[str, ...]
    adversary: Adversary | None
    trace: Trace
    violation: Any


class Plan(NamedTuple):
    source: str
    ranks: tuple[str, ...] | None = None


class PlanFile(NamedTuple):
    """`unserved` are the origins that a saved answer was asked for, and has no plan from."""

    plans: list[Plan]
    unserved: tuple[str, ...] = ()


class Fitting(NamedTuple):
    """`problem` has the plan's ranks."""

    problem: Problem
    protocol: Protocol


class _SavedPlan(msgspec.Struct):
    source: str
    ranks: _Names
    origin: str | None = None


class _Answer(msgspec.Struct):
    plans: list[_SavedPlan] | None = None
    unserved: tuple[str, ...] = ()


class _NamedFaults(msgspec.Struct):
    faults: _Names


class _FailedPlan(msgspec.Struct):
    model: _NamedFaults
    ranks: _Names
    adversary: list[Any] | None = None


@contextmanager
def naming(place: object) -> Iterator[None]:
    """Puts the place before the message of any bad input."""
    try:
        yield
    except InputError as error:
        raise InputError(f"{printable(str(place))}: {error}") from None


def read_protocol(path: Path | str, model: Faults) -> tuple[str, Protocol]:
    text = read_source(path)
    with naming(path):
        return text, parse(text, model)


def read_plans(path: Path | str) -> list[Plan]:
    return read_plan_file(path).plans


def lack_in_words(path: Path, unserved: tuple[str, ...]) -> str:
    return printable(f"{path} is a partial answer, with no plan from {', '.join(unserved)[:2000]}")


def read_plan_file(path: Path | str) -> PlanFile:
    """The plans in what `search --json` printed, or else the one in a protocol file, which has no ranks."""
    name = printable(str(path))
    text = read_source(path, MAX_SAVED)
    if not (name.lower().endswith(".json") or text.lstrip().startswith("{")):
        return PlanFile([Plan(text)])
    expected = f"{name}: expected a protocol, or the output of `search --network --json`"
    try:
        answer = msgspec.json.decode(text, type=_Answer)
        require_distinct_fields(text)
    except (RecursionError, ValueError, msgspec.DecodeError) as error:
        raise InputError(f"{expected}: {error}") from None
    if not (plans := answer.plans):
        raise InputError(f"{expected}: this has no plans")
    for number, plan in enumerate(plans, 1):
        if plan.origin not in (None, plan.ranks[0]):
            raise InputError(f"{name}: plan {number}: its origin is not the first of its ranks")
    return PlanFile([Plan(plan.source, plan.ranks) for plan in plans], answer.unserved)


def fit_plan(path: Path, plan: Plan, problem: Problem, has_ranks: bool) -> Fitting | Misfit:
    """A saved plan that no longer fits is a finding, but a protocol file that does not is bad input."""
    if plan.ranks is None:
        with naming(path):
            if not has_ranks and (stated := stated_ranks(plan.source, problem.ranks)):
                with naming("the --ranks in its comment"):
                    problem = problem.ranked(stated)
            protocol = parse(plan.source, problem.adversary)
            require_links(protocol, problem.network)
            return Fitting(problem, protocol)
    if has_ranks:
        raise InputError(f"the plans in {printable(str(path))} have their own ranks, so leave out --ranks")
    with naming(f"{path}: the plan from {plan.ranks[0][:64]}"):
        if found := misfit(plan.source, plan.ranks, problem):
            return found
        ranked = problem.ranked(plan.ranks)
        return Fitting(ranked, parse(plan.source, ranked.adversary))


def fitting_plans(
    path: Path, file: PlanFile, problem: Problem, has_ranks: bool
) -> Iterator[tuple[str, Problem]]:
    """Each text, with the problem in its ranks. A plan that does not fit is bad input."""
    if file.unserved:
        click.echo(f"warning: {lack_in_words(path, file.unserved)}", err=True)
    for plan in file.plans:
        if isinstance(fit := fit_plan(path, plan, problem, has_ranks), Misfit):
            with naming(f"{path}: from {(plan.ranks or problem.ranks)[0][:64]}"):
                raise InputError(fit.detail)
        yield plan.source, fit.problem


def read_failure(path: Path, model: Model | None = None) -> Failure:
    """One under a threshold model. `model` stands in if the file names none."""
    with _failed_check(path) as saved:
        if _is_of_plan(saved):
            raise InputError("this is of a plan on a network")
        return _threshold_failure(saved, model)


def read_any_failure(path: Path) -> Failure | PlanFailure:
    with _failed_check(path) as saved:
        if not _is_of_plan(saved):
            return _threshold_failure(saved, None)
        plan = msgspec.convert(saved, _FailedPlan)
        adversary = None if plan.adversary is None else Adversary.from_json(len(plan.ranks), plan.adversary)
        trace = Trace.from_json(saved["trace"])
        return PlanFailure(plan.model.faults, plan.ranks, adversary, trace, saved.get("violation"))


def _is_of_plan(saved: dict[str, Any]) -> bool:
    return isinstance(saved.get("model"), dict) and "faults" in saved["model"]


def _threshold_failure(saved: dict[str, Any], model: Model | None) -> Failure:
    model = msgspec.convert(saved["model"], Model) if "model" in saved else model
    if model is None:
        raise InputError("this has no model")
    return Failure(model, Trace.from_json(saved["trace"]), saved.get("violation"))


@contextmanager
def _failed_check(path: Path) -> Iterator[dict[str, Any]]:
    """The first object with a trace, since `check` prints one for each file or plan. Errors name the file."""
    expected = f"{printable(str(path))}: expected the output of a failed `check --json`: "
    text = read_source(path, MAX_SAVED)
    try:
        objects = msgspec.json.Decoder(dict[str, Any]).decode_lines(text)
        require_distinct_fields(text)
        if (saved := next((one for one in objects if one.get("trace") is not None), None)) is None:
            raise InputError("this has no trace")
        yield saved
    except (KeyError, TypeError, ValueError, RecursionError, msgspec.DecodeError) as error:
        raise InputError(f"{expected}{error}") from None
