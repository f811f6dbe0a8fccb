"""`rbfoundry replay`: run a counterexample again, step by step, against the literal semantics."""

import sys
from pathlib import Path

import click

from rbfoundry.cli.connect import cluster_options, consulted
from rbfoundry.cli.files import read_failure, read_protocol
from rbfoundry.cli.options import json_option
from rbfoundry.cli.terminal import bullets, listing, print_json
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.protocol import Protocol
from rbfoundry.explain.saved import Counterexample, replayed, saved_counterexample
from rbfoundry.explain.story import step_in_words, story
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
@cluster_options
@json_option
def command(
    subject: str,
    trace_file: Path | None,
    every_step: bool,
    cluster: str | None,
    data: Path | None,
    as_json: bool,
) -> None:
    """Replay a counterexample, and tell it as a story.

    Takes the KEY of a saved failure, or a protocol FILE with --trace. Exits with 10 when the run shows its
    violation, as `check` does, and with 2 when it does not replay.
    """
    if trace_file:
        source, protocol, model, broken = _from_file(subject, trace_file)
    elif subject.lower().endswith(".rbp"):
        raise InputError(f"to replay {subject}, pass --trace with the saved output of `check --json`")
    else:
        source, protocol, model, broken = _from_ledger(subject.lower(), cluster, data)

    told = story(protocol, model, *broken)
    if as_json:
        found = {"violation": broken.violation, "model": model, "trace": broken.trace.to_json()}
        print_json({"verdict": "failed", **found, "source": source, "story": told})
    else:
        listing(source)
        if every_step:
            bullets("Steps", map(step_in_words, broken.trace.steps))
        bullets("How it breaks", told)
        click.echo(
            f"REPLAYED: all {len(broken.trace.steps)} steps are allowed, "
            f"and the run violates {broken.violation}."
        )
    sys.exit(VIOLATED)


Replayed = tuple[str, Protocol, Model, Counterexample]


def _from_file(path: str, trace_file: Path) -> Replayed:
    model, trace, violation = read_failure(trace_file)
    source, protocol = read_protocol(path, model)
    return source, protocol, model, replayed(protocol, model, trace, violation)


def _from_ledger(key: str, cluster: str | None, data: Path | None) -> Replayed:
    with consulted(cluster, data, small=True) as client:
        report = client.show(key)
    model = Model.parse(report.n, report.fault)
    protocol = parse(report.source, model)
    broken = saved_counterexample(report, protocol, model)
    if broken is None:
        raise InputError(f"{report.key[:12]} is {report.standing}, and has no counterexample; try `show`")
    return report.source, protocol, model, broken
