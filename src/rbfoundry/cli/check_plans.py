"""`check --network`: plans from protocol files or from saved answers, against the network as it is now."""

from collections.abc import Callable, Sequence
from contextlib import nullcontext
from functools import partial
from pathlib import Path
from typing import Any

import click

from rbfoundry import api
from rbfoundry.cli.checking import (
    EXIT_CODES,
    LOCAL_SECONDS,
    NO_FIT,
    Checked,
    local_checker,
    on_cluster,
    print_details,
    print_outcome,
    signing,
)
from rbfoundry.cli.connect import connected
from rbfoundry.cli.files import Fitting, Plan, fit_plan, lack_in_words, read_plan_file
from rbfoundry.cli.terminal import paragraph, print_json, printable, status_line
from rbfoundry.client import Client
from rbfoundry.core.problem import Problem
from rbfoundry.core.verdict import faults_to_json
from rbfoundry.explain.words import counted
from rbfoundry.language.cost import floodable
from rbfoundry.language.fit import Misfit
from rbfoundry.language.lint import slips
from rbfoundry.language.stated_ranks import overridden
from rbfoundry.language.tariff import Charges, undelayed
from rbfoundry.proof.prove import PlanVerdict, check_plan, confirm_plan


def check_plans(
    files: Sequence[Path],
    problem: Problem,
    options: dict[str, Any],
    cluster: str | None,
    *,
    has_ranks: bool,
    as_json: bool,
) -> set[int]:
    """Returns an exit code for each kind of result. Bad input in any file stops it before the first check."""
    saved = {path: read_plan_file(path) for path in files}
    plans = [
        (path, plan, fit_plan(path, plan, problem, has_ranks)) for path in files for plan in saved[path].plans
    ]
    for warning in problem.warnings if as_json else ():
        click.echo(f"warning: {warning}", err=True)
    with connected(cluster, None) if cluster is not None else nullcontext() as client:
        codes = _check_each(plans, problem, partial(_decide, client, options), as_json)
    for path, (_, unserved) in saved.items():
        if unserved:
            codes.add(EXIT_CODES["inconclusive"])
            outcome = click.style("INCOMPLETE", fg="yellow", bold=True)
            click.echo(f"{outcome}: {lack_in_words(path, unserved)}.", err=as_json)
    return codes


def _check_each(
    plans: Sequence[tuple[Path, Plan, Fitting | Misfit]],
    problem: Problem,
    decide: Callable[[str, Fitting], PlanVerdict],
    as_json: bool,
) -> set[int]:
    codes, checked = set(), []
    for path, plan, fit in plans:
        ranks = fit.problem.ranks if isinstance(fit, Fitting) else plan.ranks or problem.ranks
        subject = f"{path} from {ranks[0]} under {problem.adversary.fault}"
        fields: dict[str, Any] = {
            "origin": ranks[0],
            "ranks": ranks,
            "warnings": problem.warnings,
            "assumes": problem.assumption,
            "file": str(path),
        }
        if isinstance(fit, Misfit):
            codes.add(NO_FIT)
            _print_misfit(
                fit, subject, fields | {"model": faults_to_json(problem.adversary)["model"]}, as_json
            )
            continue
        notes = overridden(plan.source, ranks) + slips(fit.protocol, fit.problem.adversary)
        for note in notes:
            click.echo(printable(f"note: {path} from {ranks[0]}: {note}"), err=True)
        verdict, charges = result = decide(plan.source, fit)
        codes.add(EXIT_CODES[verdict.outcome])
        if as_json:
            fields |= {"floodable": floodable(fit.protocol, verdict.faults), "notes": notes} | signing(
                fit.protocol
            )
            print_json(verdict.to_json() | charges._asdict() | fields)
            continue
        print_outcome(verdict, subject, _costs(result))
        checked.append(Checked(f"{path} from {ranks[0]}", fit.protocol, verdict, ranks))
    if not as_json:
        print_details(checked, len(plans) - len(checked), problem.warnings)
        if not any(one.verdict.outcome == "verified" and one.verdict.rechecked for one in checked):
            paragraph(problem.assumption)  # A pass has said so among its assumptions.
    return codes


def _decide(client: Client | None, options: dict[str, Any], text: str, fit: Fitting) -> PlanVerdict:
    (problem, protocol), seconds = fit, options["seconds"] or LOCAL_SECONDS
    with status_line() as show:
        if client:
            question = api.CheckQuestion(text).about(problem)
            verdict, fields = on_cluster(client, question, protocol, problem.adversary, options, show)
            if fields.get("price") is None:
                return PlanVerdict(verdict, undelayed(protocol, problem.network))
            return PlanVerdict(verdict, Charges(*(fields[name] for name in Charges._fields)))
        first = check_plan(text, problem, checker=local_checker(options, show), seconds=seconds)
        if options["no_recheck"]:
            return first
        show("re-checking")
        return confirm_plan(text, problem, first, seconds=seconds)


def _print_misfit(found: Misfit, subject: str, fields: dict[str, Any], as_json: bool) -> None:
    if as_json:
        print_json({"verdict": "error", "reason": "does-not-fit", **found._asdict(), **fields})
    else:
        outcome = click.style("DOES NOT FIT", fg="red", bold=True)
        click.echo(f"{outcome}: " + printable(f"{subject}: {found.detail}."))


def _costs(result: PlanVerdict) -> str:
    verdict, (price, delay, most_sends) = result
    return (
        f"price {price}, delay {delay} ms, {counted(verdict.messages, 'message')} of which one node sends at "
        f"most {most_sends}, {counted(verdict.steps or 0, 'step')}"
    )
