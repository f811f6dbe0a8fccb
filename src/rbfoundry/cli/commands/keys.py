"""`rbfoundry keys`: make a group file and its members' pairwise keys, for a first epoch or the next."""

from pathlib import Path

import click

from rbfoundry.cli.options import FILE, FOLDER
from rbfoundry.cli.terminal import printable
from rbfoundry.controller.bundle import load_bundle
from rbfoundry.controller.files import read_bytes
from rbfoundry.controller.group import Group, Member, bound_to, make_group, save_group
from rbfoundry.core.errors import InputError
from rbfoundry.language.theorems import impossible_together


@click.command()
@click.argument("folder", type=FOLDER)
@click.argument("members", metavar="[NAME=HOST:PORT]...", nargs=-1)
@click.option(
    "--fault", "faults", metavar="MODEL", multiple=True, help="What the group must survive. May be repeated."
)
@click.option("--foundry", metavar="FILE.pub", type=FILE, help="The public key that signs its bundles.")
@click.option("--name", help="The group's name.  [default: group]")
@click.option("--after", metavar="GROUP.json", type=FILE, help="Make the epoch that follows this one.")
@click.option("--remove", metavar="NAME", multiple=True, help="With --after: leave this member out.")
@click.option("--bundle", metavar="FILE", type=FILE, help="Members refuse any other protocol in this epoch.")
def command(
    folder: Path,
    members: tuple[str, ...],
    faults: tuple[str, ...],
    foundry: Path | None,
    name: str | None,
    after: Path | None,
    remove: tuple[str, ...],
    bundle: Path | None,
) -> None:
    """Make a group's file and its pairwise keys.

    Writes FOLDER/group.json, which every member gets, and FOLDER/NAME.keys, which only NAME may see. With
    --after, what is not given is taken over, members listed are added or moved, and every key is replaced.
    """
    last = Group.load(after) if after else None
    roster = {member.name: member for member in last.members} if last else {}
    for gone in remove:
        if roster.pop(gone, None) is None:
            raise InputError(f"--remove {gone[:80]!r}: expected a member of the group given with --after")
    listed = [text.partition("=")[0] for text in members]
    for text, member in zip(members, listed, strict=True):
        if "=" not in text or listed.count(member) > 1:
            raise InputError(f"the member is {text[:80]!r}: expected NAME=HOST:PORT, and each name once")
        roster[member] = Member(member, text.partition("=")[2])
    if last and name not in (None, last.name):
        raise InputError(f"--name is {name!r}: a group keeps its name, which is {last.name}")
    if not faults and not last:
        raise InputError("--fault is missing: expected the group's fault model, such as byzantine:1")
    trusted = last.foundry if last else None
    if foundry:
        trusted = read_bytes(foundry, "the foundry's public key").decode("ascii", "replace").strip()
        if trusted.startswith("-----"):
            raise InputError(f"{foundry} is a private key: expected the .pub file beside it")
    group, keys = make_group(
        last.name if last else name or "group",
        list(roster.values()),
        faults or (last.faults if last else ()),
        foundry=trusted,
        after=last,
    )
    if reason := impossible_together(group.models):
        raise InputError(f"no protocol can serve this group: {reason}")
    if bundle:
        group = bound_to(load_bundle(bundle, group).protocol_for(group.models), group)
    save_group(folder, group, keys)
    click.echo(
        printable(
            f"Wrote epoch {group.epoch} of {group.name} to {folder}: group.json and {len(keys)} key files."
        )
    )
