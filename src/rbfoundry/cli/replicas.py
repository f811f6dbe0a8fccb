"""The options by which a command reaches the ledger's replicas."""

from pathlib import Path
from typing import TYPE_CHECKING

import click

if TYPE_CHECKING:
    from rbfoundry.cluster.layout import Address

replicas_option = click.option(
    "--replicas",
    metavar="HOST:PORT,...",
    envvar="RBFOUNDRY_REPLICAS",
    required=True,
    help="The five replicas' addresses, in order.",
)
credentials_option = click.option(
    "--credentials",
    type=click.Path(path_type=Path, file_okay=False),
    envvar="RBFOUNDRY_CREDENTIALS",
    required=True,
    help="The folder made by `rbfoundry credentials`.",
)


def parse_addresses(text: str) -> "tuple[Address, ...]":
    from rbfoundry.cluster.layout import Address

    return tuple(Address.parse(part) for part in text.split(","))
