"""`rbfoundry health`: show a running controller's view of its group."""

import sys

import click

from rbfoundry.cli.options import json_option
from rbfoundry.cli.terminal import bullets, paragraph, print_json, table
from rbfoundry.controller.node.client import NodeClient

_PATIENCE_SECONDS = 10


@click.command()
@click.argument("socket", metavar="SOCKET")
@json_option
def command(socket: str, as_json: bool) -> None:
    """Show a running controller's view of its group.

    The exit code is 0 if every member is up and there is no warning, and 1 otherwise.
    """
    health = NodeClient(socket, timeout=_PATIENCE_SECONDS).health()
    is_healthy = not health.warnings and set(health.members.values()) == {"up"}
    if as_json:
        print_json(health)
    else:
        click.secho("HEALTHY" if is_healthy else "NEEDS ATTENTION", bold=True)
        paragraph(
            f"Member {health.member}, epoch {health.epoch}. Faults left: {health.faults_left}. "
            f"Unconfirmed broadcasts: {health.unconfirmed:,}.\n"
        )
        table(["member", "state"], health.members.items())
        click.echo()
        for title, texts in ("Warnings", health.warnings), ("Latest incidents", health.alarms):
            if texts:
                bullets(title, texts)
    sys.exit(not is_healthy)
