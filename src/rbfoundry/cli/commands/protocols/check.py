"""`rbfoundry check`: verify protocol files, or show how they fail."""

import json
import re
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any, NoReturn

import click

from rbfoundry import api
from rbfoundry.cli.check_plans import check_plans
from rbfoundry.cli.check_sizes import Decide, check_sizes, read_cases
from rbfoundry.cli.checking import (
    EXIT_CODES,
    LOCAL_MIB,
    LOCAL_SECONDS,
    Checked,
    Show,
    local_checker,
    noted,
    on_cluster,
    print_details,
    print_outcome,
    verdict_fields,
)
from rbfoundry.cli.connect import connected
from rbfoundry.cli.files import read_protocol
from rbfoundry.cli.options import (
    group_faults_option,
    json_option,
    network_option,
    only_one,
    problem_of,
    ranks_option,
    time_option,
)
from rbfoundry.cli.terminal import status_line
from rbfoundry.client import Client
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import MAX_NODES, Model
from rbfoundry.core.protocol import Protocol
from rbfoundry.core.verdict import Verdict
from rbfoundry.explain import facts
from rbfoundry.explain.words import counted, faults_in_words
from rbfoundry.proof.prove import confirm


def _sizes(context: click.Context, option: click.Parameter, text: str | None) -> int | range | None:
    if text is None or ".." not in text:
        return None if text is None else int(click.INT(text, option, context))
    ends = re.fullmatch(r"([0-9]{1,2})\.\.([0-9]{1,2})", text)
    if not ends or not 1 <= int(ends[1]) <= int(ends[2]) <= MAX_NODES:
        raise InputError(
            f"--n is {text[:40]!r}: expected a rising range within 1..{MAX_NODES}, such as 4..10"
        )
    return range(int(ends[1]), int(ends[2]) + 1)


@click.command()
@click.argument("files", metavar="FILE...", nargs=-1, required=True, type=click.Path(path_type=Path))
@click.option(
    "--n",
    metavar="N|FIRST..LAST",
    callback=_sizes,
    help=f"Nodes in the group, up to {MAX_NODES}, or a range of sizes for a table. Or give --network.",
)
@network_option
@group_faults_option
@ranks_option
@click.option("--no-recheck", is_flag=True, help="Test the checker alone. Do not rely on its verdict.")
@click.option(
    "--reduce",
    type=click.Choice([stage.value for stage in Reduction]),
    default=Reduction.FULL.value,
    help="The last stage of reduction to use; none takes the semantics literally.  [default: full]",
)
@click.option("--max-states", metavar="K", type=click.IntRange(0), help="Stop at K states, as inconclusive.")
@time_option(
    type=click.FloatRange(0, min_open=True),
    help=f"Limit on the check, and again on the re-check.  [default: {LOCAL_SECONDS:g}]",
)
@click.option(
    "--memory",
    metavar="MIB",
    type=click.IntRange(1),
    help=f"Limit on the visited set, or on each shard's.  [default: {LOCAL_MIB}]",
)
@click.option("--shards", metavar="W", type=click.IntRange(1), help="Split the visited set over W workers.")
@click.option(
    "--cluster", metavar="ADDRESS", help="Check on the running cluster at HOST:PORT, which saves it."
)
@json_option
def command(
    files: tuple[Path, ...],
    n: int | range | None,
    network: Path | None,
    faults: tuple[str, ...],
    ranks: tuple[str, ...] | None,
    cluster: str | None,
    as_json: bool,
    **options: Any,
) -> None:
    """Check protocol files against every run and every placement of faults.

    With --network, a FILE is a plan, or the saved output of `search --json`, whose plans are each checked
    against the network as it is now. --fault may then be repeated.

    Exits with 0 if all are verified, 10 if any failed, and otherwise 20 (inconclusive). It exits with 2 if a
    saved plan no longer fits the network, or a file does not fit some size of a range. A saved answer that
    lacks an origin that was asked for is inconclusive at best.
    """
    if network is None:
        only_one(None, None, faults)
    problem = problem_of(n[-1] if isinstance(n, range) else n, network, faults, ranks)
    if cluster is not None and (options["no_recheck"] or options["seconds"] or options["memory"]):
        raise InputError(
            "--no-recheck, --time and --memory are for this machine, so cannot go with --cluster"
        )
    if not problem.is_threshold:
        _exit(check_plans(files, problem, options, cluster, has_ranks=ranks is not None, as_json=as_json))
    (model,) = problem.thresholds
    if isinstance(n, range):
        cases = read_cases(files, n, model.fault)
        with _decider(cluster, options) as decide:
            _exit(check_sizes(cases, model, decide, as_json=as_json))
    sources = [read_protocol(path, model) for path in files]
    codes, checked = set(), []
    with _decider(cluster, options) as decide:
        for path, (text, protocol) in zip(files, sources, strict=True):
            notes = noted(str(path), protocol, model)
            with status_line() as show:
                verdict = decide(text, protocol, model, show)
            if as_json:
                click.echo(json.dumps(verdict_fields(verdict, protocol, path, notes)))
            else:
                _print_verdict(path, verdict)
                checked.append(Checked(str(path), protocol, verdict))
            codes.add(EXIT_CODES[verdict.outcome])
    print_details(checked)
    _exit(codes)


def _exit(codes: set[int]) -> NoReturn:
    sys.exit(min(codes - {0}, default=0))


@contextmanager
def _decider(cluster: str | None, options: dict[str, Any]) -> Iterator[Decide]:
    if cluster is None:
        yield partial(_decide_here, options)
    else:
        with connected(cluster, None) as client:
            yield partial(_decide_on_cluster, client, options)


def _decide_here(options: dict[str, Any], text: str, protocol: Protocol, model: Model, show: Show) -> Verdict:
    seconds = options["seconds"] or LOCAL_SECONDS
    verdict = local_checker(options, show)(protocol, model, seconds=seconds)
    if options["no_recheck"]:
        return verdict
    show("re-checking")
    return confirm(text, verdict, seconds=seconds)


def _decide_on_cluster(
    client: Client, options: dict[str, Any], text: str, protocol: Protocol, model: Model, show: Show
) -> Verdict:
    question = api.CheckQuestion(text, model.n, model.fault)
    return on_cluster(client, question, protocol, model, options, show)[0]


def _print_verdict(path: Path, verdict: Verdict) -> None:
    model = verdict.model
    cost = f"{counted(verdict.messages, 'message')}, {counted(verdict.steps or 0, 'step')}"
    if remark := facts.idle_uniform(model):
        click.echo(f"note: {remark}", err=True)
    print_outcome(verdict, f"{path} at n={model.n} with {faults_in_words(model)}", cost)
