"""`rbfoundry export`: a self-contained evidence folder for a protocol that is verified or has failed."""

import re
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import NoReturn

import click
import msgspec

from rbfoundry.api import Answer, Found, KeyReport, Request, SavedVerdict
from rbfoundry.catalog.outdated import is_outdated
from rbfoundry.cli.checking import signing
from rbfoundry.cli.connect import cluster_options, consulted
from rbfoundry.cli.files import PlanFile, fitting_plans, naming, read_plan_file, read_protocol
from rbfoundry.cli.options import (
    folder_option,
    json_option,
    network_option,
    problem_of,
    ranks_option,
    time_option,
)
from rbfoundry.cli.terminal import print_json, printable
from rbfoundry.client import Client
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.core.verdict import Verdict
from rbfoundry.explain import claims
from rbfoundry.explain.story import by_name, story
from rbfoundry.explain.words import protocol_in_words
from rbfoundry.language.canonical import canonical
from rbfoundry.language.parse import parse
from rbfoundry.proof.portable import portable_files
from rbfoundry.proof.prove import PlanVerdict, prove, prove_plan
from rbfoundry.proof.saved import confirm_saved, confirm_saved_plan
from rbfoundry.recheck.export.claims import RefutedError
from rbfoundry.recheck.export.folder import Evidence, OnNetwork, evidence_files, write_folder

FAILED = 10
INCONCLUSIVE = 20

_Result = tuple[Verdict, Evidence]


@click.command()
@click.argument("what", metavar="[FILE|KEY]", required=False)
@click.option("--n", type=int, help="Nodes in the group, for a FILE.")
@network_option
@ranks_option
@click.option(
    "--fault", "faults", metavar="MODEL", multiple=True, help="The fault model, for a FILE. May be repeated."
)
@click.option(
    "--request",
    "request_id",
    metavar="ID",
    help="Export this request's winner under all of its fault models, or its plans. A KEY picks among them.",
)
@folder_option("--out", help="A new or empty folder.  [default: evidence-KEY, or failed-KEY]")
@time_option(
    type=click.FloatRange(min=0),
    default=600.0,
    show_default=True,
    help="The limit for each check, re-check and proof.",
)
@cluster_options
@json_option
def command(
    what: str | None,
    n: int | None,
    network: Path | None,
    ranks: tuple[str, ...] | None,
    faults: tuple[str, ...],
    request_id: str | None,
    out: Path | None,
    seconds: float,
    cluster: str | None,
    data: Path | None,
    as_json: bool,
) -> None:
    """Write a protocol's evidence, its rules as JSON and conformance traces.

    Give a FILE with --n and --fault to prove it now, the KEY of a saved one, or --request. With --network in
    place of --n, the FILE is one plan or a saved answer with a plan for each origin. The folder holds the
    text, the verdict, the assumptions, the claim as CNF with a proof, Promela and TLA+ models, and the
    rules and traces for another implementation. A protocol that fails gets a folder that says so, with its
    counterexample (exit 10). Nothing is written for one that is undecided (exit 20).
    """
    if out is not None:
        _require_room(out)
    names_a_key = re.fullmatch(r"[0-9a-fA-F]{8,64}", what) if what is not None else request_id
    if what is not None and (n is not None or network) and faults:
        if cluster or data or request_id:
            raise InputError(
                "a FILE is proven here, so --fault cannot go with --cluster, --data or --request"
            )
        problem = problem_of(n, network, faults, ranks)
        if problem.is_threshold:
            results = _prove_file(what, problem.n, faults, seconds)
        else:
            file = read_plan_file(Path(what))
            results = _prove_plans(what, file, problem, seconds, has_ranks=ranks is not None)
            if file.unserved and all(verdict.outcome != "failed" for verdict, _ in results):
                _refuse("inconclusive", "the answer lacks a plan from some of its origins", as_json)
    elif n is None and not (faults or network or ranks) and names_a_key:
        with consulted(cluster, data, small=True) as client:
            request, key = client.request(request_id) if request_id else None, (what or "").lower()
            if request and not key and (why := _lack_of(request)):
                _refuse("inconclusive", why, as_json)
            saved = _saved(client, key, request)
        for _, report, _ in saved:
            has_counterexample = report.standing == "failed" and _records_behind(report) and not request
            if report.standing != "verified" and not has_counterexample:
                _refuse(report.standing, "so says the ledger; see `rbfoundry show`", as_json)
        results = [
            _plan_evidence(text, ranked, prove_plan(text, ranked, seconds=seconds), report)
            if ranked
            else _confirm_saved(text, report, seconds)
            for text, report, ranked in saved
        ]
    else:
        raise InputError(
            f"{what or ''!r}: expected a FILE with --fault and either --n or --network, 8 to 64 hex digits "
            "of a KEY, or --request"
        )
    _export(results, out, seconds, as_json)


