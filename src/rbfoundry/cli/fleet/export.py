"""`rbfoundry fleet export`: copy files out of a rollout, with their keys unlocked."""

from pathlib import Path

import click

from rbfoundry.cli.options import key_option
from rbfoundry.cli.terminal import printable
from rbfoundry.explain.words import counted
from rbfoundry.fleet.rollout.locking import export


@click.command()
@click.argument("source", type=click.Path(path_type=Path))
@click.argument("destination", type=click.Path(path_type=Path))
@key_option
def command(source: Path, destination: Path, key_file: Path | None) -> None:
    """Copy a controller's folder out of a rollout, with its key unlocked.

    SOURCE is DIR/GROUP/epoch-N/CONTROLLER, a whole epoch, DIR/status.key, or a key file that `keys` wrote.
    DESTINATION becomes its copy, and files that are there already are replaced. If the signing key has no
    passphrase, nothing is locked, and any other way of copying does as well.
    """
    written = export(source, destination, key_file)
    click.echo(printable(f"Wrote {counted(len(written), 'file')} to {destination}."))
