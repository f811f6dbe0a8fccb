"""`rbfoundry fetch`: a request's answer as it stands."""

from pathlib import Path

import click

from rbfoundry.cli.asking import finish
from rbfoundry.cli.connect import cluster_options, consulted
from rbfoundry.cli.options import json_option
from rbfoundry.core.errors import InputError


@click.command()
@click.argument("request_id", metavar="ID")
@click.option(
    "--out",
    metavar="FILE",
    type=click.Path(path_type=Path),
    help="Also save the cheapest protocol to a new file.",
)
@cluster_options
@json_option
def command(request_id: str, out: Path | None, cluster: str | None, data: Path | None, as_json: bool) -> None:
    """Print a request's answer, without waiting.

    Exits as `search` does, or with 30 while the request is open.
    """
    from rbfoundry.explain.answers import final_answer

    with consulted(cluster, data, None if cluster else 1) as client:
        request = client.request(request_id)
    if out and (answer := final_answer(request)) and answer.protocols:
        try:
            with out.open("x", encoding="utf-8") as file:
                file.write(answer.protocols[0].source)
        except OSError as error:
            raise InputError(f"cannot create {out}: {error.strerror}") from error
    finish(request, as_json)
