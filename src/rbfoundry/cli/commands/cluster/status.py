"""`rbfoundry status`: the health of a running cluster."""

from collections import Counter
from pathlib import Path

import click
from msgspec.structs import asdict

from rbfoundry.api import Alarm, Learning, Status, Unavailable
from rbfoundry.cli.connect import connected, data_option
from rbfoundry.cli.options import json_option
from rbfoundry.cli.replicas import as_operator
from rbfoundry.cli.terminal import paragraph, print_json, printable, table
from rbfoundry.cluster.clients import replica_statuses
from rbfoundry.explain.answers import moment, workers_in_words
from rbfoundry.explain.learning import (
    ADVANTAGE,
    SHAPES,
    advantage_in_words,
    policy_in_words,
    speed_up_in_words,
    state_in_words,
)
from rbfoundry.explain.words import counted
from rbfoundry.launch import local

ALARMS_SHOWN = 10
POINTS_SHOWN = 8


@click.command()
@click.option("--cluster", metavar="ADDRESS", help="The cluster at HOST:PORT. Without it, the local one.")
@data_option
@click.option("--learning", is_flag=True, help="Show only what the search has learned, in full.")
@json_option
def command(cluster: str | None, data: Path | None, learning: bool, as_json: bool) -> None:
    """Show the replicas, coordinators, workers, tasks, learner, counts and alarms.

    It starts nothing. Without a quorum, only a local cluster's replicas are shown. Exits with 1 if no
    cluster is running, or if it cannot save.
    """
    if cluster is None and local.find(data) is None:
        raise click.ClickException(
            f"no cluster is running in {local.data_folder(data)}: `rbfoundry up` starts one"
        )
    with connected(cluster, data) as client:
        client.patience = 5
        try:
            status = client.status()
        except Unavailable as error:
            if cluster is not None:
                hint = "If there is no quorum, no token is served, and `rbfoundry ledger status` says why"
                raise Unavailable(f"{error}\n{hint}") from error
            status = _without_coordinators(data)
        alarms = client.alarms(ALARMS_SHOWN, whole=as_json) if status.counts and status.counts.alarms else []
    if as_json:
        print_json(asdict(status) | {"alarms": alarms})
    elif learning:
        _show_learning(status)
    else:
        _show(status, alarms)
    if not status.writable:
        raise SystemExit(1)


def _without_coordinators(data: Path | None) -> Status:
    """No token is served without a quorum, but the local cluster's own credentials open its replicas."""
    health = as_operator(
        {"replicas": None, "credentials": None, "data": data}, lambda client: client.health()
    )
    warnings = *health.explanation.splitlines(), "no coordinator serves engineers"
    return Status(False, warnings, replica_statuses(health), ())


def _show(status: Status, alarms: list[Alarm]) -> None:
    click.secho("The cluster is saving." if status.writable else "The cluster cannot save.", bold=True)
    for warning in status.warnings:
        click.secho(printable(warning), fg="yellow")
    click.echo()
    rows = [
        (r.name, r.address, r.state, r.committed, r.started and moment(r.started)) for r in status.replicas
    ]
    table(
        ("process", "address", "state", "committed", "started"),
        [*rows, *((c.name, c.address, c.state, None, None) for c in status.coordinators)],
    )
    click.echo()
    doing = Counter(worker.doing for worker in status.workers)
    table(("workers", "doing"), [(count, task) for task, count in doing.most_common()] or [(0, None)])
    click.echo()
    if status.tasks:
        table(
            ("task", "kind", "engineer", "about", "workers"),
            [(t.id, t.kind, t.engineer, t.about, workers_in_words(t)) for t in status.tasks],
        )
        click.echo("`rbfoundry cancel TASK` ends one.\n")
    if counts := status.counts:
        click.echo(
            f"Requests   {counts.requests:,} in all; {counts.open_requests:,} requests or checks open; "
            f"{counted(status.searches, 'search', 'searches')}, {counted(status.jobs, 'job')}"
            + f", of which {status.background:,} in the background"
            * bool(status.background)
        )
        click.echo(
            f"Verdicts   {counts.verdicts:,} saved: {counts.verified:,} verified, {counts.failed:,} failed, "
            f"{counts.inconclusive:,} inconclusive; {counts.audited:,} audited"
        )
        click.echo(
            f"Ignored    {counts.repeated:,} repeated, {counts.expired_lease:,} from an expired lease, "
            f"{counts.earlier_life:,} from an earlier life, "
            f"{counts.withdrawn_build:,} from a withdrawn build, "
            f"{counts.refused:,} refused"
        )
        click.echo(
            f"Protocols  {counts.proven:,} ever proven, {counted(counts.live_runs, 'live run')}, "
            f"{counted(counts.disputes, 'key')} disputed"
        )
    if learner := status.learner:
        click.echo(f"Learner    {learner.learned:,} verdicts learned, {learner.behind:,} behind")
        if learner.learning:
            _show_policy(learner.learning)
    for build in status.builds:
        made = f"{build.verdicts:,} verdicts" if build.verdicts else f"{build.rechecks:,} re-checks"
        click.echo(f"Build      {printable(build.id)}: {made}{', withdrawn' * build.withdrawn}")
    for alarm in alarms:
        about = f" on {alarm.key[:16]}" if alarm.key else ""
        click.secho(
            f"ALARM {alarm.number} ({alarm.kind}{about}): {printable(alarm.message)}", fg="red", bold=True
        )


