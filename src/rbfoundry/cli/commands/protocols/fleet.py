"""`rbfoundry fleet`: answer every group of an inventory, and propose or write its rollout."""

import os
import shlex
import sys
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass, fields
from functools import partial
from importlib import import_module
from pathlib import Path
from typing import Any

import click

from rbfoundry.api import Preference
from rbfoundry.cli.asking import prefer_option, seed_option
from rbfoundry.cli.connect import cluster_options, connected, workers_option
from rbfoundry.cli.fleet import answers as fleet_answers
from rbfoundry.cli.fleet import inventories, rollouts
from rbfoundry.cli.offers import from_option, print_offers, read_sources
from rbfoundry.cli.options import FILE, file_option, folder_option, json_option, time_option
from rbfoundry.cli.terminal import print_json, printable, status_line
from rbfoundry.core.errors import InputError
from rbfoundry.explain.steering import best_results
from rbfoundry.explain.words import counted, tally
from rbfoundry.fleet.answers.plan_report import PlanFiles
from rbfoundry.fleet.answers.report import write_report
from rbfoundry.fleet.answers.results import Result
from rbfoundry.fleet.answers.solve import DEFAULT_SECONDS, ledger_first, needs_work
from rbfoundry.fleet.inventory.questions import mapping_path
from rbfoundry.fleet.inventory.reader import Group, Inventory, ReadOptions
from rbfoundry.fleet.rollout import epochs
from rbfoundry.fleet.rollout.deployed import as_deployed, installed_plans
from rbfoundry.fleet.rollout.differences import relies_on_signatures
from rbfoundry.fleet.rollout.early_survey import asking_early
from rbfoundry.fleet.rollout.orders import Orders, orders_for
from rbfoundry.fleet.rollout.proposal import Places, propose, require_room
from rbfoundry.fleet.rollout.writer import Decision
from rbfoundry.fleet.status.objections import Ask, hear
from rbfoundry.system.pools import Background

_Answer = Callable[..., list[Result]]
"""`cli.fleet.answers.answer`, with the seed, the preference and the offers filled in."""

_SUBCOMMANDS = {  # Each is `command` in cli/fleet/NAME.py.
    "apply": "Write the epochs of a saved proposal, or refuse if anything has moved.",
    "status": "Show each group's margin of faults, epoch and drift from the rollout.",
    "export": "Copy a controller's folder out of a rollout, with its key unlocked.",
    "log": "Show who changed a rollout, when, and how.",
    "review": "Write a proposal's page for its approver: one for each group that changes.",
    "dossier": "Write one signed page with the evidence for every group.",
    "check-dossier": "Check a dossier against a public key, without a cluster.",
}


