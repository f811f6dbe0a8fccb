"""`rbfoundry replica`: run one of the ledger's five replicas."""

import os
from pathlib import Path

import click

from rbfoundry.cli.options import folder_option
from rbfoundry.cli.replicas import credentials_option, parse_addresses, replicas_option
from rbfoundry.cli.roles import listen_at, metrics_option
from rbfoundry.ledger.storage.folder import require_no_unfinished_restore
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.telemetry import start_logging
from rbfoundry.replica.process import run_replica
from rbfoundry.upgrade import UpgradingCatalog


@click.command()
@click.argument("number", type=click.IntRange(1, 5))
@folder_option("--folder", required=True, help="This replica's data.")
@replicas_option
@credentials_option
@click.option("--listen", "bind", metavar="HOST:PORT", help="Where to listen, if not at its own address.")
@metrics_option
def command(
    number: int, folder: Path, replicas: str, credentials: Path, bind: str | None, metrics: str | None
) -> None:
    """Run replica NUMBER of the ledger.

    It never formats: a missing or empty folder is a replacement disk, which is filled from the other
    replicas.
    """

    if not os.path.lexists(folder):  # A blank disk there would keep the restore from being run again.
        require_no_unfinished_restore(folder.parent)
    start_logging(f"replica-{number}")
    sockets = [listen_at(address) if address else None for address in (bind, metrics)]
    identity = Credentials(credentials, Role.REPLICA)
    run_replica(number, folder, parse_addresses(replicas), identity, UpgradingCatalog(), *sockets)
