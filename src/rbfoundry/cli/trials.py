"""What the `chaos` commands share: their options, the folder of a run, and its report."""

import shutil
import sys
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import click

from rbfoundry.chaos.history import History
from rbfoundry.chaos.judge import judge
from rbfoundry.chaos.judge.findings import Report
from rbfoundry.cli.connect import Command
from rbfoundry.cli.roles import made_folder
from rbfoundry.cli.terminal import paragraph, print_json
from rbfoundry.core.errors import InputError

EXIT_CODES = {"broken": 10, "untested": 20}
SHOWN_BREACHES = 5
FILE = click.Path(path_type=Path, dir_okay=False)


_seed_option = click.option("--seed", type=click.IntRange(0, 2**63 - 1), default=0, show_default=True)
_patience_option = click.option(
    "--patience",
    metavar="SECONDS",
    type=click.IntRange(1, 86_400),
    default=180,
    show_default=True,
    help="How long a recovery, or the work left after the load, may take before it counts as lost.",
)
rounds_option = click.option(
    "--rounds", type=click.IntRange(1), default=1, show_default=True, help="Times for each fault."
)
folder_option = click.option(
    "--folder",
    type=click.Path(path_type=Path, file_okay=False),
    help="A new folder for the history, logs and disks.  [default: a temporary one, kept unless all holds]",
)
images_option = click.option(
    "--images",
    is_flag=True,
    help="Give each process an ext4 image, so that the kernel loses power and fills up. Needs root.",
)


def load_options(command: Command) -> Command:
    rate = click.option(
        "--rate",
        type=click.IntRange(30, 100_000),
        default=300,
        show_default=True,
        help="New verdicts a second that the writers aim at, or broadcasts that the controllers are given.",
    )
    return _seed_option(rate(_patience_option(command)))


@contextmanager
def run_folder(folder: Path | None) -> Iterator[Path]:

    place = made_folder(folder or Path(tempfile.mkdtemp(prefix="rbfoundry-chaos-")))
    if any(place.iterdir()):
        raise InputError(f"{place} is not empty: expected a new folder, because its disks will be destroyed")
    click.echo(f"Recording in {place}. A round of all the faults takes a minute or two.", err=True)
    yield place
    if folder is None:
        shutil.rmtree(place)


def report_on(files: Sequence[Path], as_json: bool) -> None:
    """Returns only if every promise held."""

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
