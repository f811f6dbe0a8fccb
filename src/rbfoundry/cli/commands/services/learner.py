"""`rbfoundry learner`: run the learner."""

from pathlib import Path

import click

from rbfoundry.cli.options import folder_option
from rbfoundry.cli.roles import layout_options, listen_at, made_folder, metrics_option, read_layout
from rbfoundry.cli.training import library_option, policy_option, read_training
from rbfoundry.launch.roles import run_learner
from rbfoundry.net.telemetry import start_logging


@click.command()
@folder_option(
    "--folder", required=True, help="For its checkpoint. If that is lost, the learner reads the ledger again."
)
@layout_options
@policy_option
@library_option
@metrics_option
def command(
    folder: Path,
    replicas: str,
    coordinators: str,
    credentials: Path,
    policy: str,
    library: bool,
    metrics: str | None,
) -> None:
    """Run the learner, which trains the search's policy on saved verdicts."""
    layout = read_layout("learner", replicas, coordinators, credentials)
    training = read_training(policy, library)
    start_logging("learner")
    run_learner(layout, made_folder(folder), training, listen_at(metrics) if metrics else None)
