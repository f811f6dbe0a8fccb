"""`rbfoundry enrol`: make a member's key on its own device, and convert an earlier release's data folder."""

from pathlib import Path

import click

from rbfoundry.cli.options import file_option, folder_option
from rbfoundry.cli.terminal import printable
from rbfoundry.controller.files import format_of, write_json
from rbfoundry.controller.keys import Keys
from rbfoundry.controller.upgrade.folder import upgrade_folder
from rbfoundry.core.errors import InputError


@click.command()
@click.argument("name")
@file_option("--keys", "keys_file", required=True, help="This member's key file. It is made on first use.")
@folder_option("--data", help="Also convert this data folder, if an earlier release wrote it.")
@click.option("--resend", is_flag=True, help="With --data: send unconfirmed broadcasts again.")
def command(name: str, keys_file: Path, data: Path | None, resend: bool) -> None:
    """Make a member's key on its own device.

    Prints NAME=KEY, which is public, for `rbfoundry keys --key`. Keep the key file outside the data folder,
    so that it survives the loss of that.
    """
    if resend and not data:
        raise InputError("--resend belongs to a data folder: expected --data DIR as well")
    if data and not data.is_dir():
        raise InputError(f"{data} does not exist: expected the member's data folder")
    is_new, keys = not keys_file.exists(), _key_at(keys_file, name)
    if not (is_new or data):
        click.echo(printable(f"{keys_file} had this key already. For a new key, name a new file."), err=True)
    if data:
        done = upgrade_folder(data, name, resend=resend, key=keys.public)
        click.echo(
            printable(f"Converted {data}: {done}." if done else f"{data} needs no conversion."), err=True
        )
    click.echo(f"{name}={keys.public.hex()}")


def _key_at(path: Path, name: str) -> Keys:
    if not path.exists():
        write_json(path, Keys.generate(name), secret=True)
    elif format_of(path, "a member's key file") == 1:
        raise InputError(f"{path} is from rbfoundry 0.5.0 or earlier: expected the name of a new file")
    if (keys := Keys.load(path)).member != name:
        raise InputError(f"{path} holds the key of {keys.member}: expected that name, or a new file")
    return keys
