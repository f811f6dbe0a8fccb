"""`rbfoundry fleet`: answer every group of an inventory, and propose or write its rollout."""

import os
import shlex
import sys
from contextlib import ExitStack
from functools import partial
from importlib import import_module
from pathlib import Path
from typing import Any

import click

from rbfoundry.api import Preference
from rbfoundry.cli import fleet_answers, inventories, rollouts
from rbfoundry.cli.asking import prefer_option, seed_option
from rbfoundry.cli.connect import cluster_options, connected, workers_option
from rbfoundry.cli.offers import from_option, print_offers, read_sources
from rbfoundry.cli.options import FILE, file_option, folder_option, json_option, time_option
from rbfoundry.cli.terminal import print_json, printable, status_line
from rbfoundry.core.errors import InputError
from rbfoundry.explain.steering import best_results
from rbfoundry.explain.words import counted, tally
from rbfoundry.fleet.answers.plan_report import PlanFiles
from rbfoundry.fleet.answers.report import write_report
from rbfoundry.fleet.answers.solve import DEFAULT_SECONDS, ledger_first, needs_work
from rbfoundry.fleet.inventory.questions import mapping_path
from rbfoundry.fleet.inventory.reader import ReadOptions
from rbfoundry.fleet.rollout import epochs
from rbfoundry.fleet.rollout.differences import relies_on_signatures
from rbfoundry.fleet.rollout.early_survey import asking_early
from rbfoundry.fleet.rollout.orders import orders_for
from rbfoundry.fleet.rollout.proposal import Places, propose, require_room
from rbfoundry.fleet.rollout.writer import Decision
from rbfoundry.fleet.status.objections import Ask, hear
from rbfoundry.system.pools import Background

