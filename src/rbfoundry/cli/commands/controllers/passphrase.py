"""`rbfoundry passphrase`: protect a signing key."""

import sys
from pathlib import Path

import click

from rbfoundry.cli.options import FILE, folder_option
from rbfoundry.cli.terminal import printable
from rbfoundry.controller.certificates.signing_keys import public_path, signing_key, to_pem
from rbfoundry.core.errors import InputError
from rbfoundry.fleet.rollout.epochs import held
from rbfoundry.fleet.rollout.locking import convert, is_signed_with
from rbfoundry.system.durable import remove_drafts, write_file


@click.command()
@click.argument("file", metavar="KEY", type=FILE)
@click.option("--remove", is_flag=True, help="Store the key without a passphrase.")
@folder_option(
    "--rollout", "folders", multiple=True, help="A folder that KEY has signed, if KEY is not in it."
)
def command(file: Path, remove: bool, folders: tuple[Path, ...]) -> None:
    """Set or change a signing key's passphrase.

    If there is no file KEY, a key is made. Without a terminal, the new passphrase is the first line of
    standard input. A command that signs asks for the passphrase, or takes it from RBFOUNDRY_PASSPHRASE.
    The members' keys and the status key in KEY's rollout are locked with it, or unlocked by --remove.
    """
    if file.exists():
        key = signing_key(file)
        if foreign := [folder for folder in folders if not is_signed_with(folder, key)]:
            raise InputError(f"{foreign[0]} is no folder that {file} has signed")
        write_file(file.resolve(), to_pem(key, "" if remove else _new_passphrase()), secret=True)
        remove_drafts(file.resolve())
        said = "has no passphrase now" if remove else "has the new passphrase. Its earlier copies do not"
        click.echo(printable(f"{file} {said}."))
        for folder in dict.fromkeys([*[file.parent] * is_signed_with(file.parent, key), *folders]):
            with held(folder):
                convert(folder, key, locks=not remove)
            said = "unlocked" if remove else "locked: copy them out with `rbfoundry fleet export`"
            click.echo(printable(f"The keys in {folder} are {said}."))
    elif remove or folders:
        raise InputError(f"{file} does not exist: expected a signing key")
    else:
        signing_key(file, _new_passphrase())
        click.echo(printable(f"Made the signing key {file}, with that passphrase, and {public_path(file)}."))


def _new_passphrase() -> str:
    if sys.stdin.isatty():
        return str(click.prompt("New passphrase", hide_input=True, confirmation_prompt=True, err=True))
    if not (line := sys.stdin.readline().rstrip("\r\n")):
        raise InputError("expected the new passphrase on standard input, or --remove")
    return line
