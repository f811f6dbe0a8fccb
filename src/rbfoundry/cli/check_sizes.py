"""`check --n FIRST..LAST`: protocol files at each size of a range, as one table."""

from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

import click

from rbfoundry.cli.checking import EXIT_CODES, NO_FIT, Show, noted, verdict_fields
from rbfoundry.cli.files import naming
from rbfoundry.cli.terminal import paragraph, print_json, status_line, table
from rbfoundry.core.caveats import RELIES_ON_SIGNATURES
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.protocol import Protocol
from rbfoundry.core.verdict import Verdict, faults_to_json
from rbfoundry.explain import facts
from rbfoundry.explain.words import summed_up
from rbfoundry.language.parse import parse, read_source

Decide = Callable[[str, Protocol, Model, Show], Verdict]


class Case(NamedTuple):
    """A file at one size. `fit` is the error, if the file or the fault model has no meaning at that size."""

    path: Path
    text: str
    n: int
    fit: tuple[Protocol, Model] | InputError


def read_cases(files: Sequence[Path], sizes: range, fault: str) -> list[Case]:
    """A file that fits none of the sizes is bad input."""
    cases = []
    for path in files:
        text = read_source(path)
        fits = [_fit(text, n, fault) for n in sizes]
        if all(isinstance(fit, InputError) for fit in fits):
            with naming(f"{path} fits no size from {sizes[0]} to {sizes[-1]}. At n={sizes[-1]}"):
                raise InputError(str(fits[-1]))
        cases += [Case(path, text, n, fit) for n, fit in zip(sizes, fits, strict=True)]
    return cases


def _fit(text: str, n: int, fault: str) -> tuple[Protocol, Model] | InputError:
    try:
        model = Model.parse(n, fault)
        return parse(text, model), model
    except InputError as error:
        return error


def check_sizes(cases: Sequence[Case], largest: Model, decide: Decide, *, as_json: bool) -> set[int]:
    """Gives every case a row or a line of JSON. Returns an exit code for each kind of result."""
    codes, outcomes, is_signed = set(), [], False
    rows: list[Sequence[object]] = []
    for path, text, n, fit in cases:
        if isinstance(fit, InputError):
            codes.add(NO_FIT)
            outcomes.append("not fitting")
            rows.append((path, n, "DOES NOT FIT", None, None, None, str(fit)))
            misfit = {"verdict": "error", "reason": "does-not-fit", "detail": str(fit), "file": str(path)}
            fields = misfit | {"model": faults_to_json(largest)["model"] | {"n": n}}
        else:
            protocol, model = fit
            notes = noted(f"{path} at n={n}", protocol, model)
            with status_line() as show:
                verdict = decide(text, protocol, model, show)
            is_signed |= protocol.signed
            codes.add(EXIT_CODES[verdict.outcome])
            outcomes.append(verdict.outcome.value)
            costs = verdict.messages, verdict.steps, verdict.states
            rows.append((path, n, verdict.outcome.upper(), *costs, _remark(verdict)))
            fields = verdict_fields(verdict, protocol, path, notes)
        if as_json:
            print_json(fields)
    if not as_json:
        if remark := facts.idle_uniform(largest):
            click.echo(f"note: {remark}", err=True)
        table(("File", "n", "Verdict", "Messages", "Steps", "States", "Detail"), rows)
        click.secho(f"\nUnder {largest.fault}, {summed_up('check', outcomes)}", bold=True)
        if is_signed:
            paragraph(RELIES_ON_SIGNATURES)
        paragraph("Check one size by itself to see what its proof assumes, or how it goes wrong.")
    return codes


def _remark(verdict: Verdict) -> str:
    if verdict.violation:
        return f"violates {verdict.violation}"
    if verdict.outcome != "verified":
        return f"{verdict.detail}. That is no proof"
    return "independently re-checked" if verdict.rechecked else "NOT re-checked, so do not rely on it"
