"""What the `chaos` commands share: their options, the folder of a run, and its report."""

import asyncio
import shutil
import sys
import tempfile
import time
from collections.abc import Callable, Coroutine, Sequence
from functools import reduce, wraps
from pathlib import Path
from typing import Any

import click
import uvloop

from rbfoundry.cli.options import json_option
from rbfoundry.cli.roles import made_folder
from rbfoundry.cli.terminal import paragraph, print_json, status_line
from rbfoundry.core.errors import InputError
from testbed.chaos.history import History
from testbed.chaos.judge import judge
from testbed.chaos.judge.findings import Report
from testbed.chaos.record import Load

EXIT_CODES = {"broken": 10, "untested": 20}
SHOWN_BREACHES = 5
FILE = click.Path(path_type=Path, dir_okay=False)


def with_options(*options: Callable[[Any], Any]) -> Callable[[Any], Any]:
    return lambda command: reduce(lambda inner, option: option(inner), reversed(options), command)


def _as_load(command: Callable[..., None]) -> Callable[..., None]:
    @wraps(command)
    def with_load(seed: int, rate: int, patience: int, seconds: int | None = None, **others: object) -> None:
        command(load=Load(seed, seconds, rate, patience), **others)

    return with_load


seed_option = click.option("--seed", type=click.IntRange(0, 2**63 - 1), default=0, show_default=True)
load_options = with_options(
    seed_option,
    click.option(
        "--rate",
        type=click.IntRange(30, 100_000),
        default=300,
        show_default=True,
        help="New verdicts a second that the writers aim at, or broadcasts that the controllers are given.",
    ),
    click.option(
        "--patience",
        metavar="SECONDS",
        type=click.IntRange(1, 86_400),
        default=180,
        show_default=True,
        help="How long a recovery, or the work left after the load, may take before it counts as lost.",
    ),
    _as_load,
)
"""The command gets them as one `load`."""
trial_options = with_options(
    load_options,
    click.option(
        "--rounds", type=click.IntRange(1), default=1, show_default=True, help="Times for each fault."
    ),
    click.option(
        "--folder",
        type=click.Path(path_type=Path, file_okay=False),
        help="A new folder for the history, logs and disks.  [default: temporary, but kept unless all holds]",
    ),
    click.option(
        "--images",
        is_flag=True,
        help="Give each process an ext4 image, so that the kernel loses power and fills up. Needs root.",
    ),
    json_option,
)


def run_and_report(
    trial: Callable[[Path], Coroutine[None, None, list[Path]]], folder: Path | None, as_json: bool
) -> None:
    """`trial` records a history in a new folder, and returns its files."""
    place = made_folder(folder or Path(tempfile.mkdtemp(prefix="rbfoundry-chaos-")))
    if any(place.iterdir()):
        raise InputError(f"{place} is not empty: expected a new folder, because its disks will be destroyed")
    click.echo(f"Recording in {place}. A round of all the faults takes a few minutes.", err=True)
    report_on(uvloop.run(_with_progress(trial(place), place)), as_json)
    if folder is None:
        shutil.rmtree(place)


async def _with_progress(trial: Coroutine[None, None, list[Path]], place: Path) -> list[Path]:
    async def keep_showing() -> None:
        began = time.monotonic()
        while True:
            size = sum(file.stat().st_size for file in place.glob("*.jsonl"))
            show(f"{time.monotonic() - began:.0f} s: {size / (1 << 20):,.1f} MiB of history recorded")
            await asyncio.sleep(1)

    with status_line() as show:
        showing = asyncio.create_task(keep_showing())
        try:
            return await trial
        finally:
            showing.cancel()


def report_on(files: Sequence[Path], as_json: bool) -> None:
    """Returns only if every promise held."""
    with status_line() as show:
        show("checking the history against each promise")
        report = judge(History.read(files))
    if as_json:
        print_json(report)
    else:
        _describe(report)
    if report.outcome != "held":
        sys.exit(EXIT_CODES[report.outcome])


def _describe(report: Report) -> None:
    paragraph(f"{report.summary}\n")
    for finding in report.findings:
        click.secho(f"{finding.outcome.upper():<9}{finding.promise}", bold=True)
        paragraph("; ".join(f"{count:,} {what}" for what, count in finding.evidence.items()), " " * 9)
        for line in (*finding.breaches[:SHOWN_BREACHES], *(f"too few {what}" for what in finding.lacking)):
            paragraph(line, " " * 7 + "- ")
        if len(finding.breaches) > SHOWN_BREACHES:
            paragraph(f"and {len(finding.breaches) - SHOWN_BREACHES:,} more", " " * 7 + "- ")
