"""`rbfoundry submit`: save a request and return at once."""

from pathlib import Path
from typing import Any

import click

from rbfoundry import api
from rbfoundry.cli.asking import question_options, read_question
from rbfoundry.cli.connect import cluster_options, connected
from rbfoundry.cli.options import json_option
from rbfoundry.cli.terminal import print_json
from rbfoundry.client.calls import naming


@click.command()
@question_options
@click.option(
    "--id", "request_id", help="Name the request. Submitting it again under that name changes nothing."
)
@cluster_options
@json_option
def command(
    request_id: str | None, cluster: str | None, data: Path | None, as_json: bool, **fields: Any
) -> None:
    """Submit a request without waiting, and print its id.

    The request is in the ledger by then. If no cluster is running, it waits there for `up` or `follow`.
    """
    question = read_question(fields)
    with connected(cluster, data, small=True) as client:
        name = api.new_id() if request_id is None else request_id
        with naming("request", name, KeyboardInterrupt):
            request = client.submit(question, name)
        if as_json:
            print_json(request)
        else:
            click.echo(request.id)
