"""`fleet status` on groups of the example fleet's sizes and fault models, played by stand-ins on loopback."""

import asyncio
import json
import random
import resource
import socket
import subprocess
import sys
import tempfile
import time
from multiprocessing import get_context
from pathlib import Path

import click
import uvloop

from rbfoundry.controller.certificates.files import pretty
from rbfoundry.controller.group import Keys, Member, make_group
from rbfoundry.core.network_file import parse_network
from rbfoundry.fleet.inventory.reader import ReadOptions, read_inventory
from rbfoundry.fleet.status.credential import write_credential
from rbfoundry.system.processes import allow_many_files
from testbed.stand_ins import StandIn

ROOT = Path(__file__).parents[1]


def shapes(on_rings):
    """Each group's members, fault models and network. The inventory's own addresses are never used."""
    if on_rings:
        ring = parse_network((ROOT / "testbed/data/networks/ring-15.toml").read_text())
        return [(ring.nodes, ["byzantine:1,outage:1@site"], ring)] * 280
    groups = read_inventory(ROOT / "examples/fleet.csv", ReadOptions()).groups
    return [([f"c{at}" for at in range(one.n)], one.faults or ["crash:1"], None) for one in groups if one.n]


def write_rollout(folder, on_rings, epochs):
    """Returns each controller's stand-in and socket."""
    monitor, controllers = Keys.generate("monitor"), []
    for number, (names, faults, network) in enumerate(shapes(on_rings)):
        sockets = {name: socket.create_server(("127.0.0.1", 0)) for name in names}
        members = [Member(name, f"127.0.0.1:{one.getsockname()[1]}") for name, one in sockets.items()]
        group = None
        for _ in range(epochs):
            group, keys = make_group(
                f"g{number}", members, faults, after=group, network=network, monitor=monitor.public
            )
        for own in keys:
            (home := folder / group.name / f"epoch-{epochs}" / own.member).mkdir(parents=True)
            (home / "group.json").write_bytes(pretty(group))
            controllers.append((StandIn(group, own), sockets[own.member]))
    write_credential(folder, monitor)
    return controllers


async def serve(controllers, ready):
    servers = [await stand_in.serve(listening) for stand_in, listening in controllers]
    ready.wait()
    await asyncio.gather(*(server.serve_forever() for server in servers))


def measure(folder, expected):
    command = [
        sys.executable,
        "-m",
        "rbfoundry",
        "fleet",
        "status",
        folder,
        "--json",
        "--page",
        folder / "status.html",
    ]
    began, before = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    status = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
    seconds, used = time.monotonic() - began, sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before
    up = {member["address"] for group in status["groups"] for member in group["members"] if member["up"]}
    print(f"{len(up):,} of {status['controllers']:,} up in {seconds:.2f} s, with {used:.2f} s of CPU")
    if up != expected:
        sys.exit(f"wrong: {len(expected):,} answer")


@click.command(help=__doc__)
@click.option("--silent", default=0.1, show_default=True, help="The part that never answers.")
@click.option("--epochs", default=3, show_default=True)
@click.option("--rings", is_flag=True, help="Take 280 groups on ring-15, with a liar and the loss of a site.")
def main(silent, epochs, rings):
    allow_many_files()
    with tempfile.TemporaryDirectory() as name:
        controllers = write_rollout(folder := Path(name), rings, epochs)
        answering = random.sample(controllers, round(len(controllers) * (1 - silent)))
        context = get_context("fork")
        ready = context.Barrier(5)
        for part in range(4):
            context.Process(
                target=lambda part=part: uvloop.run(serve(answering[part::4], ready)), daemon=True
            ).start()
        ready.wait()
        for _ in range(3):
            measure(folder, {f"127.0.0.1:{listening.getsockname()[1]}" for _, listening in answering})


if __name__ == "__main__":
    main()
