"""The options by which a command reaches the ledger's replicas."""

from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import click
import uvloop
from click.core import ParameterSource

from rbfoundry.cli.connect import Command, data_option
from rbfoundry.cli.options import FOLDER
from rbfoundry.core.errors import InputError
from rbfoundry.launch import local
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Address
from rbfoundry.net.ledger_client import LedgerClient, LedgerUnavailable

Addresses = tuple[Address, ...]
Result = TypeVar("Result")


_replicas = partial(
    click.option,
    "--replicas",
    metavar="HOST:PORT,...",
    envvar="RBFOUNDRY_REPLICAS",
    help="The five replicas' addresses, in order.",
)
_credentials = partial(
    click.option,
    "--credentials",
    type=FOLDER,
    envvar="RBFOUNDRY_CREDENTIALS",
    help="The folder made by `rbfoundry credentials`.",
)
replicas_option, credentials_option = _replicas(required=True), _credentials(required=True)


def ledger_options(command: Command) -> Command:
    """--replicas and --credentials, or --data. Pass all three to `find_ledger`."""
    return _replicas()(_credentials()(data_option(command)))


def find_ledger(replicas: str | None, credentials: Path | None, data: Path | None) -> tuple[Addresses, Path]:
    """The replicas' addresses and the credentials folder: those given, or else the local cluster's."""
    source = click.get_current_context().get_parameter_source("replicas")
    if data is not None and source is ParameterSource.COMMANDLINE:
        raise InputError("--data names a local cluster, so it cannot go with --replicas")
    if replicas is not None and data is None:
        if credentials is None:
            raise InputError("expected --credentials with --replicas")
        return parse_addresses(replicas), credentials
    folder = local.data_folder(data)
    if (running := local.find(data)) is None:
        raise InputError(f"no cluster runs in {folder}: start it, or give --replicas and --credentials")
    return parse_addresses(",".join(running.replicas)), folder / "credentials"


def as_operator(where: dict[str, Any], work: Callable[[LedgerClient], Awaitable[Result]]) -> Result:
    async def run() -> Result:
        addresses, credentials = find_ledger(**where)
        client = LedgerClient(addresses, Credentials(credentials, Role.OPERATOR))
        try:
            return await work(client)
        except LedgerUnavailable as error:
            raise click.ClickException(str(error)) from error
        finally:
            client.close()

    return uvloop.run(run())


def parse_addresses(text: str) -> Addresses:
    return tuple(Address.parse(part) for part in text.split(","))
