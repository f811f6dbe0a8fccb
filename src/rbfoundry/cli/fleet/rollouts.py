"""What the commands that change a rollout share: their options, their writing and their output."""

import sys
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import NoReturn

import click

from rbfoundry.cli.fleet.inventories import MOST_SHOWN, all_of, digest_of
from rbfoundry.cli.options import key_option
from rbfoundry.cli.terminal import paragraph, print_json, printable, table
from rbfoundry.client import Client
from rbfoundry.controller.certificates.locked_keys import StoredKeys
from rbfoundry.controller.group import Group as Certified
from rbfoundry.core.errors import InputError
from rbfoundry.explain.words import counted
from rbfoundry.fleet.inventory.addresses import file_name
from rbfoundry.fleet.rollout import epochs
from rbfoundry.fleet.rollout.epochs import ARCHIVE, Signer
from rbfoundry.fleet.rollout.proposal import Proposal, Refused
from rbfoundry.fleet.rollout.records import Applied, Stamp, Step
from rbfoundry.fleet.rollout.trust import trusting
from rbfoundry.fleet.rollout.writer import Change, Decision, Rollout
from rbfoundry.fleet.status.credential import usable_key
from rbfoundry.fleet.status.objections import Ask, Heard, hear

REFUSED, INCOMPLETE = 10, 20

ORDERS = ("renew", "roll_back", "new_keys", "renew_keys", "continue_keys", "gone", "close", "upgrade")
_for_groups = partial(click.option, metavar="GROUP", multiple=True)
order_options = all_of(
    _for_groups(
        "--renew-protocol",
        "renew",
        help="Move this group, or `all`, to its winning protocol. It keeps its keys.",
    ),
    _for_groups(
        "--roll-back",
        metavar="GROUP EPOCH",
        nargs=2,
        help="Put back the protocol of this epoch, or the `previous` protocol, for this group or `all`.",
    ),
    _for_groups(
        "--new-key",
        "new_keys",
        metavar="GROUP CONTROLLER",
        nargs=2,
        help="Replace this controller's lost or stolen key.",
    ),
    _for_groups(
        "--renew", "renew_keys", help="Begin to replace every key of this group, or of `all`, a few an epoch."
    ),
    click.option("--continue-keys", is_flag=True, help="Take the next step of each renewal of keys."),
    _for_groups(
        "--gone", metavar="GROUP CONTROLLER", nargs=2, help="Stop waiting for this removed, dead controller."
    ),
    _for_groups("--close", help="Close this group's earlier epochs by force, and lose what is unfinished."),
    click.option(
        "--upgrade", is_flag=True, help=f"Upgrade each group of an earlier release, with its GROUP/{ARCHIVE}."
    ),
)
signing_options = all_of(
    key_option,
    click.option("--note", metavar="TEXT", default="", help="Put this in the log, such as a work order."),
    click.option(
        "--offline", is_flag=True, help="Do not ask the controllers whether they have later epochs."
    ),
)


def make_rollout(
    client: Client,
    folder: Path,
    signer: Signer,
    offline: bool,
    on_progress: Callable[[str], None],
    ask: Ask = hear,
    status_copy: Path | None = None,
) -> Rollout:
    """With `status_copy`, a locked status key is taken from that exported copy."""

    def ask_controllers(groups: Sequence[Certified], key: StoredKeys) -> dict[str, Heard]:
        return {} if offline else ask(groups, usable_key(key, folder, signer.key_file, status_copy))

    return Rollout(folder, signer, *trusting(client), ask_controllers, on_progress)


def write_rollout(
    rollout: Rollout, decision: Decision, inventory: Path, note: str, proposal: Proposal | None = None
) -> None:
    source = printable(str(inventory.absolute())), digest_of(inventory)
    origin = (proposal.id, proposal.by) if proposal else (None, None)
    rollout.write(decision, Applied(Stamp.now(), rollout.signer.public, *source, printable(note), *origin))


