"""`rbfoundry checks`: list the files that were checked on a cluster."""

from typing import Any

import click

from rbfoundry.cli.connect import consulting
from rbfoundry.cli.options import json_option
from rbfoundry.cli.terminal import heading, print_json, table
from rbfoundry.client import Client
from rbfoundry.explain.answers import moment
from rbfoundry.explain.words import summed_up


@click.command()
@click.option("--engineer", metavar="NAME", help="Only this engineer's.")
@click.option(
    "--limit", type=click.IntRange(1, 1000), default=50, show_default=True, help="How many to list."
)
@click.option("--before", metavar="ID", help="Only those that come after this check in the list.")
@consulting(small=True)
@json_option
def command(client: Client, as_json: bool, **filters: Any) -> None:
    """List the cluster's checks, newest first."""
    found = client.checks(**filters)
    if as_json:
        print_json(found)
        return
    heading(summed_up("check", [one.outcome or one.state for one in found]))
    rows = []
    for check in found:
        submitted = None if check.submitted is None else moment(check.submitted)
        origin, state = f", from {check.origin}" if check.origin else "", check.outcome or check.state
        question = f"n={check.n}, {check.fault}{origin}"
        rows.append(
            (check.id, submitted, check.engineer, check.name, question, state, check.key and check.key[:12])
        )
    if rows:
        table(("Id", "Submitted", "Engineer", "Protocol", "Question", "State", "Key"), rows)
    if len(found) == filters["limit"]:
        click.echo(f"\nFor any older ones, add --before {found[-1].id}")
