"""`rbfoundry search`: ask for protocols, and wait for the answer."""

from pathlib import Path
from typing import Any

import click

from rbfoundry import api
from rbfoundry.cli.asking import finish, out_option, question_options, read_question, wait_for
from rbfoundry.cli.connect import cluster_options, connected, workers_option
from rbfoundry.cli.options import json_option
from rbfoundry.client.leaving import Asked, cancelling
from rbfoundry.core.errors import InputError
from rbfoundry.explain.answers import cost_in_words


@click.command()
@question_options
@out_option
@cluster_options
@workers_option
@json_option
def command(
    out: Path | None,
    cluster: str | None,
    data: Path | None,
    workers: int | None,
    as_json: bool,
    **fields: Any,
) -> None:
    """Find proven protocols within a message budget, or plans for a network.

    With several --fault options, each answer is one text that is verified under each of them. With --network,
    the answer is a proven plan from each origin.
    Exits with 0 if found, 10 if a theorem rules the request out, and 20 if none was found.
    """
    question = read_question(fields)
    if out and out.exists():
        raise InputError(f"{out} exists: expected the name of a new file")
    if out and not out.parent.is_dir():
        raise InputError(f"cannot create {out}: there is no folder {out.parent}")
    if question.is_on_network:
        if cluster is None and (refused := _refused(question)):  # A cluster applies the theorems itself.
            finish(refused, as_json)
    elif reason := question.why_impossible():
        least = question.lower_bound(question.max_steps)
        answer = api.Answer("impossible", reason=reason, lower_bound=least)
        finish(api.Request("", "", question, "done", submitted=0, answer=answer, lower_bound=least), as_json)

    request_id = api.new_id()
    with connected(cluster, data, workers) as client:
        with cancelling(client, _say_what_is_kept) as asked:

            def submit() -> api.Request:
                asked[request_id] = Asked(question, is_acknowledged=False)
                saved = client.submit(question, request_id)
                asked[request_id] = Asked(question, is_acknowledged=True)
                return saved

            request = wait_for(client, submit)
        finish(request, as_json, out)


def _refused(question: api.Question) -> api.Request | None:
    """The answer, if a theorem gives it, so that no cluster need start."""
    from rbfoundry.catalog.requests.origins import (
        origins_of,
        submission,
    )  # A threshold request does without these.
    from rbfoundry.language.refusal import impossible_plans

    if impossible_plans(origins_of(question, question.problem()), *question.limits) is None:
        return None
    command = submission("", "", question)
    if command.impossible is None or (origins := command.origins) is None:
        return None
    answer = api.Answer("impossible", reason=command.impossible, origin=origins.ruled_out)
    bounds = {origin.name: origin.lower_bound for origin in origins.each}
    return api.Request(
        "",
        "",
        question,
        "done",
        0,
        answer=answer,
        unserved=tuple(bounds),
        lower_bounds=bounds,
        assumes=origins.assumes,
        warnings=origins.warnings,
    )


def _say_what_is_kept(cancelled: api.Request) -> None:
    if cancelled.plans:
        click.echo("Interrupted. The best plans so far are saved: ask again with --time 0.", err=True)
    if front := cancelled.front:
        best = cost_in_words(front[0])
        click.echo(f"Interrupted. The best so far is saved ({best}): ask again with --time 0.", err=True)
