"""`rbfoundry follow`: wait for a submitted request."""

import click

from rbfoundry.cli.asking import finish, wait_for
from rbfoundry.cli.connect import consulting, workers_option
from rbfoundry.cli.options import json_option
from rbfoundry.client import Client


@click.command()
@click.argument("request_id", metavar="ID")
@consulting()
@workers_option
@json_option
def command(client: Client, request_id: str, as_json: bool) -> None:
    """Watch a request until it is answered.

    Lists each gain in its best cost, and then prints and exits as `search` does.
    Interrupting this leaves the request open.
    """
    finish(wait_for(client, lambda: client.request(request_id), with_history=not as_json), as_json)
