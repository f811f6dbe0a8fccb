"""`rbfoundry archive`: gather the history of a group of an earlier release, for its upgrade."""

from pathlib import Path

import click

from rbfoundry.cli.options import FILE, by_name, file_option
from rbfoundry.cli.terminal import paragraph, printable
from rbfoundry.controller.upgrade.collecting import make_archive
from rbfoundry.controller.upgrade.groups import load_any_group
from rbfoundry.core.errors import InputError
from rbfoundry.explain.words import counted


@click.command()
@click.argument("file", type=FILE)
@click.argument("group_file", metavar="GROUP.json", type=FILE)
@click.argument("folders", metavar="NAME=FOLDER...", nargs=-1)
@file_option("--earlier", help="The archive that GROUP.json names already. All of it is kept.")
@click.option("--empty", is_flag=True, help="The group never ran, or all its data folders are lost.")
def command(
    file: Path, group_file: Path, folders: tuple[str, ...], earlier: Path | None, empty: bool
) -> None:
    """Gather a stopped group's history, to upgrade it from 0.7.0 or earlier.

    Reads the data folders of as many members as you can give, or copies of them, and changes none. Writes
    FILE, which `keys --archive` then names in the group's next epoch. GROUP.json is the group's last file.
    """
    if empty == bool(folders):
        raise InputError("expected either NAME=FOLDER for each member's data folder, or --empty")
    group = load_any_group(group_file)
    given = {name: Path(folder) for name, folder in by_name(folders, "NAME=FOLDER").items()}
    made = make_archive(file, group, given, earlier)
    source = f"from the folders of {len(given)} of {counted(len(group.names), 'member')}"
    click.echo(printable(f"Wrote {counted(made.broadcasts, 'broadcast')} to {file}, {source}."))
    click.echo(f"Digest: {made.digest.hex()}")
    if made.left_out:
        paragraph(
            f"Left out {counted(made.left_out, 'broadcast')} that too few of these folders hold to rule out "
            "a forgery. Members that lack them will report them as missed. If you can, delete the file and "
            "make it again with more folders."
        )
