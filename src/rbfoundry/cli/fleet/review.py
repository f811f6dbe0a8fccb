"""`rbfoundry fleet review`: a proposal's page for its approver."""

from pathlib import Path

import click
from msgspec import UNSET
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.cli.commands.protocols.study import run
from rbfoundry.cli.connect import cluster_options, connected, workers_option
from rbfoundry.cli.fleet import rollouts
from rbfoundry.cli.options import FILE, file_option, folder_option, time_option
from rbfoundry.cli.terminal import printable
from rbfoundry.core.errors import InputError
from rbfoundry.explain.words import counted
from rbfoundry.fleet.rollout.proposal import Refused, load_proposal
from rbfoundry.study import review
from rbfoundry.study.designs import Design, variant_of
from rbfoundry.study.report import by_group
from rbfoundry.system.durable import write_file


@click.command()
@click.argument("file", metavar="PROPOSAL", type=FILE)
@file_option("--out", help="Where the page goes.  [default: PROPOSAL's name with .html]")
@folder_option("--rollout", "folder", help="Where the rollout's folder is, if it or the proposal was moved.")
@time_option(type=float, help="How long the next stronger faults are searched for.  [default: as a request]")
@cluster_options
@workers_option
def command(
    file: Path,
    out: Path | None,
    folder: Path | None,
    seconds: float | None,
    cluster: str | None,
    data: Path | None,
    workers: int | None,
) -> None:
    """Write one page for each group that a proposal changes, for the person who approves it.

    Each has the network with the plan on it, what it survives and assumes, and its price and delay beside
    those of the installed plan, of Bracha's protocol and of the next stronger faults. It signs nothing.
    """
    if (out := out or file.with_suffix(".html")).suffix.lower() not in (".html", ".htm") or out == file:
        raise InputError(f"the page would be {out}: expected --out with another name that ends in .html")
    try:
        proposal = load_proposal(file)
    except Refused as refusal:
        rollouts.refuse("no page was written.", refusal, False)
    coming = list(review.coming_in(proposal, folder or Path(proposal.places.rollout)))
    designs, sized, signed = [], {}, proposal.reading.signed
    for _, group, _, _ in coming:
        faults = review.stronger(group.faults)
        if group.network:
            designs.append(variant_of(replace(Design.of(group, signed), faults=faults, budget=None), ()))
        else:
            sized[group.name] = api.Question(
                group.n or 0, faults, api.MAX_BUDGET, seconds=seconds, signed=signed or UNSET
            )
    with connected(cluster, data, workers) as client:
        rows = (
            run(client, workers, seconds, lambda study: study.prove(designs, advises=True)) if designs else []
        )
        questions = list(dict.fromkeys(sized.values()))
        answers = {questions[one.index]: one for one in (client.batch(questions) if questions else ())}
    costs = {its[0].group: review.costs_in(its) for its in by_group(rows)}
    costs |= {name: review.costs_for_size(question, answers[question]) for name, question in sized.items()}
    with rollouts.writing("No page was saved"):
        write_file(out, review.page(proposal, coming, costs))
    click.echo(
        printable(f"{out} has a page for each of {counted(len(coming), 'group')} of proposal {proposal.id}.")
    )