@contextmanager
def writing(advice: str) -> Iterator[None]:
    """Says what to do if the writing is cut short."""
    try:
        yield
    except KeyboardInterrupt:
        click.echo(f"Interrupted. {advice}.", err=True)
        raise
    except OSError as error:
        raise InputError(f"cannot write {error.filename or 'a file'}: {error.strerror}. {advice}") from error


def print_how_to_copy(signer: Signer) -> None:
    if signer.locks:
        paragraph("The controllers' keys are locked, so copy out with `rbfoundry fleet export`.", "note: ")


def print_changes(changes: list[Change], said: set[str | None]) -> None:
    for group, state, folder, why in changes:
        if state == "unlisted":
            doubt = f", and {why}" if why else ""
            paragraph(
                f"{group} is no longer in the inventory{doubt}. Its folders are left as they were.", "- "
            )
        elif why and why not in said:
            paragraph(f"{group} is {state}: {why}." + f" Copy out {folder}." * (state == "changed"), "- ")


def steps_to_json(steps: Sequence[Step], folder: Path) -> list[dict[str, object]]:
    return [
        {"group": step.group, "state": step.state, "folder": _folder_of(step, folder)}
        | {"why": step.why, "protocol": step.protocol or None}
        for step in steps
    ]


def _folder_of(step: Step, folder: Path) -> str | None:
    name = step.group if step.state == "unlisted" else file_name(step.group)
    return str(folder / name / f"epoch-{step.epoch}") if step.epoch is not None else None


def blocked_in(steps: Sequence[Step]) -> str:
    """A sentence to add to a verdict, if any group is blocked."""
    count = sum(step.state == "blocked" for step in steps)
    return f" {counted(count, 'group')} {'is' if count == 1 else 'are'} blocked." if count else ""


def print_steps(steps: Sequence[Step], folder: Path) -> None:
    """What needs attention comes first. Groups that stay as they are get no line of their own."""
    order = ("blocked", "changed", "new", "unlisted")
    if shown := sorted((one for one in steps if one.state in order), key=lambda one: order.index(one.state)):
        table(
            ("Group", "State", "Folder", "Protocol", "Why"),
            ((one.group, one.state, _folder_of(one, folder), one.protocol or None, one.why) for one in shown),
        )
    print_notes((step.group, step.why) for step in steps if step.state == "unchanged")


def device_steps(steps: Sequence[Step], folder: Path) -> dict[str, dict[str, str]]:
    """By group and controller. Call it before the epochs are marked as reported."""
    devices = {}
    for step in (step for step in steps if step.state in ("new", "changed")):
        with suppress(InputError):  # An earlier epoch is damaged, which need not stop the new one.
            devices[step.group] = epochs.device_steps(folder, file_name(step.group))
    return devices


def print_device_steps(devices: dict[str, dict[str, str]]) -> None:
    rows = [
        (group, step, ", ".join(name for name in its if its[name] == step))
        for group, its in devices.items()
        for step in sorted(set(its.values()))
    ]
    if rows:
        click.echo()
        table(("Group", "After copying out", "Controllers"), rows)


def print_notes(notes: Iterable[tuple[str, str | None]]) -> None:
    """Takes groups with a note on each, and prints each note once."""
    groups: dict[str, list[str]] = {}
    for name, note in notes:
        if note:
            groups.setdefault(note, []).append(name)
    for note, names in groups.items():
        others = f" and {counted(len(names) - 1, 'other group')}" * (len(names) > 1)
        paragraph(f"{names[0]}{others}: {note}", "note: ")


def print_some(lines: Sequence[str]) -> None:
    for line in lines[:MOST_SHOWN]:
        paragraph(f"{line}.", "- ")
    if more := len(lines[MOST_SHOWN:]):
        paragraph(f"--json has {more:,} more.", "- ")


def refuse(verdict: str, refusal: Refused, as_json: bool) -> NoReturn:
    if as_json:
        print_json({"outcome": "refused", "causes": refusal.causes})
    else:
        click.secho(f"REFUSED: {verdict}", bold=True)
        print_some(refusal.causes)
    sys.exit(REFUSED)
