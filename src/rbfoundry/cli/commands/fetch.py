"""`rbfoundry fetch`: a request's answer as it stands."""

from pathlib import Path

import click

from rbfoundry.cli.asking import finish, out_option
from rbfoundry.cli.connect import cluster_options, consulted
from rbfoundry.cli.options import json_option


@click.command()
@click.argument("request_id", metavar="ID")
@out_option
@cluster_options
@json_option
def command(request_id: str, out: Path | None, cluster: str | None, data: Path | None, as_json: bool) -> None:
    """Print a request's answer, without waiting.

    Exits as `search` does, or with 30 while the request is open.
    """
    with consulted(cluster, data, small=True) as client:
        request = client.request(request_id)
    finish(request, as_json, out)