def _show_policy(learning: Learning) -> None:
    click.echo(f"Policy     {policy_in_words(learning)}")
    if known := [point.advantage for point in learning.curve if point.advantage.times is not None]:
        earlier = "".join(f"{one.times:.1f}, " for one in known[-POINTS_SHOWN:-1])
        click.echo(
            f"Advantage  {earlier}now {advantage_in_words(known[-1])}; `status --learning` explains it"
        )
    if (shapes := learning.shapes) and shapes.curve:
        timed = [point for point in shapes.curve if point.times is not None] or shapes.curve[-1:]
        earlier = "".join(f"{one.times:.1f}, " for one in timed[-POINTS_SHOWN:-1])
        learned = f"{shapes.shapes:,} from {counted(shapes.plans, 'plan')}"
        click.echo(f"Shapes     {learned}; speed-up {earlier}now {speed_up_in_words(timed[-1])}")
    for family in (family for family in learning.families if not family.on):
        click.echo(
            f"Guard      the policy is off for {printable(family.name)}, where it lost here or before it came"
        )


def _show_learning(status: Status) -> None:
    if not (learner := status.learner) or not (learning := learner.learning):
        raise click.ClickException(
            "the learner is not heard from: searches go on with the policy that they have"
        )
    click.secho(f"The policy is {policy_in_words(learning)}.", bold=True)
    for warning in status.warnings:
        click.secho(printable(warning), fg="yellow")
    if learning.start == "none":
        return
    notes = f"{learning.notes:,} learned, {learning.stale:,} stale, {learning.unused:,} unused"
    click.echo(f"\nNotes    {notes}; {counted(learner.behind, 'verdict')} yet to read")
    click.echo(f"Library  {'off' if learning.examples is None else counted(learning.examples, 'protocol')}\n")
    if (shapes := learning.shapes) and shapes.curve:
        paragraph(f"{SHAPES} This cluster has learned {counted(shapes.shapes, 'shape')}.\n")
        points = [
            (one.plans, f"{one.from_shapes:.0%}", one.races, speed_up_in_words(one)) for one in shapes.curve
        ]
        table(("by plan", "from a shape", "races", "speed-up (95% interval)"), points)
        click.echo()
    heads = [(one.name, one.about, one.rounds, f"{int(100 * one.full)}% full") for one in learning.heads]
    table(("table", "it learns", "rounds in all", "next round"), heads)
    click.echo()
    paragraph(ADVANTAGE + (" No search has won yet." if not learning.curve else "\n"))
    if learning.curve:
        titles = "wins", "advantage (95% interval)"
        table(
            ("by round", *titles),
            [(one.rounds, one.advantage.wins, advantage_in_words(one.advantage)) for one in learning.curve],
        )
        click.echo()
        table(
            ("family", "policy", *titles),
            [
                (one.name, state_in_words(one), one.advantage.wins, advantage_in_words(one.advantage))
                for one in learning.families
            ],
        )
