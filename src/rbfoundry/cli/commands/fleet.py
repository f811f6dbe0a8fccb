"""`rbfoundry fleet`: answer every group of an inventory."""

import sys
import tempfile
from collections import Counter
from pathlib import Path
from typing import TYPE_CHECKING

import click

from rbfoundry.cli.asking import EXIT_CODES, seconds_option, seed_option
from rbfoundry.cli.connect import cluster_options, connected, workers_option
from rbfoundry.cli.options import json_option
from rbfoundry.cli.terminal import paragraph, print_json, printable, status_line, table
from rbfoundry.core.errors import InputError

if TYPE_CHECKING:
    from rbfoundry.fleet.cells import Both
    from rbfoundry.fleet.inactive import Inactive
    from rbfoundry.fleet.inventory import Inventory
    from rbfoundry.fleet.report import Cell
    from rbfoundry.fleet.solve import Result

_NOTES_SHOWN = 12
_ONLY_IN_THE_REPORT = ("Textbook protocol", "Proof", "Protocol file", "Keys", "Why not", "Most steps")


def _pairs(context: click.Context, option: click.Parameter, values: tuple[str, ...]) -> dict[str, str]:
    split = str.rpartition if option.name == "meanings" else str.partition  # The file's words may hold "=".
    pairs = [[part.strip() for part in split(value, "=")] for value in values]
    if not all(map(all, pairs)):
        raise click.BadParameter(f"expected {option.metavar}")
    return {name.lower(): value for name, _, value in pairs}


@click.command()
@click.argument("file", type=click.Path(dir_okay=False, path_type=Path))
@click.option("--dry-run", is_flag=True, help="Only show how the file is read.")
@click.option(
    "--out",
    metavar="DIR",
    type=click.Path(file_okay=False, path_type=Path),
    help="Where the report goes.  [default: FILE's name with -report]",
)
@click.option(
    "--column",
    "columns",
    metavar="ROLE=NAME",
    multiple=True,
    callback=_pairs,
    help=(
        "Take group, controller, size, kind, count, crashes, liars, uniform, budget, steps, status or region "
        "from this column: a header, a letter, or none."
    ),
)
@click.option("--sheet", "sheets", metavar="NAME", multiple=True, help="Read this sheet. May be repeated.")
@click.option(
    "--meaning",
    "meanings",
    metavar="WORDS=MODEL",
    multiple=True,
    callback=_pairs,
    help='What a failure kind or status in the file means, as in "class A=crash:3 or byzantine:2".',
)
@click.option(
    "--both",
    type=click.Choice(["separately", "together"]),
    help="Whether crashes and liars strike at once, where the file names both and does not say.",
)
@click.option(
    "--inactive",
    type=click.Choice(["skip", "count"]),
    help="What to do with rows that are hidden, struck out, or have a status such as retired.",
)
@seconds_option
@seed_option
@cluster_options
@workers_option
@json_option
def command(
    file: Path,
    dry_run: bool,
    out: Path | None,
    columns: dict[str, str],
    sheets: tuple[str, ...],
    meanings: dict[str, str],
    both: "Both | None",
    inactive: "Inactive | None",
    seconds: float | None,
    seed: int | None,
    cluster: str | None,
    data: Path | None,
    workers: int | None,
    as_json: bool,
) -> None:
    """Answer every group of a CSV or xlsx inventory.

    FILE has one row for each controller or for each group. Writes a table, an HTML report and the protocols.
    Exits with 0 if every group got a protocol, and with 20 if some did not.
    """
    from rbfoundry.fleet.inventory import ReadOptions, read_inventory

    inventory = read_inventory(file, ReadOptions(columns, sheets, meanings, both, inactive))
    reading = {"columns": inventory.columns, "sheets": inventory.sheets, "notes": inventory.notes}
    if not as_json:
        _print_reading(inventory)
    if dry_run and as_json:
        print_json({"groups": [group.to_json() for group in inventory.groups], **reading})
        return
    if dry_run:
        rows = ((g.name, g.n, g.fault, g.budget, g.max_steps, g.problem or "") for g in inventory.groups)
        table(("Group", "Size", "Fault model", "Budget", "Most steps", "Problem"), rows)
        return

    folder = _writable(out or Path(f"{file.stem}-report"), file)
    with connected(cluster, data, workers) as client, status_line() as show:
        from rbfoundry.fleet.report import write_report
        from rbfoundry.fleet.solve import solve

        results = solve(
            client,
            inventory.groups,
            seconds,
            seed,
            lambda waiting: show(f"{waiting:,} of {len(inventory.groups):,} groups wait for an answer"),
        )
    try:
        answers = write_report(folder, printable(file.name), inventory, results)
    except OSError as error:
        raise InputError(
            f"cannot write {error.filename}: {error.strerror}. The answers are saved in the ledger"
        ) from error
    if as_json:
        print_json(
            {
                "groups": [_to_json(result) for result in results],
                "report": str(folder / "report.html"),
                **reading,
            }
        )
    else:
        _print_results(results, answers, folder)
    sys.exit(EXIT_CODES["found" if all(result.winner for result in results) else "none-found"])


def _writable(folder: Path, file: Path) -> Path:
    """Refuse now what would otherwise fail, or do harm, after the whole search."""
    if file.resolve() in ((folder / name).resolve() for name in ("answers.csv", "answers.xlsx")):
        raise InputError(f"the report would overwrite {file}: choose another folder with --out")
    try:
        folder.mkdir(parents=True, exist_ok=True)
        tempfile.TemporaryFile(dir=folder).close()
    except OSError as error:
        raise InputError(f"cannot write in {folder}: {error.strerror}; choose a folder with --out") from error
    return folder


def _print_reading(inventory: "Inventory") -> None:
    sheets = "".join(f'Sheet "{name}". ' for name in inventory.sheets)
    columns = ", ".join(f'{role}="{name}"' for role, name in inventory.columns.items())
    paragraph(f"{sheets}Columns: {columns}. Change them with --column.")
    for note in inventory.notes[:_NOTES_SHOWN]:
        paragraph(note, "note: ")
    if len(inventory.notes) > _NOTES_SHOWN:
        paragraph(f"{len(inventory.notes) - _NOTES_SHOWN:,} more are in the report, and in --json", "note: ")
    click.echo()


def _to_json(result: "Result") -> dict[str, object]:
    from msgspec.structs import asdict

    from rbfoundry.explain.answers import live_result

    winner = result.winner
    return result.group.to_json() | {
        "outcome": result.outcome,
        "reason": result.why_not,
        "request": (result.request and result.request.id) or None,
        "protocol": asdict(winner) | {"live": live_result(winner)} if winner else None,
    }


def _print_results(results: list["Result"], rows: list[dict[str, "Cell"]], folder: Path) -> None:
    titles = [title for title in rows[0] if title not in _ONLY_IN_THE_REPORT]
    table(titles, ([cells[title] for title in titles] for cells in rows))
    click.echo()
    for result in results:
        if result.why_not:
            paragraph(f"{result.group.name}: {result.why_not}", "- ")
    outcomes = Counter(result.outcome for result in results)
    counts = ", ".join(f"{count:,} {outcome}" for outcome, count in outcomes.most_common())
    click.echo(f"Groups: {counts}. The report is {printable(str(folder / 'report.html'))}")
