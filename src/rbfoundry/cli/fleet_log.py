"""`rbfoundry fleet log`: who changed a rollout, when, and how."""

from pathlib import Path

import click
from msgspec.structs import asdict, replace

from rbfoundry.cli.options import FOLDER, json_option
from rbfoundry.cli.terminal import heading, print_json, table
from rbfoundry.core.errors import InputError
from rbfoundry.explain.answers import moment
from rbfoundry.explain.words import counted
from rbfoundry.fleet.addresses import file_name
from rbfoundry.fleet.epochs import groups_in
from rbfoundry.fleet.records import read_log


@click.command()
@click.argument("folder", metavar="DIR", type=FOLDER)
@click.option("--group", metavar="GROUP", help="Show each epoch of this group, or of `all`.")
@json_option
def command(folder: Path, group: str | None, as_json: bool) -> None:
    """Show who changed a rollout, when, and how, newest first."""
    log, names = dict(reversed(read_log(folder).items())), groups_in(folder)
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
        print_json({"entries": [{"number": number} | asdict(entry) for number, entry in log.items()]})
        return
    last = next((one.by for one in log.values()), None)
    latest = f" The latest was by {last.user}, at {moment(last.at)}." if last else ""
    heading(f"The log has {counted(len(log), 'run')}.{latest}")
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
