"""`rbfoundry requests`: list requests."""

from pathlib import Path
from typing import get_args

import click

from rbfoundry.api import Ending
from rbfoundry.cli.connect import cluster_options, consulted
from rbfoundry.cli.options import json_option
from rbfoundry.cli.terminal import print_json, table
from rbfoundry.explain.answers import moment, question_in_words, state_in_words


@click.command()
@click.option("--engineer", metavar="NAME", help="Only this engineer's.")
@click.option("--open", "open_only", is_flag=True, help="Only those not yet answered or cancelled.")
@click.option(
    "--find", "text", metavar="TEXT", help="Only those whose label holds this, or whose id starts so."
)
@click.option("--n", type=int, help="Only those for this group size.")
@click.option("--outcome", type=click.Choice(get_args(Ending)), help="Only those that ended so.")
@click.option(
    "--limit", type=click.IntRange(1, 1000), default=50, show_default=True, help="How many to list."
)
@click.option("--before", metavar="ID", help="Only those older than this request.")
@cluster_options
@json_option
def command(
    engineer: str | None,
    open_only: bool,
    text: str | None,
    n: int | None,
    outcome: Ending | None,
    limit: int,
    before: str | None,
    cluster: str | None,
    data: Path | None,
    as_json: bool,
) -> None:
    """List requests, newest first."""
    with consulted(cluster, data, small=True) as client:
        found = client.requests(
            engineer, open_only=open_only, limit=limit, before=before, text=text, n=n, outcome=outcome
        )
    if as_json:
        print_json(found)
        return
    table(
        ("Id", "Submitted", "Engineer", "Question", "State", "Label"),
        (
            (
                r.id,
                moment(r.submitted),
                r.engineer,
                question_in_words(r.question),
                state_in_words(r),
                r.question.label,
            )
            for r in found
        ),
    )
