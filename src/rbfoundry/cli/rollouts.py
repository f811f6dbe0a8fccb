"""The part of `rbfoundry fleet` that writes a rollout: its options, its use of the ledger, and its output."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from functools import cache, partial
from pathlib import Path
from typing import Any, TypeVar

import click

from rbfoundry.api import InstalledPlan, KeyReport, NotFound
from rbfoundry.cli.options import file_option, folder_option
from rbfoundry.cli.proofs import prove_plans, prove_text
from rbfoundry.cli.terminal import paragraph
from rbfoundry.client import Client
from rbfoundry.core.errors import InputError
from rbfoundry.fleet.addresses import file_name
from rbfoundry.fleet.deployed import as_found, as_plans
from rbfoundry.fleet.differences import Provers, trust_in
from rbfoundry.fleet.epochs import Signer, epochs_of
from rbfoundry.fleet.installed import as_nodes
from rbfoundry.fleet.inventory import Group
from rbfoundry.fleet.results import Result
from rbfoundry.fleet.rollout import Change, Rollout

Command = TypeVar("Command", bound=Callable[..., Any])

_OPTIONS = (
    folder_option(
        "--rollout",
        help="Also write the folder that each controller starts from. Changed groups get a new epoch.",
    ),
    file_option(
        "--key",
        "key_file",
        help="The key that signs the rollout. It is made on first use.  [default: DIR/foundry.key]",
    ),
    click.option("--renew", metavar="GROUP", multiple=True, help="Move this group to its winning protocol."),
    click.option(
        "--new-key",
        "new_keys",
        metavar="GROUP CONTROLLER",
        nargs=2,
        multiple=True,
        help="Replace this controller's lost or stolen key.",
    ),
    click.option(
        "--close", metavar="GROUP", multiple=True, help="Close this group's earlier epochs. All must be up."
    ),
    click.option(
        "--upgrade", is_flag=True, help="Give each group of 0.5.0 or earlier files for this release."
    ),
)


def rollout_options(command: Command) -> Command:
    for option in reversed(_OPTIONS):
        command = option(command)
    return command


@dataclass(frozen=True)
class RolloutOptions:
    folder: Path | None
    key_file: Path | None
    renew: tuple[str, ...]
    new_keys: tuple[tuple[str, str], ...]
    close: tuple[str, ...]
    upgrade: bool

    def check(self, groups: Iterable[Group]) -> None:
        named = {
            "--renew": self.renew,
            "--new-key": [group for group, _ in self.new_keys],
            "--close": self.close,
        }
        if not self.folder:
            for option, value in ({"--key": self.key_file, "--upgrade": self.upgrade} | named).items():
                if value:
                    raise InputError(f"{option} belongs to a rollout: expected --rollout DIR as well")
        known = {file_name(group.name) for group in groups}
        for option, names in named.items():
            if unknown := set(map(file_name, names)) - known:
                raise InputError(f"{option} {min(unknown)}: the inventory has no such group")


def _report(client: Client, key: str) -> KeyReport | None:
    try:
        return client.show(key)
    except NotFound:
        return None


def make_rollout(client: Client, folder: Path, signer: Signer) -> Rollout:
    return Rollout(
        folder, signer, Provers(cache(prove_text), prove_plans), lambda key: trust_in(_report(client, key))
    )


def installed_plans(
    rollout: Rollout, groups: Iterable[Group], options: RolloutOptions
) -> dict[Group, tuple[InstalledPlan, ...]]:
    """What each group on a network runs today, unless it is to be renewed."""
    found, renewed = {}, set(map(file_name, options.renew))
    for group in groups:
        if options.folder and group.network and (name := file_name(group.name)) not in renewed:
            bundle = rollout.deployed(next(reversed(epochs_of(options.folder, name)), None))
            plans = as_nodes(bundle, group.network) if bundle else ()
            found[group] = tuple(InstalledPlan(plan.source, plan.ranks) for plan in plans)
    return found


def roll_out(
    client: Client, rollout: Rollout, results: Sequence[Result], options: RolloutOptions
) -> tuple[list[Result], list[Change]]:
    """Also returns the results again, each with the protocol that its group is to run."""
    changes = rollout.write(
        results, options.renew, upgrade=options.upgrade, close=options.close, new_keys=options.new_keys
    )
    describe, shown = cache(partial(as_found, show=partial(_report, client))), []
    for result, change in zip(results, changes, strict=False):
        bundle = None if change.state == "blocked" else rollout.deployed(change.folder)
        if bundle and (network := result.group.network):
            running = {(plan.ranks, plan.source) for plan in as_nodes(bundle, network)}
            if running != {(plan.ranks, plan.source) for plan in result.plans}:
                result = replace(result, deployed_plans=as_plans(bundle, network, partial(_report, client)))
        elif bundle and not (result.winner and result.winner.source == bundle.source):
            result = replace(result, deployed=describe(bundle))
        shown.append(result)
    return shown, changes


def print_changes(changes: list[Change], said: set[str | None]) -> None:
    for group, state, folder, why in changes:
        if state == "unlisted":
            doubt = f", and {why}" if why else ""
            paragraph(
                f"{group} is no longer in the inventory{doubt}. Its folders are left as they were.", "- "
            )
        elif why and why not in said:
            paragraph(f"{group} is {state}: {why}." + f" Copy out {folder}." * (state == "changed"), "- ")
