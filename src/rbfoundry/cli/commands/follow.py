"""`rbfoundry follow`: wait for a submitted request."""

from pathlib import Path

import click

from rbfoundry.cli.asking import finish, wait_for
from rbfoundry.cli.connect import cluster_options, consulted, workers_option
from rbfoundry.cli.options import json_option


@click.command()
@click.argument("request_id", metavar="ID")
@cluster_options
@workers_option
@json_option
def command(
    request_id: str, cluster: str | None, data: Path | None, workers: int | None, as_json: bool
) -> None:
    """Watch a request until it is answered.

    Prints and exits as `search` does. Interrupting this leaves the request open.
    """
    with consulted(cluster, data, workers) as client:
        finish(wait_for(client, lambda: client.request(request_id)), as_json)
