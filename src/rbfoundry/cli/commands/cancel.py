"""`rbfoundry cancel`: close an open request."""

import click

from rbfoundry.cli.connect import consulting
from rbfoundry.cli.options import json_option
from rbfoundry.cli.terminal import print_json
from rbfoundry.client import Client


@click.command()
@click.argument("request_id", metavar="ID")
@consulting(small=True)
@json_option
def command(client: Client, request_id: str, as_json: bool) -> None:
    """Cancel a request. What it has proven stays saved."""
    request = client.cancel(request_id)
    if as_json:
        print_json(request)
    else:
        state = "is cancelled" if request.state == "cancelled" else "was already answered"
        click.echo(f"{request.id} {state}")
