"""`rbfoundry live`: run a protocol on real node processes under faults, and audit their logs."""

import sys
import tempfile
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click
import uvloop

from rbfoundry.cli.files import (
    PlanFailure,
    fitting_plans,
    naming,
    read_any_failure,
    read_failure,
    read_plan_file,
    read_plans,
    read_protocol,
)
from rbfoundry.cli.options import (
    FILE,
    file_option,
    folder_option,
    group_faults_option,
    json_option,
    network_option,
    only_one,
    problem_of,
    ranks_option,
    size_option,
    time_option,
)
from rbfoundry.cli.terminal import print_json, printable, status_line
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.live import LiveResult, OriginPlan, run_live_async, run_plans_async
from rbfoundry.live.remote import RemoteHost, read_host_key

if TYPE_CHECKING:
    from rbfoundry.worker.placement import WorkerHost

EXIT_CODES = {"confirmed": 0, "violated": 10, "unfinished": 20}

_Start = Callable[..., Awaitable[LiveResult]]


@click.command()
@click.argument("file", type=click.Path(path_type=Path))
@size_option
@network_option
@group_faults_option
@ranks_option
@click.option(
    "--trace", "trace_file", metavar="T.json", type=FILE, help="Follow a failed `check --json`'s trace."
)
@click.option(
    "--blind", is_flag=True, help="Attack without the checker's trace, and ask for its verdict last."
)
@click.option("--seed", metavar="K", type=int, default=0, show_default=True, help="Picks the faults.")
@folder_option("--out", help="A new or empty folder for the logs and the report.  [default: a temporary one]")
@time_option(
    type=click.FloatRange(0, 86_400, min_open=True),
    default=120,
    show_default=True,
    help="Limit on the search for a trace, and again on the run.",
)
@click.option(
    "--host",
    "hosts",
    metavar="HOST:PORT",
    multiple=True,
    help="Place nodes on this `live-host`. May be repeated.",
)
@file_option("--host-key", help="The secret that those hosts were started with.")
@click.option("--cluster", metavar="ADDRESS", help="Place nodes on the workers of the cluster at HOST:PORT.")
@folder_option(
    "--credentials",
    envvar="RBFOUNDRY_CREDENTIALS",
    help="That cluster's credentials: only an operator may start nodes on its workers.",
)
@json_option
def command(
    file: Path,
    n: int | None,
    network: Path | None,
    faults: tuple[str, ...],
    ranks: tuple[str, ...] | None,
    trace_file: Path | None,
    out: Path | None,
    hosts: tuple[str, ...],
    host_key: Path | None,
    cluster: str | None,
    credentials: Path | None,
    as_json: bool,
    **options: Any,
) -> None:
    """Run a protocol on real processes, with faults injected.

    With --network, FILE is what `search --json` printed, or one plan. Every origin with a plan broadcasts.

    Exits with 0 if the run passes, 10 if the nodes' logs show a violation, and 20 if it did not finish.
    """
    if network is None:
        only_one(None, None, faults)
    problem = problem_of(n, network, faults, ranks)
    if network is None:
        start = _of_protocol(file, problem.thresholds[0], trace_file)
    else:
        start = _of_plans(file, problem, ranks is not None, trace_file)
    if bool(hosts) != bool(host_key):
        raise InputError("--host and --host-key go together")
    if out and out.exists() and any(out.iterdir()):
        raise InputError(f"--out {out} is not empty: expected a new or empty folder")
    if cluster and (hosts or not credentials):
        raise InputError("--cluster needs --credentials, and cannot go with --host")
    remotes: Sequence[RemoteHost | WorkerHost] = []
    if host_key:
        remotes = [RemoteHost(address, read_host_key(host_key)) for address in hosts]
    elif cluster and credentials:
        remotes = _workers(cluster, credentials)[: problem.n]
    folder = out or Path(tempfile.mkdtemp(prefix="rbfoundry-live-"))

    async def run() -> LiveResult:
        try:
            return await start(folder=folder, hosts=remotes, **options)
        finally:
            for remote in remotes:
                remote.close()

    with status_line() as show:
        show(f"running {problem.n} nodes under faults; their logs are in {folder}")
        result = uvloop.run(run())
    if as_json:
        print_json(
            result.to_json()
            | ({"warnings": problem.warnings, "assumes": problem.assumption} if network else {})
        )
    else:
        caveats = [f"warning: {warning}" for warning in problem.warnings]
        caveats += [problem.assumption] if network else []
        for line in (*result.summary().splitlines(), *caveats, f"logs and report: {folder}"):
            click.echo(printable(line))
    sys.exit(EXIT_CODES[result.outcome])


def _of_protocol(file: Path, model: Model, trace_file: Path | None) -> _Start:
    text, _ = read_protocol(file, model)
    checked, trace, violation = read_failure(trace_file, model) if trace_file else (model, None, None)
    if checked.n != model.n:
        raise InputError(f"{trace_file}: the trace is for n={checked.n}, but --n is {model.n}")
    return partial(run_live_async, text, model, trace=trace, violation=violation)


def _of_plans(file: Path, problem: Problem, has_ranks: bool, trace_file: Path | None) -> _Start:
    fitting = fitting_plans(file, read_plan_file(file), problem, has_ranks)
    plans = [OriginPlan(ranked.ranks, text) for text, ranked in fitting]
    if trace_file is None:
        return partial(run_plans_async, plans, problem)
    failure = read_any_failure(trace_file)
    with naming(trace_file):
        if not isinstance(failure, PlanFailure):
            raise InputError("the trace is of a protocol with no network: expected one of `check --network`")
        if not has_ranks and read_plans(file)[0].ranks is None:  # The trace knows them.
            return _of_plans(file, problem.ranked(failure.ranks), True, trace_file)
        if not (failed := [plan for plan in plans if plan.ranks == failure.ranks]):
            raise InputError(f"the trace is for the ranks {','.join(failure.ranks)[:400]}, which no plan has")
    return partial(run_plans_async, failed, problem, trace=failure.trace, violation=failure.violation)


def _workers(cluster: str, folder: Path) -> "list[WorkerHost]":
    # The cluster's libraries would add 0.1 s to every local run's start, and more to its forks.
    from rbfoundry.cli.connect import connected
    from rbfoundry.net.credentials import Credentials, Role
    from rbfoundry.worker.placement import WorkerHost, spread

    with connected(cluster, None) as client:
        addresses = spread(worker.address for worker in client.status().workers if worker.address)
    if not addresses:
        raise InputError(f"the cluster at {cluster} has no worker: expected at least one")
    credentials = Credentials(folder, Role.OPERATOR)
    return [WorkerHost(address, credentials) for address in addresses]
