"""`chaos controllers`, `member` and `liar`: the fault tests of a group of controllers."""

from functools import partial
from pathlib import Path

import click
import uvloop

from rbfoundry.cli.commands.controllers.bundle import plans_in
from rbfoundry.cli.commands.controllers.node import load_member
from rbfoundry.cli.options import group_faults_option, network_option, only_one, problem_of, size_option
from rbfoundry.controller.proving import prove_bundle, prove_plans
from rbfoundry.core.errors import InputError
from rbfoundry.live import Group, Keys
from testbed.chaos.cli.trials import (
    FILE,
    load_options,
    run_and_report,
    seed_option,
    trial_options,
    with_options,
)
from testbed.chaos.controllers.liar import ATTACKS, LyingController, lie
from testbed.chaos.controllers.member import record_member
from testbed.chaos.controllers.subjects import Plans, Subject, Thresholds
from testbed.chaos.controllers.trial import run_group
from testbed.chaos.history import DiskState
from testbed.chaos.record import Load


@click.command(short_help="Test a group of controllers under load and faults.")
@click.argument("file", type=FILE)
@size_option
@network_option
@group_faults_option
@trial_options
def controllers(
    file: Path,
    n: int | None,
    network: Path | None,
    faults: tuple[str, ...],
    load: Load,
    rounds: int,
    folder: Path | None,
    images: bool,
    as_json: bool,
) -> None:
    """Test the promises of a group of `rbfoundry node` processes that run the protocol in FILE.

    With --network, FILE is what `search --network --json` printed, and only that network's links are there.
    """
    if not network:
        only_one(None, None, faults)
    problem, plans = problem_of(n, network, faults), plans_in(file, network)
    if not any(problem.is_quorum((1 << problem.n) - 1 ^ 1 << at) for at in range(problem.n)):
        raise InputError(f"--fault is {faults[0]!r}: expected a model with at least one faulty node")
    subject: Subject
    if plans:
        subject = Plans(prove_plans(plans, problem), problem)
    else:
        subject = Thresholds(prove_bundle(file, problem.thresholds), problem.thresholds[0])
    run_and_report(lambda place: run_group(place, subject, load, rounds, images), folder, as_json)


_member_options = with_options(
    click.argument("protocol", metavar="BUNDLE|FILE.rbp", type=FILE),
    click.argument("group", metavar="GROUP.json", type=FILE),
    click.option("--keys", metavar="FILE", required=True, type=FILE, help="This member's key file."),
    click.option("--data", metavar="DIR", required=True, help="This member's own folder."),
    click.option("--listen", metavar="HOST:PORT", help="Listen here, not on the address in the group file."),
)


@click.command()
@click.argument("file", type=FILE)
@_member_options
@click.option(
    "--disk",
    type=click.Choice(["new", "kept", "old", "empty"]),
    default="kept",
    show_default=True,
    help="What that folder is at this start: never used, as it was left, an earlier copy, or lost.",
)
@click.option(
    "--liar", "liars", metavar="NAME", multiple=True, help="This member lies. Give all members the same list."
)
@load_options
def member(
    file: Path,
    protocol: Path,
    group: Path,
    keys: Path,
    data: str,
    listen: str | None,
    disk: DiskState,
    liars: tuple[str, ...],
    load: Load,
) -> None:
    """Run one controller under load, and add its history to FILE. Strike the faults yourself.

    Run one on each machine of a group, with FILE on a disk that is not struck. SIGHUP is passed on. When all
    are up, send each a SIGTERM, the liars first: they stop the load, wait for each other's lines, and exit.
    """
    name, names = Keys.load(keys).member, Group.load(group).names
    if unknown := set(liars) - set(names):
        raise InputError(f"--liar is {min(unknown)!r}: expected one of {', '.join(names)}")
    arguments = [str(protocol), str(group), f"--keys={keys}", f"--data={data}"]
    arguments += [f"--listen={listen}"] if listen else []
    arguments += [f"--seed={load.seed}"] if name in liars else []
    record_member(file, name, name in liars, len(names) - len(set(liars)), arguments, disk, load)


@click.command()
@_member_options
@click.option("--first-start", is_flag=True, help="This member has never run before.")
@click.option(
    "--attack", "attacks", type=click.Choice(ATTACKS), multiple=True, help="[default: each in turn]"
)
@seed_option
def liar(
    protocol: Path,
    group: Path,
    keys: Path,
    data: str,
    listen: str | None,
    first_start: bool,
    attacks: tuple[str, ...],
    seed: int,
) -> None:
    """Run one member of a test group as a liar, until SIGTERM. It broadcasts made-up settings.

    `chaos controllers` and `chaos member` start it themselves.
    """
    load = partial(load_member, protocol, group, keys)
    controller = LyingController(*load(), Path(data), first_start=first_start, listening=listen)
    uvloop.run(lie(controller, load, attacks or ATTACKS, seed))


COMMANDS = (controllers, member, liar)
