"""`rbfoundry study`: compare variants of groups on networks, get advice, and accept it."""

import asyncio
import shlex
import sys
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import Any, TypeVar

import click

from rbfoundry import api
from rbfoundry.check import build_id
from rbfoundry.cli.connect import cluster_options, connected, workers_option
from rbfoundry.cli.fleet import inventories
from rbfoundry.cli.fleet.answers import require_writable
from rbfoundry.cli.fleet.rollouts import INCOMPLETE
from rbfoundry.cli.options import FILE, folder_option, json_option, time_option
from rbfoundry.cli.terminal import paragraph, print_json, printable, status_line, table
from rbfoundry.client import Client
from rbfoundry.client.calls import naming
from rbfoundry.client.leaving import LEAVING_SECONDS
from rbfoundry.core.errors import InputError
from rbfoundry.core.network_file import read_network
from rbfoundry.fleet.inventory.questions import mapping_path
from rbfoundry.fleet.inventory.reader import ReadOptions
from rbfoundry.fleet.rollout.trust import withdrawn_here
from rbfoundry.study import report
from rbfoundry.study.accepting import accept
from rbfoundry.study.designs import Design, Variant, variant_of
from rbfoundry.study.running import Row, Study, designs_in
from rbfoundry.study.saved import without_bounds
from rbfoundry.study.what_ifs import read_what_if
from rbfoundry.system.pools import Pool, PoolFailed
from rbfoundry.system.processes import usable_cores

R = TypeVar("R")
_SHOWN_EVERY, _LOGGED_EVERY, _MOST_PRINTED = 0.25, 10.0, 20
_COLUMNS = "Group", "Variant", "Verdict", "Monthly rent", "Mean price", "Delay (ms)", "Advice"


@click.command()
@click.argument("file", type=FILE)
@click.option(
    "--what-if",
    "what_ifs",
    metavar="CHANGES",
    multiple=True,
    help='A variant, such as "buy A to B", "drop A to B", "add a controller at A", "survive 2 lie" or '
    '"within 30 ms". Join changes with ";". May be repeated.  [default: buy each link, drop each link]',
)
@click.option(
    "--group", "names", metavar="NAME", multiple=True, help="Study only this group. May be repeated."
)
@click.option(
    "--accept",
    "accepted",
    metavar="'GROUP: CHANGES'",
    multiple=True,
    help="Prove this variant, and write it into FILE. May be repeated, once for each group.",
)
@click.option(
    "--fault", "faults", metavar="MODEL", multiple=True, help="The faults, if FILE is a network file."
)
@click.option("--max-delay", metavar="MS", type=int, help="The limit on delay, if FILE is a network file.")
@folder_option("--out", help="Where the page and the spreadsheet go.  [default: FILE's name with -study]")
@inventories.reading_options
@time_option(type=float, help="How long each variant is searched.  [default: as a request on a network]")
@cluster_options
@workers_option
@json_option
def command(
    file: Path,
    what_ifs: tuple[str, ...],
    names: tuple[str, ...],
    accepted: tuple[str, ...],
    faults: tuple[str, ...],
    max_delay: int | None,
    out: Path | None,
    mapping: Path | None,
    seconds: float | None,
    cluster: str | None,
    data: Path | None,
    workers: int | None,
    as_json: bool,
    **choices: Any,
) -> None:
    """Compare variants of groups on networks, and find the cheapest changes for those that cannot be served.

    FILE is an inventory, as `fleet` reads it, or one network file. Prints a table of rent, price, delay and
    verdict, and writes it with plots and as a spreadsheet. Exits with 20 if a group is not served as it is.
    """
    reading, mapping, inventory = ReadOptions(**choices), mapping or mapping_path(file), None
    if (file.suffix.lower() == ".toml") != bool(faults) or (max_delay is not None and not faults):
        raise InputError("a network file needs --fault, and an inventory gives its own faults and limits")
    if accepted and (what_ifs or names or faults or out):
        raise InputError("--accept changes an inventory, and takes no --what-if, --group, --fault or --out")
    if faults:
        designs = [Design(file.stem, read_network(file), faults, max_delay, None, reading.signed)]
        notes = list[str]()
    else:
        inventory = inventories.read(file, mapping, reading, may_ask=not as_json)
        designs, notes = designs_in(inventory, reading.signed, names)
        if inventory.questions and not as_json:
            inventories.print_reading(inventory, mapping)
    variants, folder = _variants(designs, accepted), out or Path(f"{file.stem}-study")
    if not accepted:
        require_writable(folder, file, inventory, report.FILES)
    with connected(cluster, data, workers) as client:
        rows = run(
            client,
            workers,
            seconds,
            lambda one: one.prove([*variants.values()]) if accepted else one.run(designs, what_ifs),
        )
    is_whole, on_decimals = bool(accepted) or not notes, inventory.on_decimals if inventory else ()
    if accepted:
        for row in (row for row in rows if row.verdict != "found"):
            raise InputError(
                f'nothing was changed, since "{row.group}: {row.variant}" is {row.verdict}: {row.note}'
            )
        notes = [*on_decimals, *accept(file, mapping, reading, variants)]
    else:
        notes = [*on_decimals, *notes]
        report.write_study(folder, printable(file.name), rows, notes)
    if as_json:
        print_json({"rows": rows, "notes": notes, "report": None if accepted else str(folder / "study.html")})
    elif accepted:
        _print_table(rows)
        _print_remarks(rows)
        click.echo("\n".join(map(printable, notes)))
        click.echo(f"\nNext: {inventories.command_line('fleet')}")
    else:
        _print_study(rows, notes, folder, bool(inventory))
    is_served = all(its[0].verdict == "found" for its in report.by_group(rows))
    sys.exit(0 if is_served and is_whole else INCOMPLETE)


