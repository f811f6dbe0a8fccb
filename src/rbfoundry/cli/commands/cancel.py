"""`rbfoundry cancel`: close an open request."""

from pathlib import Path

import click

from rbfoundry.cli.connect import cluster_options, consulted
from rbfoundry.cli.options import json_option
from rbfoundry.cli.terminal import print_json


@click.command()
@click.argument("request_id", metavar="ID")
@cluster_options
@json_option
def command(request_id: str, cluster: str | None, data: Path | None, as_json: bool) -> None:
    """Cancel a request. What it has proven stays saved."""
    with consulted(cluster, data, small=True) as client:
        request = client.cancel(request_id)
    if as_json:
        print_json(request)
    else:
        click.echo(
            f"{request.id} is cancelled"
            if request.state == "cancelled"
            else f"{request.id} was already answered"
        )
