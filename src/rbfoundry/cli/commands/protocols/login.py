"""`rbfoundry login`: remember a token for a cluster."""

import sys
from pathlib import Path

import click

from rbfoundry.access import endpoints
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
        given = {(place.host, place.port) for place in endpoints(cluster)}
        places, objections = [], client.objections()
        for place in client.endpoints:
            objection, is_given = objections.get(place), (place.host, place.port) in given
            if is_given and objection and objection.is_foreign:
                raise InputError(f"{place}: {objection.cause}")
            if is_given and objection:
                click.echo(f"warning: {place} could not be tried: {objection.cause}", err=True)
            # One address alone keeps the other that was saved with it.
            if is_given or (len(given) == 1 and not (objection and objection.is_foreign)):
                places.append(str(place))
        remember(places, client.token, client.ca_file)
    click.echo(f"Logged in as {engineer.name}.")
