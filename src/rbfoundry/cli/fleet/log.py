"""`rbfoundry fleet log`: who changed a rollout, when, and how."""

from pathlib import Path

import click
from msgspec import to_builtins
from msgspec.structs import replace

from rbfoundry.cli.options import FOLDER, json_option
from rbfoundry.cli.terminal import heading, paragraph, print_json, table
from rbfoundry.core.errors import InputError
from rbfoundry.explain.answers import moment
from rbfoundry.explain.words import counted
from rbfoundry.fleet.inventory.addresses import file_name
from rbfoundry.fleet.rollout.epochs import groups_in, signers_of
from rbfoundry.fleet.rollout.records import edited_runs, read_log


@click.command()
@click.argument("folder", metavar="DIR", type=FOLDER)
@click.option("--group", metavar="GROUP", help="Show each epoch of this group, or of `all`.")
@json_option
def command(folder: Path, group: str | None, as_json: bool) -> None:
    """Show who changed a rollout, when, and how, newest first."""
    log, names = read_log(folder), groups_in(folder)
    keys = {bytes.fromhex(key) for key in signers_of(folder) if key}
    log, edited = dict(reversed(log.items())), edited_runs(log, keys) if keys else []
    if not (log or names):
        raise InputError(f"{folder} holds no rollout: expected the folder that was given to --rollout")
    if group and ((name := file_name(group)) != "all" or name in names):
        log = {
            number: replace(entry, steps=own)
            for number, entry in log.items()
            if (own := tuple(step for step in entry.steps if file_name(step.group) == name))
        }
        if not (log or name in names):
            raise InputError(f"--group {group}: {folder} has no such group")
    if as_json:
        entries = [{"number": number} | to_builtins(entry) for number, entry in log.items()]
        print_json({"entries": entries, "edited": edited})
        return
    last = next((one.by for one in log.values()), None)
    latest = f" The latest was by {last.user}, at {moment(last.at)}." if last else ""
    heading(f"The log has {counted(len(log), 'run')}.{latest}")
    for number in edited:
        paragraph(
            f"run {number} is not as it was signed, so it was edited or damaged, or the next is missing",
            "warning: ",
        )
    if log and not any(one.signature for one in log.values()):
        paragraph("none of these runs is signed, so an edit would not show", "note: ")
    if group and log:
        table(
            ("Run", "When", "Who", "Group", "Epoch", "Finished", "Protocol", "Why"),
            (
                (number, moment(one.by.at), one.by.who, step.group, step.epoch, end, step.protocol, step.why)
                for number, one in log.items()
                for end in ["yes" if one.finished else "no"]
                for step in one.steps
            ),
        )
    elif log:
        table(
            ("Run", "When", "Who", "Proposal", "What", "Note"),
            (
                (number, moment(one.by.at), one.by.who, one.proposal and one.proposal[:8], one.what, one.note)
                for number, one in log.items()
            ),
        )
