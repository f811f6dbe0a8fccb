"""`rbfoundry chaos`: record what clients see while faults strike, and check that against each promise."""

import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING

import click

from rbfoundry.cli.connect import Command
from rbfoundry.cli.options import fault_option, json_option, n_option
from rbfoundry.cli.replicas import credentials_option, parse_addresses, replicas_option
from rbfoundry.cli.roles import made_folder
from rbfoundry.cli.terminal import paragraph, print_json
from rbfoundry.core.errors import InputError

if TYPE_CHECKING:
    from rbfoundry.chaos.history import DiskState
    from rbfoundry.chaos.judge.findings import Report

EXIT_CODES = {"broken": 10, "untested": 20}
SHOWN_BREACHES = 5
_FILE = click.Path(path_type=Path, dir_okay=False)


_seed_option = click.option("--seed", type=click.IntRange(0, 2**63 - 1), default=0, show_default=True)
_patience_option = click.option(
    "--patience",
    metavar="SECONDS",
    type=click.IntRange(1, 86_400),
    default=180,
    show_default=True,
    help="How long a recovery, or the work left after the load, may take before it counts as lost.",
)
_rounds_option = click.option(
    "--rounds", type=click.IntRange(1), default=1, show_default=True, help="Times for each fault."
)
_folder_option = click.option(
    "--folder",
    type=click.Path(path_type=Path, file_okay=False),
    help="A new folder for the history, logs and disks.  [default: a temporary one, kept unless all holds]",
)
_images_option = click.option(
    "--images",
    is_flag=True,
    help="Give each process an ext4 image, so that the kernel loses power and fills up. Needs root.",
)


def _load_options(command: Command) -> Command:
    rate = click.option(
        "--rate",
        type=click.IntRange(30, 100_000),
        default=300,
        show_default=True,
        help="New verdicts a second that the writers aim at, or broadcasts that the controllers are given.",
    )
    return _seed_option(rate(_patience_option(command)))


