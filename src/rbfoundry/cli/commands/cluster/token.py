"""`rbfoundry token`: issue or revoke an engineer's token."""

import asyncio
from pathlib import Path

import click
import uvloop
from click.core import ParameterSource

from rbfoundry.api import Engineer, Unavailable
from rbfoundry.catalog.commands import Revoke
from rbfoundry.cli.connect import data_option
from rbfoundry.cli.options import folder_option
from rbfoundry.cli.replicas import parse_addresses
from rbfoundry.cluster.clients import CatalogClient
from rbfoundry.core.errors import InputError
from rbfoundry.launch import local
from rbfoundry.ledger.storage.folder import origin_of
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Layout
from rbfoundry.net.tokens import REVOCATION_SECONDS, Tokens, token_id

REVOKE_SECONDS = 10.0


@click.command()
@click.argument("name", required=False)
@click.option("--operator", is_flag=True, help="May also withdraw builds, and cancel anyone's request.")
@click.option(
    "--revoke", metavar="TOKEN", help="Refuse this token from now on. Its id, the fourth part, will do."
)
@data_option
@folder_option(
    "--credentials",
    envvar="RBFOUNDRY_CREDENTIALS",
    help="The credentials folder, for a cluster on several machines.",
)
@click.option(
    "--replicas",
    metavar="HOST:PORT,...",
    envvar="RBFOUNDRY_REPLICAS",
    help="Its replicas: needed to revoke.",
)
def command(
    name: str | None,
    operator: bool,
    revoke: str | None,
    data: Path | None,
    credentials: Path | None,
    replicas: str | None,
) -> None:
    """Print a new token for the engineer NAME. Run it where the coordinators' credentials are.

    A token opens the HTTP API, and can never write a verdict.
    """

    if (name is None) == (revoke is None):
        raise InputError("expected an engineer's NAME, or --revoke TOKEN, and not both")
    if data is not None:  # The environment may name another cluster.
        source = click.get_current_context().get_parameter_source
        credentials = credentials if source("credentials") is ParameterSource.COMMANDLINE else None
        replicas = replicas if source("replicas") is ParameterSource.COMMANDLINE else None
    folder = credentials or local.data_folder(data) / "credentials"
    if name is not None:
        origin = origin_of(local.data_folder(data)) if data is not None or credentials is None else ""
        click.echo(Tokens(folder).issue(Engineer(name, operator), origin))
    elif revoke is not None:
        identity = token_id(revoke)
        is_known = Tokens(folder).require_own(revoke)  # A mistyped one must not be called revoked.
        if replicas is None:
            if (running := local.find(data)) is None:
                raise InputError("revoking needs the ledger: start the local cluster, or give --replicas")
            replicas = ",".join(running.replicas)
        Credentials(folder, Role.COORDINATOR).require_ledger()
        _revoke(identity, folder, replicas)
        click.echo(f"Token {identity} is revoked.")
        if not is_known:
            click.echo(
                "An id from 0.4.0 or earlier cannot be checked: be sure that it is the right one.", err=True
            )


def _revoke(identity: str, folder: Path, replicas: str) -> None:
    async def save() -> None:
        layout = Layout(folder, tuple(parse_addresses(replicas)), ())
        catalog = CatalogClient(layout, Credentials(folder, Role.COORDINATOR))
        try:
            await catalog.submit(Revoke(identity), timeout=REVOKE_SECONDS)
            await asyncio.sleep(REVOCATION_SECONDS)
        finally:
            catalog.ledger.close()

    try:
        uvloop.run(save())
    except Unavailable as error:
        raise click.ClickException(f"the token may not be revoked yet: {error}") from error
