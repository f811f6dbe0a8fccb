"""`rbfoundry fleet status`: ask a rollout's controllers how they are."""

import sys
from pathlib import Path

import click

from rbfoundry.cli.options import file_option, json_option, key_option, time_option
from rbfoundry.cli.terminal import paragraph, print_json, status_line, table
from rbfoundry.core.errors import InputError
from rbfoundry.fleet.status.assessment import GroupStatus
from rbfoundry.fleet.status.overview import FleetStatus, as_page, fleet_status
from rbfoundry.fleet.status.survey import DEFAULT_SECONDS
from rbfoundry.system.durable import write_file

NEEDS_ATTENTION = 20

_MOST_SHOWN = 20


@click.command()
@click.argument("rollout", metavar="DIR|status.key", type=click.Path(path_type=Path))
@click.option("--all", "shows_all", is_flag=True, help="List every group, not only the most urgent.")
@click.option("--group", "names", metavar="NAME", multiple=True, help="Ask only this group. May be repeated.")
@file_option("--page", help="Also write the status to this .html file.")
@time_option(
    type=click.FloatRange(0, 600, min_open=True),
    default=DEFAULT_SECONDS,
    show_default=True,
    help="How long each controller gets to answer.",
)
@key_option
@json_option
def command(
    rollout: Path,
    shows_all: bool,
    names: tuple[str, ...],
    page: Path | None,
    seconds: float,
    key_file: Path | None,
    as_json: bool,
) -> None:
    """Show each group's margin of faults, epoch and drift from the rollout.

    Give the rollout's folder, or a copy of its status.key, which can only read. Needs no cluster, and the
    signing key only if that has locked the status key.
    Exits with 0 if every group is up in its latest epoch, and with 20 if some need attention.
    """
    if page and page.suffix.lower() not in (".html", ".htm"):
        raise InputError(f"--page is {page}: expected a name that ends in .html")
    with status_line() as show:
        status = fleet_status(rollout, seconds, show, key_file, names)
    if as_json:
        print_json(status)
    else:
        _print_status(status, shows_all)
    if page:
        try:
            write_file(page, as_page(status).encode(errors="replace"))
        except OSError as error:
            raise InputError(f"cannot write {page}: {error.strerror}") from error
    sys.exit(0 if status.ok else NEEDS_ATTENTION)


def _print_status(status: FleetStatus, shows_all: bool) -> None:
    click.secho(status.headline, bold=True)
    verdicts = ", ".join(f"{count:,} {verdict}" for verdict, count in status.verdicts.items())
    paragraph(f"Controllers up: {status.up:,} of {status.controllers:,}. Groups: {verdicts}.")
    needy = [group for group in status.groups if group.verdict != "ok"]
    if shown := status.groups if shows_all else needy[:_MOST_SHOWN]:
        click.echo()
        table(("Group", "Verdict", "Margin", "Up", "Fault model", "Epoch", "Rollout"), map(_row, shown))
    if needy:
        click.echo()
    for group in shown:
        if group.problems:
            paragraph(f"{group.name}: {'; '.join(group.problems)}.", "- ")
    if more := len(needy[len(shown) :]):
        paragraph(f"--all shows {more:,} more that need attention.", "- ")


def _row(group: GroupStatus) -> tuple[object, ...]:
    margin = None if group.margin is None else f"{group.margin} of {group.full_margin}"
    up = f"{sum(member.up for member in group.members)} of {len(group.members)}" if group.members else None
    return group.name, group.verdict, margin, up, " or ".join(group.faults), group.epoch, group.rollout_epoch