@click.group(invoke_without_command=True)
@_load_options
@_rounds_option
@click.option(
    "--only", metavar="FAULT", multiple=True, help="Of the ledger's faults, this one. May be repeated."
)
@click.option("--workers", type=click.IntRange(2, 64), default=3, show_default=True)
@_folder_option
@_images_option
@json_option
@click.pass_context
def command(
    context: click.Context,
    seed: int,
    rate: int,
    patience: int,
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
    if context.invoked_subcommand is not None:
        return
    import uvloop

    from rbfoundry.chaos.faults import LEDGER_FAULTS
    from rbfoundry.chaos.record import Load
    from rbfoundry.chaos.trial import RecorderFailed, run_trial

    if unknown := [name for name in only if name not in LEDGER_FAULTS]:
        raise InputError(f"--only is {unknown[0]!r}: expected one of {', '.join(LEDGER_FAULTS)}")
    load = Load(seed, None, rate, patience)
    with _run_folder(folder) as place:
        try:
            files = uvloop.run(run_trial(place, load, workers, only or list(LEDGER_FAULTS), rounds, images))
        except RecorderFailed as error:
            raise click.ClickException(str(error)) from error
        _report(files, as_json)


@command.command()
@click.argument("file", type=_FILE)
@n_option
@fault_option
@_load_options
@_rounds_option
@_folder_option
@_images_option
@json_option
def controllers(
    file: Path,
    n: int,
    fault: str,
    seed: int,
    rate: int,
    patience: int,
    rounds: int,
    folder: Path | None,
    images: bool,
    as_json: bool,
) -> None:
    """Test the promises of a group of `rbfoundry node` processes that run the protocol in FILE."""
    import uvloop

    from rbfoundry.chaos.controllers.trial import run_group
    from rbfoundry.chaos.record import Load
    from rbfoundry.cli.proofs import prove_bundle
    from rbfoundry.core.model import Model

    model = Model.parse(n, fault)
    if model.f == 0:
        raise InputError(f"--fault is {fault!r}: expected a model with at least one faulty node")
    prove_bundle(file, [model])
    with _run_folder(folder) as place:
        _report(
            [uvloop.run(run_group(place, file, model, Load(seed, None, rate, patience), rounds, images))],
            as_json,
        )


@command.command()
@click.argument("file", type=_FILE)
@replicas_option
@credentials_option
@click.option("--cluster", metavar="URL,...", required=True, help="Where the coordinators serve engineers.")
@click.option("--seconds", type=click.IntRange(1), help="How long the load lasts.  [default: until SIGTERM]")
@_load_options
def record(
    file: Path,
    replicas: str,
    credentials: Path,
    cluster: str,
    seconds: int | None,
    seed: int,
    rate: int,
    patience: int,
) -> None:
    """Load a running cluster, and write its clients' history to FILE. Strike the faults yourself.

    The ledger must be new, and is of no use afterwards. It needs worker.pem and coordinator.pem.
    """
    import uvloop

    from rbfoundry.chaos import record as recording
    from rbfoundry.net.layout import Layout

    layout = Layout(credentials, parse_addresses(replicas), ())
    load = recording.Load(seed, seconds, rate, patience)
    uvloop.run(recording.record(layout, cluster.split(","), load, file))


@command.command()
@click.argument("file", type=_FILE)
@click.argument("protocol", metavar="BUNDLE|FILE.rbp", type=_FILE)
@click.argument("group", metavar="GROUP.json", type=_FILE)
@click.option("--keys", metavar="FILE", required=True, type=_FILE, help="This member's key file.")
@click.option("--data", metavar="DIR", required=True, help="This member's own folder.")
@click.option("--listen", metavar="HOST:PORT", help="Listen here, not on the address in the group file.")
@click.option(
    "--disk",
    type=click.Choice(["new", "kept", "old", "empty"]),
    default="kept",
    show_default=True,
    help="What that folder is at this start: never used, as it was left, an earlier copy, or lost.",
)
@_load_options
def member(
    file: Path,
    protocol: Path,
    group: Path,
    keys: Path,
    data: str,
    listen: str | None,
    disk: "DiskState",
    seed: int,
    rate: int,
    patience: int,
) -> None:
    """Run one controller under load, and add its history to FILE. Strike the faults yourself.

    Run one on each machine of a group, with FILE on a disk that is not struck. SIGHUP is passed on. When all
    are up, send each a SIGTERM: they stop the load, wait for each other's lines, and exit.
    """
    import uvloop

    from rbfoundry.chaos.controllers.member import record_member
    from rbfoundry.chaos.record import Load
    from rbfoundry.live import Group, Keys

    name, members = Keys.load(keys).member, len(Group.load(group).members)
    arguments = [str(protocol), str(group), f"--keys={keys}", f"--data={data}"]
    arguments += [f"--listen={listen}"] if listen else []
    uvloop.run(record_member(file, name, members, arguments, disk, Load(seed, None, rate, patience)))


@command.command()
@click.argument("files", nargs=-1, required=True, type=_FILE)
@json_option
def check(files: tuple[Path, ...], as_json: bool) -> None:
    """Check one run's history, with its list of faults if there is one, against each promise."""
    _report(files, as_json)


@contextmanager
def _run_folder(folder: Path | None) -> Iterator[Path]:
    import shutil
    import tempfile

    place = made_folder(folder or Path(tempfile.mkdtemp(prefix="rbfoundry-chaos-")))
    if any(place.iterdir()):
        raise InputError(f"{place} is not empty: expected a new folder, because its disks will be destroyed")
    click.echo(f"Recording in {place}. A round of all the faults takes a minute or two.", err=True)
    yield place
    if folder is None:
        shutil.rmtree(place)


def _report(files: Sequence[Path], as_json: bool) -> None:
    """Returns only if every promise held."""
    from rbfoundry.chaos.history import History
    from rbfoundry.chaos.judge import judge

    report = judge(History.read(files))
    if as_json:
        print_json(report)
    else:
        _describe(report)
    if report.outcome != "held":
        sys.exit(EXIT_CODES[report.outcome])


def _describe(report: "Report") -> None:
    paragraph(f"{report.summary}\n")
    for finding in report.findings:
        click.secho(f"{finding.outcome.upper():<9}{finding.promise}", bold=True)
        paragraph("; ".join(f"{count:,} {what}" for what, count in finding.evidence.items()), " " * 9)
        for line in (*finding.breaches[:SHOWN_BREACHES], *(f"too few {what}" for what in finding.lacking)):
            paragraph(line, " " * 7 + "- ")
        if len(finding.breaches) > SHOWN_BREACHES:
            paragraph(f"and {len(finding.breaches) - SHOWN_BREACHES:,} more", " " * 7 + "- ")
