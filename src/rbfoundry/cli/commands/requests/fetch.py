"""`rbfoundry fetch`: a request's answer as it stands."""

from pathlib import Path

import click

from rbfoundry.cli.asking import finish, out_option
from rbfoundry.cli.connect import consulting
from rbfoundry.cli.options import json_option
from rbfoundry.client import Client


@click.command()
@click.argument("request_id", metavar="ID")
@out_option
@consulting(small=True)
@json_option
def command(client: Client, request_id: str, out: Path | None, as_json: bool) -> None:
    """Print a request's answer, without waiting.

    Exits as `search` does, or with 30 while the request is open.
    """
    request = client.request(request_id)
    finish(request, as_json, out)