def _export(results: list[_Result], out: Path | None, seconds: float, as_json: bool) -> None:
    """If any claim has failed, the folder holds the failures alone, so no part of it looks like a pass."""
    failures = [result for result in results if result[0].outcome == "failed"]
    why = ""
    for verdict, evidence in failures[:1] or results:
        if verdict.outcome != "verified":
            which = f"from {evidence.plan.ranks[0]}" if evidence.plan else f"under {evidence.fault}"
            why = (verdict.violation or verdict.detail or verdict.reason) + f", {which}" * (len(results) > 1)
            if not failures:
                _refuse(verdict.outcome, why, as_json)
    results = failures or results
    if sys.stderr.isatty() and not failures:
        click.echo(f"Seeking a SAT proof, for up to {seconds:g} s for each fault model or plan.", err=True)
    try:
        files = evidence_files([evidence for _, evidence in results], seconds)
    except RefutedError as error:
        _refuse("inconclusive", f"{error}. Do not use this protocol", as_json)

    key = results[0][0].key
    folder = out or Path(f"{'failed' if failures else 'evidence'}-{key[:12]}")
    _require_room(folder)
    try:
        write_folder(folder, files)
    except OSError as error:
        raise InputError(f"cannot write {str(folder)!r}: {error.strerror}") from error
    if not failures and sum(Path(name).name == "proof.drat" for name in files) < len(results):
        click.echo("A SAT proof was left out, as it needs more than --time. The README says more.", err=True)
    if as_json:
        outcome = {"verdict": "failed", "detail": why} if failures else {"verdict": "verified"}
        print_json(outcome | {"key": key, "folder": str(folder), "files": sorted(files)})
    else:
        opening = f"FAILED: violates {why}. Do not use it. Wrote" if failures else "VERIFIED: wrote"
        click.echo(printable(f"{opening} {len(files)} files to {folder}. Start with its README.md."))
    if failures:
        sys.exit(FAILED)


def _refuse(standing: str, why: str, as_json: bool) -> NoReturn:
    if as_json:
        print_json({"verdict": "failed" if standing == "failed" else "inconclusive", "detail": why})
    click.echo(printable(f"{standing.upper()}: {why}. Nothing is exported."), err=True)
    sys.exit(FAILED if standing == "failed" else INCONCLUSIVE)


def _require_room(folder: Path) -> None:
    try:
        taken = folder.exists() and any(folder.iterdir())
    except OSError as error:
        raise InputError(f"cannot use {str(folder)!r}: {error.strerror}") from error
    if taken:
        raise InputError(f"{str(folder)!r} is not empty: expected a new or empty folder for --out")


def _prove_file(path: str, n: int, faults: tuple[str, ...], seconds: float) -> list[_Result]:
    first, *others = models = list(dict.fromkeys(Model.parse(n, fault) for fault in faults))
    text, protocol = read_protocol(path, first)
    for model in others:
        if canonical(parse(text, model)).key(first) != canonical(protocol).key(first):
            raise InputError(
                f"{path!r} is a different protocol under {first.fault} and {model.fault}, as f differs. "
                "Write its counts as numbers, or export each model by itself"
            )
    return [_evidence(text, prove(text, model, seconds=seconds)) for model in models]


def _prove_plans(
    path: str, file: PlanFile, problem: Problem, seconds: float, *, has_ranks: bool
) -> list[_Result]:
    plans = list(fitting_plans(Path(path), file, problem, has_ranks))
    with naming(path):
        if len({ranked.ranks[0] for _, ranked in plans}) < len(plans):
            raise InputError("two plans have the same origin")
        return [_plan_evidence(text, one, prove_plan(text, one, seconds=seconds)) for text, one in plans]