_SUBCOMMANDS = {  # Each is `command` in cli/fleet_NAME.py.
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
        module = f"rbfoundry.cli.fleet_{name.replace('-', '_')}"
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
def command(
    file: Path,
    dry_run: bool,
    out: Path | None,
    mapping: Path | None,
    table_file: Path | None,
    rollout: Path | None,
    save: Path | None,
    key_file: Path | None,
    note: str,
    offline: bool,
    status_key: Path | None,
    seconds: float | None,
    prefer: Preference | None,
    sources: tuple[Path, ...],
    seed: int | None,
    cluster: str | None,
    data: Path | None,
    workers: int | None,
    as_json: bool,
    **choices: Any,
) -> None:
    """Answer every group of a CSV or xlsx inventory, and roll the answers out.

    FILE has one row for each controller or for each group. Writes a table, an HTML report and the protocols.
    What is not understood in FILE is asked about, and the answers are kept in a mapping file.
    Exits with 0 if every group got a confirmed protocol (and its folders), and with 20 if some did not.
    """
    _check_options(context := click.get_current_context())
    places = Places(str(file), str(rollout), *(str(one) if one else None for one in (mapping, key_file)))
    asked = {name: choices.pop(name) for name in rollouts.ORDERS}
    ask: Ask = hear
    if rollout and dry_run and not offline and any(asked.values()):
        ask = context.with_resource(asking_early(rollout, asked))
    reading, mapping = ReadOptions(rosters=bool(rollout), **choices), mapping or mapping_path(file)
    inventory = inventories.read(file, mapping, reading, may_ask=not as_json)
    if not as_json and (rollout or not dry_run):
        inventory = inventories.confirmed(inventory, file, mapping, reading)
    rolled_out = epochs.groups_in(rollout) if rollout else []
    if rollout and not save:
        inventory = inventories.for_signing(inventory, mapping, rolled_out)
    groups, said = inventory.groups, inventories.reading_to_json(inventory, mapping)
    if table_file:
        inventories.write_table(inventory, table_file, (file, mapping))
    orders = orders_for((one.name for one in groups), rolled_out, **asked)
    offered, _ = read_sources(sources, with_plans=False)
    if dry_run and not rollout:
        if as_json:
            print_json({"groups": inventories.groups_to_json(groups), **said})
        else:
            inventories.print_groups(inventory, mapping)
            inventories.point_to_study(group for group in groups if group.impossible)
        return

    folder = out or Path(f"{file.stem}-report")
    if not dry_run:
        fleet_answers.require_writable(folder, file)
    with ExitStack() as stack:
        signer, public, writer, decision = None, None, None, Decision([], [], [])
        if rollout and dry_run:
            signer = epochs.stand_in(rollout, key_file, public := epochs.expected_key(rollout, key_file))
        elif rollout:
            signer = stack.enter_context(epochs.opened(rollout, key_file))
        networks = 0 if dry_run else sum(bool(group.network) for group in groups)
        plans = PlanFiles(folder, stack.enter_context(Background(networks)))
        answer = partial(fleet_answers.answer, seed, prefer or "cheapest", offered, plans.begin)
        is_lookup, known = dry_run and seconds is None, None
        # A cluster's spare workers search in the background. Offers and installed plans need them for proofs.
        small = is_lookup and not (cluster or workers or offered or any(one.network for one in groups))
        connection = stack.enter_context(ExitStack())
        client = connection.enter_context(connected(cluster, data, workers, small=small))
        if small and any(map(needs_work, known := answer(client, {}, groups, 0))):
            connection.close()
            client = connection.enter_context(connected(cluster, data, workers))
        show = stack.enter_context(status_line())
        if rollout and signer:
            writer = rollouts.make_rollout(client, rollout, signer, offline, show, ask, status_key)
        answer = partial(answer, client, rollouts.installed_plans(writer, groups, orders) if writer else {})
        if is_lookup:
            results = ledger_first(
                groups, answer, known, list(filter(writer.is_repriced, groups)) if writer else ()
            )
        else:
            results = answer(groups, seconds)
        unserved = [one.group for one in results if one.outcome in ("impossible", "none-found")]
        if writer:
            decision = writer.decide(results, orders)
        said["rollout"] = rollouts.steps_to_json(decision.steps, rollout) if rollout else []
        show("")
        if rollout and dry_run:
            saved = propose(save, places, public, reading, orders, results, decision) if save else None
            if as_json:
                print_json({"groups": inventories.groups_to_json(groups), "proposal": saved, **said})
            else:
                ledger = ["--cluster", cluster] if cluster else ["--data", str(data)] if data else []
                _print_proposal(decision, saved, [str(save), *ledger, *["--offline"] * offline])
                inventories.print_reading(inventory, mapping)
                rollouts.print_steps(decision.steps, rollout)
                rollouts.print_notes(
                    (one.group.name, one.why_not) for one in results if not one.group.problem
                )
                inventories.point_to_study(unserved)
            return

        changes, offers = decision.changes, best_results(result.offers for result in results)
        with rollouts.writing("The answers are in the ledger, and the next run reports what this one wrote"):
            if writer:
                rollouts.write_rollout(writer, decision, file, note)
                results = rollouts.as_deployed(client, writer, results, changes)
            show("writing the report")
            rows = write_report(folder, printable(file.name), inventory, results, changes, plans)
        show("")
        said["devices"] = devices = rollouts.device_steps(decision.steps, rollout) if rollout else {}
        if as_json:
            fleet_answers.print_as_json(
                results, {"offers": offers, "report": str(folder / "report.html"), **said}
            )
        else:
            fleet_answers.print_verdict(results, changes, folder)
            inventories.print_reading(inventory, mapping)
            fleet_answers.print_results(results, rows)
            inventories.point_to_study(unserved)
            print_offers(offers)
            rollouts.print_changes(changes, {result.why_not for result in results})
            rollouts.print_device_steps(devices)
            if writer:
                rollouts.print_how_to_copy(writer.signer)
        if writer:
            writer.mark_reported()
    complete = all(result.is_confirmed for result in results) and all(c.state != "blocked" for c in changes)
    sys.exit(0 if complete and not inventory.questions else rollouts.INCOMPLETE)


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


def _print_proposal(decision: Decision, saved: str | None, arguments: list[str]) -> None:
    count, states = len(decision.epochs), tally(step.state for step in decision.steps)
    verdict = f"{counted(count, 'group')} would get a new epoch.{rollouts.blocked_in(decision.steps)}"
    click.secho(f"DRY RUN: {verdict} Nothing was signed.", bold=True)
    click.echo(f"Rollout: {states}.")
    fleet_answers.print_reliance(sum(relies_on_signatures(one.choice.bundle) for one in decision.epochs))
    if saved:
        click.echo(f"Saved as proposal {saved}. To carry it out, run:")
        click.echo(printable(f"    rbfoundry fleet apply {shlex.join(arguments)}"))
        click.echo(
            printable(
                f"For its approver, `rbfoundry fleet review {shlex.quote(arguments[0])}` writes a page."
            )
        )
    elif count:
        click.echo("Add --save FILE to keep these changes as a proposal for `rbfoundry fleet apply`.")
