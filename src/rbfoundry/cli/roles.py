"""The options of the commands that each start one role on one machine."""

import socket
from pathlib import Path

import click

from rbfoundry.cli.connect import Command
from rbfoundry.cli.replicas import credentials_option, parse_addresses, replicas_option
from rbfoundry.core.errors import InputError
from rbfoundry.ledger.disk import REPLICAS
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Address, Layout, listen
from rbfoundry.system.processes import allow_many_files

_coordinators_option = click.option(
    "--coordinators",
    metavar="HOST:PORT,...",
    envvar="RBFOUNDRY_COORDINATORS",
    required=True,
    help="The coordinators' internal addresses, in the same order everywhere.",
)
metrics_option = click.option("--metrics", metavar="HOST:PORT", help="Serve Prometheus metrics here.")


def layout_options(command: Command) -> Command:
    """--replicas, --coordinators and --credentials."""
    return replicas_option(_coordinators_option(credentials_option(command)))


def read_layout(role: str, replicas: str, coordinators: str, credentials: Path) -> Layout:
    """Also readies this process for the role, so that a bad certificate is reported at once."""
    if len(addresses := parse_addresses(replicas)) != REPLICAS:
        raise InputError(f"--replicas is {replicas!r}: expected {REPLICAS} addresses with commas between")
    allow_many_files()
    Credentials(credentials, Role(role)).check()
    return Layout(credentials, addresses, parse_addresses(coordinators))


def listen_at(address: str, offset: int = 0) -> socket.socket:
    """Listen `offset` ports above the address, or at any free port if its own is 0."""
    host, port = Address.parse(address)
    return listen(Address.parse(str(Address(host, port and port + offset))))


def made_folder(folder: Path) -> Path:
    try:
        folder.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise InputError(f"the folder {folder} cannot be used: {error.strerror}") from error
    return folder.resolve()
