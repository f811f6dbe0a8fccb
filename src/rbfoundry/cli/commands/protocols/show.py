"""`rbfoundry show`: everything saved under a key."""

import click

from rbfoundry.cli.connect import consulting
from rbfoundry.cli.options import json_option
from rbfoundry.cli.terminal import bullets, heading, listing, print_json
from rbfoundry.client import Client
from rbfoundry.explain import claims, saved
from rbfoundry.explain.plans import charges_in_words
from rbfoundry.explain.story import by_name, story
from rbfoundry.explain.words import protocol_in_words
from rbfoundry.language.lint import slips
from rbfoundry.language.parse import parse


@click.command()
@click.argument("key")
@consulting(small=True)
@json_option
def command(client: Client, key: str, as_json: bool) -> None:
    """Show a saved protocol or plan, its verdict and its evidence.

    KEY may be shortened to its first 8 digits or more.
    """
    report = client.show(key.lower())
    model, ranks = report.faults(), report.problem.ranks if report.problem else ()
    protocol = parse(report.source, model)
    broken = saved.saved_counterexample(report, protocol, model)
    if as_json:
        print_json(report)
        return
    for note in slips(protocol, model):
        click.echo(f"note: {note}", err=True)
    click.echo(f"{report.standing.upper()}: {saved.STANDINGS[report.standing]}\n")
    heading(f"{report.key}: {saved.subject(model, ranks)}")
    listing(report.source)
    bullets("In plain words", saved.ranks_in_words(ranks) + protocol_in_words(protocol))
    if broken:
        bullets("How it breaks", story(protocol, model, *broken, by_name(ranks)))
    if report.standing == "verified":
        for title, sentences in claims.review(protocol, model).items():
            bullets(title, sentences)
    if report.front:
        points = (f"{charges_in_words(one)}: {one.key[:12]}" for one in report.front.plans)
        bullets(
            f"The stored plans from {report.front.origins[0]}, on the network that last got this one",
            list(points),
        )
    bullets("On record", saved.records(report, protocol, model))
