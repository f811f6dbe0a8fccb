"""The plain output of a request's answer."""

import click

from rbfoundry.api import Answer, Found, Question, Request
from rbfoundry.cli.offers import print_offers
from rbfoundry.cli.terminal import bullets, heading, listing, paragraph, printable, table
from rbfoundry.explain import answers, plans
from rbfoundry.explain.words import counted

_COLOURS = {"found": "green", "impossible": "red", "none-found": "yellow"}
_OTHERS = {"cheapest": ", with fewer steps", "fastest": ", with fewer messages", "simplest": ""}


def print_answer(request: Request) -> None:
    answer, question, asked = request.answer, request.question, answers.question_in_words(request.question)
    if question.is_on_network:
        for warning in request.warnings:
            click.echo(printable(f"warning: {warning}"))
    if answer is None:
        click.echo(printable(f"OPEN: {asked}: {answers.progress_in_words(request)}"))
        return
    outcome = click.style(answer.outcome.upper(), fg=_COLOURS[answer.outcome], bold=True)
    click.echo(f"{outcome}: {printable(_verdict(request, answer, asked))}")
    if not question.is_on_network:
        remarks = answers.none_found(request) if answer.outcome == "none-found" else request.warnings
        later = answers.cheaper_in_words(request), answers.unproven_in_words(request)
        for remark in filter(None, (" ".join(remarks), *later)):
            paragraph(remark)
    elif origins := plans.origins_in_words(request):
        paragraph(origins)
    for key in answer.retracted:
        paragraph(
            f"Key {key[:12]} was once part of this answer, and is now disputed or withdrawn, or awaits a "
            "new proof. Do not use it."
        )
    if request.relies_on:
        paragraph(f"What is marked signed is right only on this condition. {request.relies_on}")
    print_offers(request.offers)
    if request.plans:
        _print_plans(request)
    elif answer.winner:
        _print_protocols(answer, answer.winner, question)


def _verdict(request: Request, answer: Answer, asked: str) -> str:
    if winner := answer.winner:
        count, best = counted(len(answer.protocols), "proven protocol"), request.question.preference
        merit = answers.merit(winner, request.question, answer.lower_bound)
        return f"{count} for {asked}; this answer's {best} takes {answers.cost_in_words(winner)}. {merit}"
    if answer.outcome == "found":
        return f"{plans.plans_in_words(request)}, for {asked}."
    if answer.outcome == "impossible" or request.question.is_on_network:
        return f"{answer.reason}."
    return f"this request got no protocol for {asked}."


def _print_protocols(answer: Answer, winner: Found, question: Question) -> None:
    click.echo()
    _print_protocol(winner, question, is_winner=True)
    if answer.simplest and answer.simplest != winner:
        _print_protocol(
            answer.simplest,
            question,
            is_winner=False,
            title="The shortest stored protocol that fits, ",
        )
    if others := [found for found in answer.protocols if found != winner]:
        lines = [f"{answers.cost_in_words(found)}: `rbfoundry show {found.key[:12]}`" for found in others]
        bullets(f"Also proven{_OTHERS[question.preference]}", lines)


def _print_protocol(found: Found, question: Question, is_winner: bool, title: str = "") -> None:
    models = question.models()
    heading(f"{title}{answers.cost_in_words(found)}: {answers.against_textbook(found.messages, models)}")
    listing(found.source)
    explained = answers.explain(found.source, models)
    if is_winner:
        bullets("In plain words", explained.words)
    bullets("Easy to miss", explained.facts)
    bullets("Evidence", [answers.proof_in_words(proof) for proof in found.proofs])


def _print_plans(request: Request) -> None:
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
    paragraph(plans.against_bracha(request))
    paragraph(request.assumes)
    paragraph(f"{plans.run_in_words(request)} `rbfoundry fetch {request.id} --out FILE` saves the plans.")