def _variants(designs: Sequence[Design], accepted: Sequence[str]) -> dict[Design, Variant]:
    variants: dict[Design, Variant] = {}
    for text in accepted:
        named = (one for one in designs if text.casefold().startswith(f"{one.name}:".casefold()))
        design = max(named, key=lambda one: len(one.name), default=None)
        if design is None or design in variants:
            raise InputError(
                f"--accept is {text[:120]!r}: expected 'GROUP: CHANGES', once for each group on a network"
            )
        if len(found := read_what_if(design, text[len(design.name) + 1 :])) != 1 or not found[0]:
            raise InputError(
                f"--accept {text[:120]!r} names no single variant of {design.name}, or one that it has "
                "already: copy one from a study"
            )
        variants[design] = variant_of(design, found[0])
    return variants


class _Remote:
    def __init__(self, client: Client, pool: Pool, batch_id: str) -> None:
        self._client, self._pool, self._id = client, pool, batch_id

    async def submit(self, questions: Sequence[api.Question], first: int) -> object:
        return await asyncio.to_thread(self._client.submit_batch, questions, self._id, first)

    async def page(self, after: str, wait: float) -> api.Batch:
        return await asyncio.to_thread(self._client.batch_page, self._id, after, wait)

    def compute(self, work: Callable[[], R]) -> Awaitable[R]:
        return self._pool.run(work)


def run(
    client: Client, workers: int | None, seconds: float | None, work: Callable[[Study], Awaitable[list[Row]]]
) -> list[Row]:
    """Shows progress meanwhile. If it fails or is interrupted, it cancels the requests that it left open.

    This installation applies the theorems, so no row rests on them if its build is withdrawn.
    """

    async def watched(show: Callable[[object], None]) -> list[Row]:
        with closing(Pool(min(workers or usable_cores(), usable_cores()))) as pool:
            study, logged = Study(_Remote(client, pool, batch_id), seconds), time.monotonic()
            task = asyncio.ensure_future(work(study))
            while not (await asyncio.wait([task], timeout=_SHOWN_EVERY))[0]:
                show(study.progress)
                if not sys.stderr.isatty() and time.monotonic() > logged + _LOGGED_EVERY:
                    click.echo(study.progress, err=True)
                    logged = time.monotonic()
            return task.result()

    batch_id = api.new_id()
    with asyncio.Runner() as runner, status_line() as show:
        try:
            rows = runner.run(watched(show))
        except BaseException as error:
            client.patience = LEAVING_SECONDS  # The runner waits for the calls that are under way.
            with suppress(InputError), naming("batch", batch_id):
                client.cancel_batch(batch_id)
            if isinstance(error, PoolFailed):
                raise click.ClickException(f"{error}. What is proven is in the ledger: run again") from None
            raise
    return list(map(without_bounds, rows)) if build_id() in withdrawn_here(client) else rows


def _print_table(rows: Sequence[Row]) -> None:
    table(_COLUMNS, ([cells[title] for title in _COLUMNS] for cells in map(report.cells, rows)))
    click.echo()


def _print_remarks(rows: Sequence[Row]) -> None:
    for row in (row for row in rows if row.note or row.warnings):
        remarks = [f"{row.note}."] * bool(row.note) + list(row.warnings)
        paragraph(f'{row.group}, "{row.variant}": {" ".join(remarks)}', "- ")


def _print_study(rows: Sequence[Row], notes: Sequence[str], folder: Path, can_accept: bool) -> None:
    click.secho(report.summary(rows), bold=True)
    click.echo(
        printable(f"The plots are in {folder / 'study.html'}, and the table in study.xlsx beside it.\n")
    )
    _print_table(rows)
    groups, advised = report.by_group(rows), list[str]()
    for first, *others in (its for its in groups if its[0].verdict != "found"):
        best = next((row for row in others if row.suggested), None)
        advised += [f"{best.group}: {best.variant}"] if best else []
        lack = "" if best else " No change was found that gets it served."
        paragraph(f"{first.group} is {first.verdict} as it is: {report.note_on(first)}.{lack}", "- ")
    for row in [row for its in groups for row in its[1:] if row.verdict == "refused"][:_MOST_PRINTED]:
        paragraph(f'{row.group}, "{row.variant}": {row.note}.', "- ")
    _print_remarks([row for row in rows if row.suggested][:_MOST_PRINTED])
    for note in notes[:_MOST_PRINTED]:
        paragraph(note, "note: ")
    if advised and can_accept:
        click.echo("\nTo write each group's first suggestion into the inventory, or any row in its place:")
        lines = [
            inventories.command_line("study"),
            *(f"--accept {shlex.quote(one)}" for one in advised),
        ]
        click.echo("    " + " \\\n      ".join(map(printable, lines)))
