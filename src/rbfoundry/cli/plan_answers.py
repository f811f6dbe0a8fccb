"""The plain output of a request on a network."""

import click

from rbfoundry.api import Request
from rbfoundry.cli.offers import print_offers
from rbfoundry.cli.terminal import paragraph, printable, table
from rbfoundry.explain import answers, plans

_COLOURS = {"found": "green", "impossible": "red", "none-found": "yellow"}


def print_plans(request: Request) -> None:
    answer, asked = request.answer, answers.question_in_words(request.question)
    for warning in request.warnings:
        click.echo(printable(f"warning: {warning}"))
    if answer is None:
        click.echo(printable(f"OPEN: {asked}: {answers.progress_in_words(request)}"))
        return
    verdict = f"{plans.plans_in_words(request)}, for {asked}" if answer.outcome == "found" else answer.reason
    outcome = click.style(answer.outcome.upper(), fg=_COLOURS[answer.outcome], bold=True)
    click.echo(f"{outcome}: {printable(verdict or '')}.")
    for key in answer.retracted:
        paragraph(f"Key {key[:12]} was once part of this answer. Do not use it.")
    print_offers(request.offers)
    if not request.plans:
        return
    click.echo()
    columns = "Origin", "Price", "Bound", "Delay ms", "Most sends", "Messages", "Steps", "Key", "Notes"
    rows = [
        (
            p.origin,
            p.price,
            request.lower_bounds[p.origin],
            p.delay,
            p.most_sends,
            p.messages,
            p.steps,
            p.key[:12],
            ", ".join(plans.marks_of(p)),
        )
        for p in request.plans
    ]
    table(columns, rows)
    click.echo()
    table(("Links", "Bytes for one alarm", "Bytes for an idle day"), plans.bytes_by_link(request))
    click.echo()
    paragraph(request.assumes)
    paragraph(f"{plans.run_in_words(request)} `rbfoundry fetch {request.id} --out FILE` saves the plans.")
