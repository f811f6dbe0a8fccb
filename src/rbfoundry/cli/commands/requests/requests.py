"""`rbfoundry requests`: list requests."""

from typing import Any, get_args

import click

from rbfoundry.api import Ending
from rbfoundry.cli.connect import consulting
from rbfoundry.cli.options import json_option
from rbfoundry.cli.terminal import heading, print_json, table
from rbfoundry.client import Client
from rbfoundry.explain.answers import moment, question_in_words, state_in_words
from rbfoundry.explain.words import summed_up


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
@consulting(small=True)
@json_option
def command(client: Client, as_json: bool, **filters: Any) -> None:
    """List requests, newest first."""
    found = client.requests(**filters)
    if as_json:
        print_json(found)
        return
    heading(summed_up("request", [state_in_words(one).partition(":")[0] for one in found]))
    rows = []
    for request in found:
        words = question_in_words(request.question), state_in_words(request), request.question.label
        rows.append((request.id, moment(request.submitted), request.engineer, *words))
    if rows:
        table(("Id", "Submitted", "Engineer", "Question", "State", "Label"), rows)
    if len(found) == filters["limit"]:
        click.echo(f"\nFor any older ones, add --before {found[-1].id}")
