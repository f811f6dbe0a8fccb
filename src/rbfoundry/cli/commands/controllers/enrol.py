"""`rbfoundry enrol`: make a member's key on its own device."""

from pathlib import Path

import click

from rbfoundry.cli.options import file_option
from rbfoundry.cli.terminal import printable
from rbfoundry.controller.certificates.files import format_of, write_json
from rbfoundry.controller.keys import Keys
from rbfoundry.core.errors import InputError


@click.command()
@click.argument("name")
@file_option("--keys", "keys_file", required=True, help="This member's key file. It is made on first use.")
@click.option("--data", hidden=True)
@click.option("--resend", is_flag=True, hidden=True)
def command(name: str, keys_file: Path, data: str | None, resend: bool) -> None:
    """Make a member's key on its own device.

    Prints NAME=KEY, which is public, for `rbfoundry keys --key`. Keep the key file outside the data folder,
    so that it survives the loss of that.
    """
    if data or resend:
        raise InputError(
            "`enrol` converts no folder: the first start does, with the group's archive, which also keeps "
            "unconfirmed broadcasts. Make it with `rbfoundry archive`"
        )
    is_new, keys = not keys_file.exists(), _key_at(keys_file, name)
    if not is_new:
        click.echo(printable(f"{keys_file} had this key already. For a new key, name a new file."), err=True)
    click.echo(f"{name}={keys.public.hex()}")


def _key_at(path: Path, name: str) -> Keys:
    if not path.exists():
        write_json(path, Keys.generate(name), secret=True)
    elif format_of(path, "a member's key file") == 1:
        raise InputError(f"{path} is from rbfoundry 0.5.0 or earlier: expected the name of a new file")
    if (keys := Keys.load(path)).member != name:
        raise InputError(f"{path} holds the key of {keys.member}: expected that name, or a new file")
    return keys
