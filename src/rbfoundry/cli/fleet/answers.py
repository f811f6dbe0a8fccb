"""The part of `rbfoundry fleet` that searches: its progress, its report's folder, and its output."""

import json
import sys
import tempfile
from collections.abc import Callable, Sequence
from os.path import realpath
from pathlib import Path

import click
import msgspec
from msgspec.structs import asdict

from rbfoundry.api import InstalledPlan, OfferedProtocol, Preference
from rbfoundry.cli.fleet.rollouts import print_notes
from rbfoundry.cli.terminal import paragraph, printable, status_line, table
from rbfoundry.client import Client
from rbfoundry.core.caveats import RELIES_ON_SIGNATURES
from rbfoundry.core.errors import InputError
from rbfoundry.explain.words import counted, tally
from rbfoundry.fleet.answers.plan_report import Cell
from rbfoundry.fleet.answers.results import Result
from rbfoundry.fleet.answers.solve import solve
from rbfoundry.fleet.inventory.reader import Group, Inventory
from rbfoundry.fleet.rollout.writer import Change

_ONLY_IN_THE_REPORT = (
    "Textbook protocol",
    "Proof",
    "Protocol file",
    "Keys",
    "Why not",
    "Most steps",
    "Rollout note",
    "Network",
    "Relies on",
)


def answer(
    seed: int | None,
    prefer: Preference,
    offered: tuple[OfferedProtocol, ...],
    client: Client,
    installed: dict[Group, tuple[InstalledPlan, ...]],
    groups: Sequence[Group],
    seconds: float | None,
    on_plans: Callable[[Result], None] = lambda result: None,
) -> list[Result]:
    noted: set[str] = set()
    with status_line() as show:

        def progress(waiting: int, delay: str | None) -> None:
            if delay and delay not in noted and not sys.stderr.isatty():  # A log must say so too.
                noted.add(delay)
                click.echo(f"note: waiting, since {printable(delay)}", err=True)
            why = f"; {delay}" if delay else ""
            show(f"waiting for {waiting:,} of {counted(len(groups), 'group')}{why}")

        return solve(client, groups, seconds, seed, progress, installed, prefer, offered, on_plans)


def require_writable(
    folder: Path,
    file: Path,
    inventory: Inventory | None,
    names: Sequence[str] = ("answers.csv", "answers.xlsx", "plans"),
) -> None:
    """Refuse now what would otherwise fail, or do harm, after the whole search."""
    outputs = [(folder / name).resolve() for name in names]
    for given in (file, *(inventory.named_files(file.parent) if inventory else ())):
        if any(map(Path(realpath(given)).is_relative_to, outputs)):
            raise InputError(
                f"the report would overwrite {given}: move it, or choose another folder with --out"
            )
    try:
        folder.mkdir(parents=True, exist_ok=True)
        tempfile.TemporaryFile(dir=folder).close()
    except OSError as error:
        raise InputError(f"cannot write in {folder}: {error.strerror}; choose a folder with --out") from error


def print_as_json(results: Sequence[Result], rest: dict[str, object]) -> None:
    """One line, in ASCII. Plans are nearly all of it, 70 KB a group, so a quicker encoder writes those."""
    click.echo('{"groups": [', nl=False)
    for number, result in enumerate(results):
        plans = msgspec.json.encode([asdict(plan) | {"live": result.live} for plan in result.plans]).decode()
        plans = plans if plans.isascii() else json.dumps(json.loads(plans))
        group = json.dumps(msgspec.to_builtins(_without_plans(result))).removesuffix("}")
        sys.stdout.write(f'{", " if number else ""}{group}, "plans": {plans}}}')
    click.echo(f"], {json.dumps(msgspec.to_builtins(rest)).removeprefix('{')}")


def _without_plans(result: Result) -> dict[str, object]:
    winner, network = result.winner, result.group.network
    return result.group.to_json() | {
        "outcome": result.outcome,
        "reason": result.why_not,
        "unproven": result.unproven,
        "lower_bound": result.request.question.lower_bound(result.group.max_steps)
        if result.request and not result.group.network
        else None,
        "request": (result.request and result.request.id) or None,
        "protocol": asdict(winner) | {"live": result.live} if winner else None,
        "warnings": result.warnings,
        "assumes": network and ((result.request and result.request.assumes) or network.assumption),
        "relies_on": result.relies_on,
    }


def print_verdict(results: list[Result], changes: list[Change], folder: Path) -> None:
    confirmed = sum(result.is_confirmed for result in results)
    verb = "has" if 1 in (confirmed, len(results)) else "have"
    click.secho(f"{confirmed:,} of {counted(len(results), 'group')} {verb} a tested protocol.", bold=True)
    report = printable(str(folder / "report.html"))
    click.echo(f"Groups: {tally(result.outcome for result in results)}. The report is {report}")
    if changes:
        click.echo(f"Rollout: {tally(change.state for change in changes)}.")
    print_reliance(sum(bool(result.relies_on) for result in results))


def print_reliance(groups: int) -> None:
    """`groups` is how many get a signed protocol."""
    if groups:
        paragraph(
            f"The proofs for {counted(groups, 'group')} rely on the origin's signature. "
            f"{RELIES_ON_SIGNATURES} To do without it, add --unsigned."
        )


def print_results(results: list[Result], rows: list[dict[str, Cell]]) -> None:
    titles = [title for title in rows[0] if title not in _ONLY_IN_THE_REPORT]
    if all(result.group.network_file for result in results):
        titles = [title for title in titles if any(cells[title] is not None for cells in rows)]
    table(titles, ([cells[title] for title in titles] for cells in rows))
    click.echo()
    for result in results:
        if result.why_not and not result.group.provisional:  # Its questions stand above.
            paragraph(f"{result.group.name}: {result.why_not}", "- ")
        elif result.proofs and not (result.is_confirmed or result.why_not):
            live = result.live
            advice = "run again with a --time above 0" if live == "not run" else "run again"
            said = "it has had no live run" if live == "not run" else f"its live run is {live}"
            paragraph(f"{result.group.name} is not tested, since {said}: {advice}.", "- ")
    print_notes((one.group.name, note) for one in results for note in (one.unproven, *one.warnings))
