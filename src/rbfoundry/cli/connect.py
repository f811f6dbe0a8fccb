"""How a command reaches a cluster: at --cluster, or a local one that lasts as long as the command."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import wraps
from pathlib import Path
from typing import TypeVar

import click

from rbfoundry.api import Unavailable
from rbfoundry.cli.options import folder_option
from rbfoundry.client import Client
from rbfoundry.core.errors import InputError

Command = TypeVar("Command", bound=Callable[..., object])

cluster_option = click.option(
    "--cluster",
    metavar="ADDRESS",
    help="Use the running cluster at HOST:PORT, and not the local one, which is started if need be.",
)
data_option = folder_option("--data", help="The local cluster's folder.  [default: ~/.local/share/rbfoundry]")
workers_option = click.option(
    "--workers",
    metavar="W",
    type=click.IntRange(1, 1000),
    help="The local cluster's size.  [default: by cores]",
)


def cluster_options(command: Command) -> Command:
    """--cluster and --data."""
    return cluster_option(data_option(command))


@contextmanager
def connected(
    cluster: str | None, data: Path | None, workers: int | None = None, *, small: bool = False
) -> Iterator[Client]:
    """A client of the cluster that the options name. Enter it before starting any thread.

    If it starts a `small` one, that has one worker.
    """
    if cluster is not None and (data or workers):
        raise InputError("--data and --workers describe a local cluster, so they cannot go with --cluster")
    with ExitStack() as stack:
        token, ca_file = None, None
        if cluster is None:
            from rbfoundry.launch.local import local_cluster  # With --cluster, this would add 50 ms.

            access = stack.enter_context(local_cluster(data, 1 if small else workers))
            cluster, token, ca_file = ",".join(access.addresses), access.token, access.ca_file

        try:
            yield stack.enter_context(Client(cluster, token, ca_file))
        except Unavailable as error:
            raise click.ClickException("\n".join([str(error), *getattr(error, "__notes__", ())])) from error


@contextmanager
def consulted(
    cluster: str | None, data: Path | None, workers: int | None = None, *, small: bool = False
) -> Iterator[Client]:
    """As `connected`, for a command about what is saved already: a mistyped --data must not look empty."""
    if cluster is None:
        from rbfoundry.launch.local import data_folder, require_ledger  # As above.

        require_ledger(data_folder(data))
    with connected(cluster, data, workers, small=small) as client:
        yield client


def consulting(*, small: bool = False) -> Callable[[Callable[..., None]], Callable[..., None]]:
    """Gives a command `cluster_options`, and a `consulted` client as its first argument in their place."""

    def decorate(command: Callable[..., None]) -> Callable[..., None]:
        @wraps(command)
        def run(cluster: str | None, data: Path | None, workers: int | None = None, **rest: object) -> None:
            with consulted(cluster, data, workers, small=small) as client:
                command(client, **rest)

        return cluster_options(run)

    return decorate
