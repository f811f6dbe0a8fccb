"""`rbfoundry attest`: end a restarted controller's wait for absent peers."""

import click

from rbfoundry.cli.terminal import bullets
from rbfoundry.controller.node.client import NodeClient

_PATIENCE_SECONDS = 10


@click.command()
@click.argument("socket", metavar="SOCKET")
def command(socket: str) -> None:
    """End a restarted controller's wait for absent peers.

    You declare that its data folder is the one on which it last ran, or that the absent peers are gone
    for good with their folders. It holds until the controller stops or enters another epoch. If it is false,
    an earlier setting may outrank a later, confirmed one.
    """
    health = NodeClient(socket, timeout=_PATIENCE_SECONDS).attest()
    click.echo(f"Member {health.member} is attested until it stops or enters another epoch.")
    if health.warnings:
        click.echo()
        bullets("Warnings", health.warnings)
