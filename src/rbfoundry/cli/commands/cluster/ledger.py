"""`rbfoundry ledger`: format, inspect, attest, back up and restore the ledger, and move a replica."""

import contextlib
import sys
from pathlib import Path
from typing import Any

import click

from rbfoundry.cli.options import folder_option, json_option
from rbfoundry.cli.replicas import as_operator, ledger_options
from rbfoundry.cli.terminal import print_json
from rbfoundry.core.errors import InputError
from rbfoundry.ledger.health import named
from rbfoundry.ledger.storage.folder import NAME_FILE, format_ledger, read_name, write_name
from rbfoundry.net.credentials import AUTHORITY_FILE
from rbfoundry.net.layout import Address
from rbfoundry.net.ledger_client import LedgerClient
from rbfoundry.replica import admin, backups, moves

_data_option = folder_option(
    "--data", required=True, help="Where to make the folders replica-1 to replica-5."
)


@click.group()
def command() -> None:
    """Format, inspect, attest, back up or restore the ledger, or move a replica."""


@command.command("format")
@_data_option
@folder_option(
    "--credentials",
    envvar="RBFOUNDRY_CREDENTIALS",
    help="Credentials that get the ledger's name, if they have none.",
)
def format_(data: Path, credentials: Path | None) -> None:
    """Make a new, empty ledger. Move each replica's folder to its machine afterwards."""
    format_ledger(data)
    click.echo(f"Made an empty ledger in {data}/replica-1 to replica-5")
    if credentials is not None and (credentials / AUTHORITY_FILE).exists():
        with contextlib.suppress(OSError):  # They name another ledger, or are for an operator to change.
            write_name(credentials, read_name(data), replace=False)
            click.echo(f"Wrote its name into {credentials / NAME_FILE}")
    _say_name(data)


def _say_name(data: Path) -> None:
    click.echo(
        f"For services that you start yourself, copy {data / NAME_FILE} beside each machine's credentials."
    )


@command.command(short_help="Show each replica, and what to do if there is no quorum.")
@ledger_options
@json_option
def status(as_json: bool, **where: Any) -> None:
    """Show each replica, and what to do if there is no quorum. Exits with 1 unless writes are being saved."""
    health = as_operator(where, lambda client: client.health())
    if as_json:
        print_json(health)
    else:
        click.echo(health.explanation)
        for name in dict.fromkeys(r.ledger for r in health.replicas if r.ledger):
            click.echo(f"ledger     {name}")
        for r in health.replicas:
            progress = f"view {r.view}, entry {r.applied} of {r.head}, {r.free_bytes >> 20} MiB free"
            click.echo(f"replica {r.number}  {r.address}  {r.state:<11}  {progress * r.running}".rstrip())
    sys.exit(0 if health.available else 1)


@command.command(short_help="Restart a ledger that cannot have all five replicas.")
@ledger_options
@click.option("--current", metavar="1,2,3", required=True, help="Three or more replicas with current disks.")
def attest(current: str, **where: Any) -> None:
    """Restart a ledger that cannot have all five replicas, by declaring that these disks are current.

    If one of them is an old copy, saved records can be lost. Every disk left out is shut out for good.
    """
    try:
        numbers = [int(part) for part in current.split(",")]
    except ValueError:
        raise InputError(f"--current {current!r}: expected replica numbers, such as 1,2,3") from None
    attested = as_operator(where, lambda client: admin.attest(client, numbers))
    click.echo(
        f"The ledger runs again on replicas {','.join(map(str, attested))}. "
        "The others are filled from these when they run."
    )


@command.command(short_help="Give a replica a new address.")
@click.argument("number", type=click.IntRange(1, 5))
@click.argument("address", metavar="HOST:PORT")
@click.option(
    "--old-folder-is-gone",
    is_flag=True,
    help="Declare that the folder at the old address never starts again, so that its copy replaces it.",
)
@ledger_options
def move(number: int, address: str, old_folder_is_gone: bool, **where: Any) -> None:
    """Tell the running cluster that replica NUMBER is now at HOST:PORT.

    Stop its old process and start the new one first. That needs no quorum, and no other restart.
    """

    async def work(client: LedgerClient) -> None:
        new = Address.parse(address)
        absent, is_saved = await moves.move(client, number, new, is_vouched=old_folder_is_gone)
        click.echo(f"Replica {number} is now at {new}. It counts toward the quorum once it has caught up.")
        if absent:
            click.echo(f"The others will tell {named(absent)}, which did not answer.")
        if not is_saved:
            click.echo(
                "The ledger saves the move as soon as three other replicas run it; `rbfoundry ledger status` "
                "says what it waits for. If all restart first, give them the new list or run this again."
            )
        listed = ",".join(str(channel.address) for channel in client.channels)
        click.echo(f"For later starts, set this on every machine:\n  RBFOUNDRY_REPLICAS={listed}")

    as_operator(where, work)


@command.command(short_help="Copy the running ledger into a new folder.")
@click.argument("destination", type=click.Path(path_type=Path))
@ledger_options
def backup(destination: Path, **where: Any) -> None:
    """Copy everything saved so far into the new folder DESTINATION, while the ledger runs."""
    entries = as_operator(where, lambda client: backups.back_up(client, destination))
    click.echo(f"Backed up and verified the ledger through entry {entries} in {destination}")


@command.command(short_help="Make a new ledger from a backup or a replica's folder.")
@click.argument("source", type=click.Path(path_type=Path))
@_data_option
def restore(source: Path, data: Path) -> None:
    """Make a new ledger from SOURCE, a backup or a stopped replica's folder."""
    entries = admin.restore(source, data)
    click.echo(f"Restored the ledger through entry {entries} in {data}/replica-1 to replica-5")
    click.echo("Earlier tokens do not open it, and it serves each protocol only after proving it again.")
    _say_name(data)
