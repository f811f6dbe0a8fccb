"""`rbfoundry console`: a link to the web console."""

import signal
from pathlib import Path
from urllib.parse import quote

import click

from rbfoundry.cli.connect import cluster_options, connected, workers_option


@click.command()
@cluster_options
@workers_option
def command(cluster: str | None, data: Path | None, workers: int | None) -> None:
    """Print a link that opens the web console and signs you in.

    The link holds your token, so do not share it. Without --cluster, the local cluster runs until Ctrl-C.
    """
    with connected(cluster, data, workers) as client:
        client.whoami()
        click.echo(f"{client.endpoint}/#token={quote(client.token)}")
        if cluster is None:
            click.echo("Press Ctrl-C when you are done.", err=True)
            while True:
                signal.pause()
