"""`rbfoundry receive`: print a running controller's events."""

import asyncio

import click

from rbfoundry.controller.node.client import NodeClient
from rbfoundry.controller.node.receiving import print_events


@click.command()
@click.argument("socket", metavar="SOCKET")
@click.option(
    "--after", metavar="POSITION", type=click.IntRange(0, (1 << 63) - 1), help="Begin after this event."
)
@click.option("--reader", metavar="NAME", help="Go on from where the last reader of this name stopped.")
@click.option("--base64", "binary", is_flag=True, help="Payloads are base64, not text.")
def command(socket: str, after: int | None, reader: str | None, binary: bool) -> None:
    """Print a running controller's events.

    They come as JSON, one object a line, until it stops. Without --after or --reader, its whole
    history comes first, as `replayed`.
    """
    with NodeClient(socket).subscribe(after, reader=reader) as subscription:
        asyncio.run(print_events(subscription, binary=binary))
