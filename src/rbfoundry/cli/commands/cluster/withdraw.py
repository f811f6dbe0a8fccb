"""`rbfoundry withdraw`: stop trusting a build of the checker or of the re-checker."""

import click

from rbfoundry.cli.connect import consulting
from rbfoundry.cli.options import json_option
from rbfoundry.cli.terminal import print_json
from rbfoundry.client import Client


@click.command()
@click.argument("build")
@click.option("--dry-run", is_flag=True, help="Say what would happen, and change nothing.")
@consulting()
@json_option
def command(client: Client, build: str, dry_run: bool, as_json: bool) -> None:
    """Take what BUILD decided out of answers and out of the learner, for good.

    The protocols and checks that relied on it are queued again for another build, and it can write no more.
    `rbfoundry status` lists the builds.
    """
    result = client.withdraw(build, dry_run)
    if as_json:
        print_json(result)
        return
    verb = "Would withdraw" if dry_run else "Withdrew"
    click.echo(f"{verb} {result.build}, with {result.verdicts:,} verdicts and {result.rechecks:,} re-checks.")
    for title, names in (
        ("keys need a new proof from another build", result.keys),
        ("answers that were handed out relied on it", result.requests),
    ):
        click.echo(f"{len(names):,} {title}{':' if names else '.'}")
        for name in names:
            click.echo(f"  {name}")
