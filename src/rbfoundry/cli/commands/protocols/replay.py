"""`rbfoundry replay`: run a counterexample again, step by step, against the literal semantics."""

import sys
from pathlib import Path

import click

from rbfoundry.api import KeyReport
from rbfoundry.cli.connect import cluster_options, consulted
from rbfoundry.cli.files import Failure, PlanFailure, naming, read_any_failure, read_plans, read_protocol
from rbfoundry.cli.options import json_option, network_option, problem_of
from rbfoundry.cli.terminal import bullets, listing, print_json, printable
from rbfoundry.core.adversary import Faults
from rbfoundry.core.errors import InputError
from rbfoundry.core.protocol import Protocol
from rbfoundry.core.verdict import faults_to_json
from rbfoundry.explain.saved import Counterexample, replayed, saved_counterexample
from rbfoundry.explain.story import by_name, step_in_words, story
from rbfoundry.language.parse import parse

VIOLATED = 10


@click.command()
@click.argument("subject", metavar="KEY|FILE")
@click.option(
    "--trace",
    "trace_file",
    metavar="T.json",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="The saved output of a failed `check --json`, to replay against FILE.",
)
@click.option("--steps", "every_step", is_flag=True, help="Also list every single step.")
@network_option
@cluster_options
@json_option
def command(
    subject: str,
    trace_file: Path | None,
    every_step: bool,
    network: Path | None,
    cluster: str | None,
    data: Path | None,
    as_json: bool,
) -> None:
    """Replay a counterexample, and tell it as a story.

    Takes the KEY of a saved failure, or a protocol FILE with --trace. Exits with 10 when the run shows its
    violation, as `check` does, and with 2 when it does not replay.

    For a plan, FILE may also be the saved output of `search`. Its trace names the ranks and the faults. With
    --network, the trace's faults must be a placement on that network as it is now.
    """
    failure = read_any_failure(trace_file) if trace_file else None
    ranks: tuple[str, ...] = ()
    if isinstance(failure, PlanFailure):
        source, protocol, model, broken = _from_plan(subject, failure, network)
        ranks = failure.ranks
    elif network:
        raise InputError("--network goes with --trace and the saved output of `check --network --json`")
    elif failure:
        source, protocol, model, broken = _from_file(subject, failure)
    elif subject.lower().endswith(".rbp"):
        raise InputError(f"to replay {subject}, pass --trace with the saved output of `check --json`")
    else:
        with consulted(cluster, data, small=True) as client:
            report = client.show(subject.lower())
        source, protocol, model, broken = _from_ledger(report)
        ranks = report.problem.ranks if report.problem else ()

    who = by_name(ranks)
    told = story(protocol, model, *broken, who)
    if as_json:
        found = {"violation": broken.violation, **faults_to_json(model), "trace": broken.trace.to_json()}
        found |= {"ranks": ranks} if ranks else {}
        print_json({"verdict": "failed", **found, "source": source, "story": told})
    else:
        click.echo(
            f"REPLAYED: all {len(broken.trace.steps)} steps are allowed, "
            f"and the run violates {broken.violation}.\n"
        )
        listing(source)
        if every_step:
            bullets("Steps", (step_in_words(step, who) for step in broken.trace.steps))
        bullets("How it breaks", told)
    sys.exit(VIOLATED)


Replayed = tuple[str, Protocol, Faults, Counterexample]


def _from_plan(path: str, failure: PlanFailure, network: Path | None) -> Replayed:
    adversary = (
        problem_of(None, network, failure.faults, failure.ranks).adversary if network else failure.adversary
    )
    if adversary is None:
        raise InputError("the trace does not say what its fault models' domains hold: pass --network")
    plans = read_plans(path)
    with naming(path):
        if (
            source := next((plan.source for plan in plans if plan.ranks in (None, failure.ranks)), None)
        ) is None:
            raise InputError(f"no plan here has the trace's ranks, {printable(','.join(failure.ranks))}")
        protocol = parse(source, adversary)
    return source, protocol, adversary, replayed(protocol, adversary, failure.trace, failure.violation)


def _from_file(path: str, failure: Failure) -> Replayed:
    model, trace, violation = failure
    source, protocol = read_protocol(path, model)
    return source, protocol, model, replayed(protocol, model, trace, violation)


def _from_ledger(report: KeyReport) -> Replayed:
    model = report.faults()
    protocol = parse(report.source, model)
    broken = saved_counterexample(report, protocol, model)
    if broken is None:
        raise InputError(f"{report.key[:12]} is {report.standing}, and has no counterexample; try `show`")
    return report.source, protocol, model, broken