class _Fleet(click.Command):
    """Its first argument is an inventory, unless it names a subcommand."""

    def list_commands(self, _context: click.Context) -> list[str]:
        return list(_SUBCOMMANDS)

    def get_command(self, _context: click.Context | None, name: str) -> click.Command | None:
        module = f"rbfoundry.cli.fleet.{name.replace('-', '_')}"
        return import_module(module).command if name in _SUBCOMMANDS else None

    def make_context(
        self, info_name: str | None, args: list[str], parent: click.Context | None = None, **extra: Any
    ) -> click.Context:
        if args and (other := self.get_command(parent, args[0])):
            return other.make_context(f"{info_name} {args[0]}", args[1:], parent, **extra)
        if args[1:] and not (any(word.startswith("-") for word in args[:2]) or os.path.exists(args[0])):
            raise InputError(f"`fleet` has no command {args[0][:80]!r}: expected {', '.join(_SUBCOMMANDS)}")
        return super().make_context(info_name, args, parent, **extra)

    def format_options(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        with formatter.section("Commands, in place of FILE"):
            formatter.write_dl(list(_SUBCOMMANDS.items()))
        super().format_options(ctx, formatter)


@dataclass(frozen=True)
class _Given:
    """The options, but for those that say how to read the inventory and those that name groups."""

    file: Path
    dry_run: bool
    out: Path | None
    mapping: Path | None
    table_file: Path | None
    rollout: Path | None
    save: Path | None
    key_file: Path | None
    note: str
    offline: bool
    status_key: Path | None
    seconds: float | None
    prefer: Preference | None
    sources: tuple[Path, ...]
    seed: int | None
    cluster: str | None
    data: Path | None
    workers: int | None
    as_json: bool

    @property
    def mapping_file(self) -> Path:
        return self.mapping or mapping_path(self.file)


@click.command(cls=_Fleet)
@click.argument("file", type=FILE)
@click.option("--dry-run", is_flag=True, help="Only show how FILE is read, and what --rollout would change.")
@folder_option("--out", help="Where the report goes.  [default: FILE's name with -report]")
@file_option(
    "--table", "table_file", help="Write each of FILE's rows to this CSV file, with how it was read."
)
@inventories.reading_options
@folder_option(
    "--rollout",
    help="Also write the folder that each controller starts from. Changed groups get a new epoch.",
)
@file_option("--save", help="With --dry-run and --rollout: save the changes as a proposal for `fleet apply`.")
@rollouts.order_options
@rollouts.signing_options
@file_option("--status-key", help="An exported status.key, so that a dry run needs no passphrase.")
@time_option(
    type=float,
    help=f"How long to improve what is not optimal; 0 asks the ledger alone.  [default: {DEFAULT_SECONDS:g}]",
)
@prefer_option
@from_option(help="Offer this protocol file, or all in this folder, for the groups. May be repeated.")
@seed_option
@cluster_options
@workers_option
@json_option
def command(**options: Any) -> None:
    """Answer every group of a CSV or xlsx inventory, and roll the answers out.

    FILE has one row for each controller or for each group. Writes a table, an HTML report and the protocols.
    What is not understood in FILE is asked about, and the answers are kept in a mapping file.
    Exits with 0 if every group got a tested protocol (and its folders), and with 20 if some did not.
    """
    _check_options(context := click.get_current_context())
    given = _Given(**{field.name: options.pop(field.name) for field in fields(_Given)})
    asked, rollout = {name: options.pop(name) for name in rollouts.ORDERS}, given.rollout
    ask: Ask = hear
    if rollout and given.dry_run and not given.offline and any(asked.values()):
        ask = context.with_resource(asking_early(rollout, asked))
    reading = ReadOptions(rosters=bool(rollout), **options)
    rolled_out = epochs.groups_in(rollout) if rollout else []
    inventory = _read(given, reading, rolled_out)
    orders = orders_for((group.name for group in inventory.groups), rolled_out, **asked)
    offered, _ = read_sources(given.sources, with_plans=False)
    answer = partial(fleet_answers.answer, given.seed, given.prefer or "cheapest", offered)
    if not given.dry_run:
        sys.exit(0 if _carry_out(given, inventory, orders, answer) else rollouts.INCOMPLETE)
    if rollout:
        _propose(given, rollout, reading, inventory, orders, answer, ask, has_offers=bool(offered))
    elif given.as_json:
        said = inventories.reading_to_json(inventory, given.mapping_file)
        print_json({"groups": inventories.groups_to_json(inventory.groups), **said})
    else:
        inventories.print_groups(inventory, given.mapping_file)
        inventories.point_to_study(group for group in inventory.groups if group.impossible)


def _read(given: _Given, reading: ReadOptions, rolled_out: list[str]) -> Inventory:
    file, mapping = given.file, given.mapping_file
    inventory = inventories.read(file, mapping, reading, may_ask=not given.as_json)
    if not given.as_json and (given.rollout or not given.dry_run):
        inventory = inventories.confirmed(inventory, file, mapping, reading)
    if given.rollout:
        inventory = inventories.for_signing(inventory, mapping, rolled_out)
    if given.table_file:
        inventories.write_table(inventory, given.table_file, (file, mapping))
    return inventory


def _propose(
    given: _Given,
    rollout: Path,
    reading: ReadOptions,
    inventory: Inventory,
    orders: dict[str, Orders],
    answer: _Answer,
    ask: Ask,
    *,
    has_offers: bool,
) -> None:
    """The dry run of a rollout. Without --time it asks the ledger first, and searches only for the rest."""
    groups, said = inventory.groups, inventories.reading_to_json(inventory, given.mapping_file)
    public = epochs.expected_key(rollout, given.key_file)
    signer = epochs.stand_in(rollout, given.key_file, public)
    is_lookup, known = given.seconds is None, None
    # A cluster's spare workers search in the background. Offers and installed plans need them for proofs.
    needs_workers = given.cluster or given.workers or has_offers or any(group.network for group in groups)
    small = is_lookup and not needs_workers
    with ExitStack() as stack:
        client = stack.enter_context(connected(given.cluster, given.data, given.workers, small=small))
        if small and any(map(needs_work, known := answer(client, {}, groups, 0))):
            stack.close()
            client = stack.enter_context(connected(given.cluster, given.data, given.workers))
        show = stack.enter_context(status_line())
        writer = rollouts.make_rollout(client, rollout, signer, given.offline, show, ask, given.status_key)
        search = partial(answer, client, installed_plans(writer, groups, orders))
        if is_lookup:
            results = ledger_first(groups, search, known, list(filter(writer.is_repriced, groups)))
        else:
            results = search(groups, given.seconds)
        decision = writer.decide(results, orders)
        show("")
        saved = None
        if given.save:
            files = (str(file) if file else None for file in (given.mapping, given.key_file))
            places = Places(str(given.file), str(rollout), *files)
            saved = propose(given.save, places, public, reading, orders, results, decision)
        if given.as_json:
            said["rollout"] = rollouts.steps_to_json(decision.steps, rollout)
            print_json({"groups": inventories.groups_to_json(groups), "proposal": saved, **said})
            return
        _print_proposal(given, decision, saved)
        inventories.print_reading(inventory, given.mapping_file)
        rollouts.print_steps(decision.steps, rollout)
        rollouts.print_notes((one.group.name, one.why_not) for one in results if not one.group.problem)
        inventories.point_to_study(_unserved(results))


def _carry_out(given: _Given, inventory: Inventory, orders: dict[str, Orders], answer: _Answer) -> bool:
    """Answers every group, and writes the report and any rollout. Returns whether nothing is left undone."""
    file, rollout, groups = given.file, given.rollout, inventory.groups
    said = inventories.reading_to_json(inventory, given.mapping_file)
    folder = given.out or Path(f"{file.stem}-report")
    fleet_answers.require_writable(folder, file, inventory)
    with ExitStack() as stack:
        signer = stack.enter_context(epochs.opened(rollout, given.key_file)) if rollout else None
        networks = sum(bool(group.network) for group in groups)
        plans = PlanFiles(folder, stack.enter_context(Background(networks)))
        client = stack.enter_context(connected(given.cluster, given.data, given.workers))
        show, writer = stack.enter_context(status_line()), None
        if rollout and signer:
            writer = rollouts.make_rollout(
                client, rollout, signer, given.offline, show, hear, given.status_key
            )
        installed = installed_plans(writer, groups, orders) if writer else {}
        results = answer(client, installed, groups, given.seconds, plans.begin)
        unserved, offers = _unserved(results), best_results(result.offers for result in results)
        decision = writer.decide(results, orders) if writer else Decision([], [], [])
        changes = decision.changes
        show("")
        with rollouts.writing("The answers are in the ledger, and the next run reports what this one wrote"):
            if writer:
                rollouts.write_rollout(writer, decision, file, given.note)
                results = as_deployed(client, writer, results, changes)
            show("writing the report")
            rows = write_report(folder, printable(file.name), inventory, results, changes, plans)
        show("")
        said["rollout"] = rollouts.steps_to_json(decision.steps, rollout) if rollout else []
        said["devices"] = devices = rollouts.device_steps(decision.steps, rollout) if rollout else {}
        if given.as_json:
            fleet_answers.print_as_json(
                results, {"offers": offers, "report": str(folder / "report.html"), **said}
            )
        else:
            fleet_answers.print_verdict(results, changes, folder)
            inventories.print_reading(inventory, given.mapping_file)
            fleet_answers.print_results(results, rows)
            inventories.point_to_study(unserved)
            print_offers(offers)
            rollouts.print_changes(changes, {result.why_not for result in results})
            rollouts.print_device_steps(devices)
            if writer:
                rollouts.print_how_to_copy(writer.signer)
        if writer:
            writer.mark_reported()
    is_blocked = any(change.state == "blocked" for change in changes)
    return all(result.is_confirmed for result in results) and not (is_blocked or inventory.questions)


def _unserved(results: list[Result]) -> list[Group]:
    return [result.group for result in results if result.outcome in ("impossible", "none-found")]


def _check_options(context: click.Context) -> None:
    given = context.params
    for option in context.command.params if not given["rollout"] else ():
        if option.name in ("save", "key_file", "status_key", "note", *rollouts.ORDERS) and given[option.name]:
            raise InputError(f"{option.opts[0]} belongs to a rollout: expected --rollout DIR as well")
    if given["note"] and given["dry_run"]:
        raise InputError("a dry run is not logged: give --note to `fleet apply`")
    if given["save"]:
        if not given["dry_run"]:
            raise InputError("--save keeps a dry run for `fleet apply`: expected --dry-run as well")
        require_room(given["save"])


def _print_proposal(given: _Given, decision: Decision, saved: str | None) -> None:
    count, states = len(decision.epochs), tally(step.state for step in decision.steps)
    verdict = f"{counted(count, 'group')} would get a new epoch.{rollouts.blocked_in(decision.steps)}"
    click.secho(f"DRY RUN: {verdict} Nothing was signed.", bold=True)
    click.echo(f"Rollout: {states}.")
    fleet_answers.print_reliance(sum(relies_on_signatures(one.choice.bundle) for one in decision.epochs))
    if saved:
        cluster, data = given.cluster, given.data
        ledger = ["--cluster", cluster] if cluster else ["--data", str(data)] if data else []
        arguments = [str(given.save), *ledger, *["--offline"] * given.offline]
        click.echo(f"Saved as proposal {saved}. To carry it out, run:")
        click.echo(printable(f"    rbfoundry fleet apply {shlex.join(arguments)}"))
        click.echo(
            printable(
                f"For its approver, `rbfoundry fleet review {shlex.quote(arguments[0])}` writes a page."
            )
        )
    elif count:
        click.echo("Add --save FILE to keep these changes as a proposal for `rbfoundry fleet apply`.")