def _plan_evidence(
    text: str, problem: Problem, result: PlanVerdict, report: KeyReport | None = None
) -> _Result:
    words, portable = _described(text, result.verdict, problem.ranks)
    plan = OnNetwork(problem.network_text, problem.faults, problem.ranks)
    fields = _fields(text, result.verdict) | result.charges._asdict()
    return result.verdict, Evidence(
        text, problem.adversary.fault, fields, words, portable, msgspec.to_builtins(report), plan
    )


def _lack_of(request: Request) -> str | None:
    """Why the evidence that is left would not be for the whole of a request's answer."""
    answer = request.answer
    is_partial = answer and answer.outcome != "found" and (request.plans or answer.retracted)
    return answer.reason if answer and is_partial else None


def _saved(client: Client, key: str, request: Request | None) -> list[tuple[str, KeyReport, Problem | None]]:
    """For each claim, its text and the ledger's report. A request's plan comes with its network and ranks."""
    if request is None:
        report = client.show(key)
        return [(report.source, report, None)]
    if request.answer is None:
        raise InputError(f"request {request.id} has no answer yet: see `rbfoundry follow {request.id}`")
    if not request.question.is_on_network:
        found = _chosen(request, request.answer, key)
        return [(found.source, client.show(proof.key), None) for proof in found.proofs]
    problem, plans = request.question.problem(), [plan for plan in request.plans if plan.key.startswith(key)]
    if not plans:
        raise InputError(f"the answer to request {request.id} holds no plan {key}".rstrip())
    return [(plan.source, client.show(plan.key), problem.ranked(plan.ranks)) for plan in plans]


def _chosen(request: Request, answer: Answer, key: str) -> Found:
    """The answer's first protocol that has a key with this prefix. The winner comes first."""
    for found in (answer.winner, *answer.protocols, answer.simplest):
        if found is not None and any(proof.key.startswith(key) for proof in found.proofs):
            return found
    raise InputError(f"the answer to request {request.id} holds no protocol {key}".rstrip())


def _records_behind(report: KeyReport) -> list[SavedVerdict]:
    return [one for one in report.verdicts if not one.withdrawn and one.result().outcome == report.standing]


def _confirm_saved(text: str, report: KeyReport, seconds: float) -> _Result:
    """The evidence of the saved pass or failure, once that is confirmed again.

    A trace, and a plan's accounts, hold only for the spelling that was checked, so that one is exported.
    """
    if not (records := _records_behind(report)):
        raise click.ClickException(f"the ledger calls {report.key} verified but gave no verdict that says so")
    checked = records[0].source or report.source
    if (problem := records[0].problem) is None:
        text = checked if report.standing == "failed" else text
        verdict = confirm_saved(records[0].result(), checked, text, report.faults(), seconds)
        return _evidence(text, verdict, report)
    if report.problem and is_outdated(records[0].result().faults, problem):
        return _plan_evidence(text, report.problem, prove_plan(text, report.problem, seconds=seconds), report)
    result = confirm_saved_plan(records[0].result(), checked, problem, seconds)
    return _plan_evidence(checked, problem, result, report)


def _described(
    text: str, verdict: Verdict, names: Sequence[str] = ()
) -> tuple[dict[str, list[str]], dict[str, str]]:
    """Sentences for people by heading, and files for programs by name."""
    protocol = parse(text, faults := verdict.faults)
    words = {"The protocol in plain words": protocol_in_words(protocol)}
    if verdict.trace and verdict.violation:
        words["How it goes wrong"] = story(protocol, faults, verdict.trace, verdict.violation, by_name(names))
    else:
        words |= claims.review(protocol, faults)
    return words, portable_files(protocol, verdict, names)


def _fields(text: str, verdict: Verdict) -> dict[str, object]:
    return verdict.to_json() | signing(parse(text, verdict.faults))


def _evidence(text: str, verdict: Verdict, report: KeyReport | None = None) -> _Result:
    fault, saved = verdict.model.fault, msgspec.to_builtins(report)
    return verdict, Evidence(text, fault, _fields(text, verdict), *_described(text, verdict), saved)
