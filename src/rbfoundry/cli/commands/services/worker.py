"""`rbfoundry worker`: run this machine's workers."""

import socket
from functools import partial
from pathlib import Path

import click

from rbfoundry.api import require_name
from rbfoundry.cli.options import folder_option
from rbfoundry.cli.roles import layout_options, listen_at, made_folder, metrics_option, read_layout
from rbfoundry.cli.training import policy_option, read_training
from rbfoundry.launch import roles
from rbfoundry.launch.family import keep_running
from rbfoundry.net.credentials import Role
from rbfoundry.net.layout import Address, own_name
from rbfoundry.net.telemetry import start_logging
from rbfoundry.system.processes import Child, allow_many_files, usable_cores


@click.command()
@folder_option("--folder", required=True, help="For checkpoints, and the logs of live runs.")
@layout_options
@click.option("--count", type=click.IntRange(1, 1000), help="Worker processes.  [default: one a core]")
@click.option("--name", help="The workers are NAME-1, NAME-2 and so on.  [default: the host's name]")
@click.option(
    "--listen",
    metavar="HOST:PORT",
    default="127.0.0.1:0",
    show_default=True,
    help="Where the first worker takes part in sharded checks; the others take the next ports.",
)
@click.option(
    "--advertise", metavar="HOST", help="How other workers reach this machine, if not as in --listen."
)
@click.option(
    "--shard-memory",
    metavar="MIB",
    type=click.IntRange(16),
    default=2048,
    show_default=True,
    help="The most that one worker holds of a sharded check.",
)
@policy_option
@metrics_option
def command(
    folder: Path,
    replicas: str,
    coordinators: str,
    credentials: Path,
    count: int | None,
    name: str | None,
    listen: str,
    advertise: str | None,
    shard_memory: int,
    policy: str,
    metrics: str | None,
) -> None:
    """Run workers, which search, check, audit and do live runs. One that dies is started again.

    With --metrics, each worker serves its own, at that port and the next ones. --policy holds until they hear
    from the learner, so give them the same as it has.
    """
    layout = read_layout("worker", replicas, coordinators, credentials)
    count, training = count or usable_cores(), read_training(policy)
    allow_many_files(count)
    prefix = require_name("the workers' name", name or socket.gethostname()[:64])
    folder, advertise = made_folder(folder), advertise or own_name(Address.parse(listen).host)
    roles.preload(Role.WORKER)

    def run(worker: str, shard: socket.socket, scrapes: socket.socket | None) -> None:
        start_logging(worker)
        roles.run_worker(
            worker, layout, folder, shard, advertise, scrapes, shard_memory, training, count=lambda: count
        )

    children = [roles.live_template()]
    for index in range(count):
        sockets = listen_at(listen, index), listen_at(metrics, index) if metrics else None
        keep = [sock.fileno() for sock in sockets if sock]
        children.append(Child(f"worker-{index + 1}", partial(run, f"{prefix}-{index + 1}", *sockets), keep))
    start_logging(prefix)
    keep_running(children)
