"""`rbfoundry login`: remember a token for a cluster."""

import sys
from pathlib import Path

import click

from rbfoundry.api import Unavailable
from rbfoundry.client import Client, remember
from rbfoundry.core.errors import InputError


@click.command()
@click.option("--cluster", metavar="ADDRESS", required=True, help="Both coordinators: HOST:PORT,HOST:PORT.")
@click.option(
    "--ca",
    metavar="FILE",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="The cluster's certificate authority. Needed for any address but loopback.",
)
def command(cluster: str, ca: Path | None) -> None:
    """Remember your token for a cluster.

    Reads the token from standard input, so that it shows in no process list or shell history.
    """
    token = click.prompt("Token", hide_input=True) if sys.stdin.isatty() else sys.stdin.readline(4096).strip()
    if not token:
        raise InputError("expected a token on standard input")
    with Client(cluster, token, ca, patience=5) as client:
        try:
            engineer = client.whoami()
        except Unavailable as error:
            raise click.ClickException(str(error)) from error
        remember([str(endpoint) for endpoint in client.endpoints], client.token, ca)
    click.echo(f"Logged in as {engineer.name}.")
