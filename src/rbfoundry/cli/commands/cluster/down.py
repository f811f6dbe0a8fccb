"""`rbfoundry down`: stop the cluster that runs in a folder."""

from pathlib import Path

import click

from rbfoundry.access import forget
from rbfoundry.cli.connect import data_option
from rbfoundry.launch import local


@click.command()
@data_option
def command(data: Path | None) -> None:
    """Stop the local cluster, and wait until every process is gone.

    Nothing saved is lost, and open requests go on at the next start.
    """
    folder = local.data_folder(data)
    if running := local.stop(folder):
        forget(running.addresses)
    click.echo(f"The cluster in {folder} is stopped." if running else f"No cluster is running in {folder}.")
