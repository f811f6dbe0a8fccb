"""`rbfoundry up`: start a whole cluster on this machine, and leave it running."""

import shutil
import time
from pathlib import Path

import click

from rbfoundry.access import forget, remember
from rbfoundry.api import Status, Unavailable, WorkerStatus
from rbfoundry.cli.connect import data_option
from rbfoundry.cli.options import json_option
from rbfoundry.cli.terminal import print_json
from rbfoundry.cli.training import library_option, policy_option, read_training
from rbfoundry.client import Client
from rbfoundry.launch import local
from rbfoundry.launch.plan import Lasting
from rbfoundry.launch.workers import MAX_WORKERS, WorkerCount, worker_name
from rbfoundry.ledger.space import LAST_RESERVE_BYTES
from rbfoundry.system import timeouts


@click.command()
@data_option
@click.option(
    "--workers", metavar="W", type=click.IntRange(0, MAX_WORKERS), help="Workers.  [default: one a core]"
)
@click.option(
    "--listen", metavar="HOST", default="127.0.0.1", show_default=True, help="The address to listen on."
)
@click.option(
    "--port",
    type=click.IntRange(0, 64000),
    help="The engineers' port. Services take the ports above; 0 takes free ones.  [default: 7400 if free]",
)
@click.option("--advertise", metavar="HOST", help="How other machines reach this one, if not as in --listen.")
@click.option("--restart/--no-restart", default=True, help="Restart a service that dies.  [default: restart]")
@policy_option
@library_option
@json_option
def command(
    data: Path | None,
    workers: int | None,
    listen: str,
    port: int | None,
    advertise: str | None,
    restart: bool,
    policy: str,
    library: bool,
    as_json: bool,
) -> None:
    """Start five replicas, two coordinators, a learner and workers, and return when they serve.

    It makes the credentials if the folder has none, and remembers a token, so that --cluster ADDRESS works
    for this user at once. `rbfoundry down` stops the cluster.

    If the cluster is up already, --workers changes the number of its workers. Those that are too many finish
    their jobs first.
    """
    folder = local.data_folder(data)
    access = local.start(
        folder, workers, Lasting(listen, port, advertise, restart, read_training(policy, library))
    )
    if access.shared and (policy != "shipped" or not library):
        click.echo(
            "warning: a cluster that is up keeps the --policy and --library that it began with", err=True
        )

    try:
        remember(access.addresses, access.token, access.ca_file)
    except OSError as error:
        click.echo(f"warning: the token could not be remembered ({error}); set RBFOUNDRY_TOKEN", err=True)
    try:
        with (
            Client(access.addresses, access.token, access.ca_file) as client,
            local.watching(folder, access.running),
        ):
            has_changed = workers is not None or not access.shared
            status = _wait_until_ready(client, folder, WorkerCount(folder) if has_changed else None)
    except BaseException:
        if not access.shared and (local.stop(folder, access.running) or not local.find(folder)):
            forget(access.addresses)
        raise
    address = access.addresses[0].removeprefix("http://")
    if as_json:
        print_json(
            {
                "address": address,
                "addresses": access.addresses,
                "token": access.token,
                "ca_file": access.ca_file,
                "data": str(folder),
                "replicas": [replica.address for replica in status.replicas],
                "coordinators": [coordinator.address for coordinator in status.coordinators],
                "workers": len(status.workers),
                "writable": status.writable,
            }
        )
    else:
        click.echo(f"The cluster {'was already' if access.shared else 'is'} up at {address}")
        draining = 0 if workers is None else len(_surplus(status, workers))
        click.echo(f"  workers: {len(status.workers)}" + f" ({draining} draining)" * bool(draining))
        click.echo(f"  data:    {folder}")
        click.echo(f"  console: rbfoundry console --cluster {address}")
        click.echo(f"  try:     rbfoundry search --cluster {address} --n 7 --fault byzantine:2 --budget 90")
    if not status.writable:
        raise click.ClickException("\n".join(status.warnings))


def _has_workers(status: Status, count: int) -> bool:
    """Whether that many local ones are there, and any others hold work that may last for hours."""
    wanted = {worker_name(number) for number in range(1, count + 1)}
    are_leaving = all(map(_drains_slowly, _surplus(status, count)))
    return are_leaving and wanted <= {worker.name for worker in status.workers}


def _drains_slowly(worker: WorkerStatus) -> bool:
    *work, last = worker.doing.split(", ")
    return last == "draining" and (not work or "check" in work or "shard" in work)


def _surplus(status: Status, count: int) -> list[WorkerStatus]:
    names = {worker_name(number) for number in range(count + 1, MAX_WORKERS + 1)}
    return [worker for worker in status.workers if worker.name in names]


def _wait_until_ready(client: Client, folder: Path, count: WorkerCount | None) -> Status:
    deadline = time.monotonic() + timeouts.READY
    try:
        client.alarms(1, whole=False)  # Waits for the ledger, and says at once if too many disks are lost.
        while True:
            status = client.status()
            if (
                status.writable and (not count or _has_workers(status, count.read()))
            ) or time.monotonic() > deadline:
                return status
            time.sleep(0.02)
    except Unavailable as error:
        if shutil.disk_usage(folder).free < LAST_RESERVE_BYTES:
            raise click.ClickException(f"the disk of {folder} is full: free some space there") from error
        raise click.ClickException(f"{error}\nThe logs are in the data folder, under logs/.") from error
