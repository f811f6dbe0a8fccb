"""`rbfoundry credentials`: make the certificates for a cluster that spans machines."""

from pathlib import Path

import click

from rbfoundry.access import is_host
from rbfoundry.cli.options import FOLDER
from rbfoundry.core.errors import InputError
from rbfoundry.net.credentials import ensure_credentials


@click.command()
@click.argument("folder", type=FOLDER)
@click.option("--host", "hosts", multiple=True, help="A name or address of a coordinator. May be repeated.")
def command(folder: Path, hosts: tuple[str, ...]) -> None:
    """Make a cluster's TLS credentials in FOLDER.

    Copy authority.pem to every machine, and each service's file only to the machines that run it.
    """
    for host in hosts:
        if not is_host(host.removeprefix("*.")):
            raise InputError(
                f"--host is {host[:80]!r}: expected one IP address or ASCII host name, with no port"
            )
    if not ensure_credentials(folder, hosts):
        raise InputError(f"{folder} already holds credentials: expected a new or empty folder")
    click.echo(f"Wrote {', '.join(sorted(path.name for path in folder.iterdir()))} in {folder}")
