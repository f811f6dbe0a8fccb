"""`chaos`: record what clients see while faults strike, and check that against each promise."""

from pathlib import Path

import click
import uvloop

from rbfoundry.cli.options import json_option
from rbfoundry.cli.replicas import credentials_option, parse_addresses, replicas_option
from rbfoundry.core.errors import InputError
from rbfoundry.net.layout import Layout
from testbed.chaos import record as recording
from testbed.chaos.cli import controllers
from testbed.chaos.cli.trials import FILE, load_options, report_on, run_and_report, trial_options
from testbed.chaos.record import Load
from testbed.chaos.trial import FAULTS, RecorderFailed, run_trial


@click.group(invoke_without_command=True, commands=controllers.COMMANDS)
@trial_options
@click.option(
    "--only",
    metavar="FAULT",
    multiple=True,
    help="Of the setbacks, the ledger's faults and the partial cuts, this one. May be repeated.",
)
@click.option("--workers", type=click.IntRange(2, 64), default=3, show_default=True)
def command(
    load: Load,
    rounds: int,
    only: tuple[str, ...],
    workers: int,
    folder: Path | None,
    images: bool,
    as_json: bool,
) -> None:
    """Test a new cluster's promises under load and faults.

    Exits with 0 if every promise held, 10 if one was broken, and 20 if the run did too little to test one.
    """
    if click.get_current_context().invoked_subcommand is not None:
        return
    if unknown := [name for name in only if name not in FAULTS]:
        raise InputError(f"--only is {unknown[0]!r}: expected one of {', '.join(FAULTS)}")
    faults = only or FAULTS
    try:
        run_and_report(lambda place: run_trial(place, load, workers, faults, rounds, images), folder, as_json)
    except RecorderFailed as error:
        raise click.ClickException(str(error)) from error


@command.command(short_help="Load a running cluster, and record its clients' history.")
@click.argument("file", type=FILE)
@replicas_option
@credentials_option
@click.option("--cluster", metavar="URL,...", required=True, help="Where the coordinators serve engineers.")
@click.option("--seconds", type=click.IntRange(1), help="How long the load lasts.  [default: until SIGTERM]")
@load_options
def record(file: Path, replicas: str, credentials: Path, cluster: str, load: Load) -> None:
    """Load a running cluster, and write its clients' history to FILE. Strike the faults yourself.

    The ledger must be new, and is of no use afterwards. It needs worker.pem and coordinator.pem.
    """
    layout = Layout(credentials, parse_addresses(replicas), ())
    uvloop.run(recording.record(layout, cluster.split(","), load, file))


@command.command(short_help="Check a recorded history against each promise.")
@click.argument("files", nargs=-1, required=True, type=FILE)
@json_option
def check(files: tuple[Path, ...], as_json: bool) -> None:
    """Check one run's history, with its list of faults if there is one, against each promise."""
    report_on(files, as_json)
