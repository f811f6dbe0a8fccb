"""`rbfoundry coordinator`: run the active coordinator or its standby."""

from pathlib import Path

import click

from rbfoundry.cli.roles import layout_options, listen_at, read_layout
from rbfoundry.core.errors import InputError
from rbfoundry.launch.roles import run_coordinator
from rbfoundry.net.layout import listen_as
from rbfoundry.net.telemetry import start_logging


@click.command()
@click.argument("number", type=click.IntRange(1))
@layout_options
@click.option("--listen", metavar="HOST:PORT", help="Where to listen for workers, if not at its own address.")
@click.option(
    "--web",
    metavar="HOST:PORT",
    default="127.0.0.1:7400",
    show_default=True,
    help="Where to serve engineers and metrics. Anywhere but on loopback, it is HTTPS.",
)
def command(
    number: int, replicas: str, coordinators: str, credentials: Path, listen: str | None, web: str
) -> None:
    """Run coordinator NUMBER. It keeps nothing on disk.

    Every coordinator serves engineers. One directs the workers, and another takes over if it stops.
    """
    layout = read_layout("coordinator", replicas, coordinators, credentials)
    if number > len(layout.coordinators):
        raise InputError(
            f"NUMBER is {number}: expected 1 to {len(layout.coordinators)}, a place in --coordinators"
        )
    listener = listen_at(listen) if listen else listen_as(layout.coordinators[number - 1])
    site = listen_at(web)
    start_logging(f"coordinator-{number}")
    run_coordinator(number, layout, listener, site)
