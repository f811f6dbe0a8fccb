"""What checkpoints cost and save: python -m benchmarks.shard.kills --reduce placements --n 9 kills restart

Each run is compared with a calm one, and must be verified with the same count and checksum.

\b
unsaved   is calm, with no checkpoints.
kills     kills a tenth of the workers in each tenth of the calm time, one by one. Each is soon back.
bursts    kills each tenth at once.
wipes     is `kills`, but each comes back with an empty disk.
silent    is `kills`, but in the simulator no connection is refused, as when whole machines die.
restart   kills all of them, and the director, at 80% of the states.
stagger   is `restart`, but they come back one by one over a quarter of the calm time.
"""

import asyncio
import random
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

import click
import uvloop

from rbfoundry.core.verdict import Outcome
from rbfoundry.language.parse import parse
from rbfoundry.shard.messages import Timing
from testbed.known import source
from testbed.shard.hosts import Hosts
from testbed.shard.mortal import counted, keep_killing, restart_all
from testbed.shard.simulator import World
from testbed.shard.spaces import job_of, split_for
from testbed.shard.storm import totals

AWAY_SECONDS = 2.0
KILLS, RESTARTS = ("kills", "bursts", "wipes", "silent"), ("restart", "stagger")


class Result(NamedTuple):
    stored: tuple[int, int]
    seconds: float
    expanded: int
    cpu_seconds: float = 0.0


def result_of(verdict, *figures):
    if verdict.outcome is not Outcome.VERIFIED:
        raise click.ClickException(f"{verdict.reason}: {verdict.detail}")
    return Result(totals(verdict.accounts)[2], *figures)


def simulated(job, workers, run, calm, slice_states, seed):
    options = {
        "key": split_for(job, workers).key,
        "slice_states": slice_states,
        "reserve": 1000,
        "seed": seed,
    }
    world = counted(job, workers, timing=Timing(), refuses=run != "silent", saves=run != "unsaved", **options)
    if run in KILLS:
        come_back = World.replace if run == "wipes" else World.restart
        keep_killing(world, calm.seconds, AWAY_SECONDS, run == "bursts", come_back)
    elif run in RESTARTS:
        restart_all(world, 0.8 * calm.stored[0], calm.seconds / 4 / workers * (run == "stagger"))
    return result_of(world.run(), world.now, world.expanded)


async def on_processes(job, workers, run, calm):
    protocol = parse(job.source, job.model)

    async def kill_for_ever(count):
        while True:
            await asyncio.sleep(calm.seconds * count / workers)
            for number in random.sample(hosts.running, min(count, len(hosts.running))):
                hosts.restart(number, AWAY_SECONDS, empty=run == "wipes")

    def restart_when_due(progress):
        if run in RESTARTS and progress.states >= 0.8 * calm.stored[0]:
            checking.cancel()
            for number in hosts.running:
                hosts.restart(number, number * calm.seconds / 4 / workers * (run == "stagger"))

    with (
        tempfile.TemporaryDirectory() as folder,
        Hosts(Path(folder), workers, Timing(), run != "unsaved") as hosts,
    ):
        began, count = time.monotonic(), max(workers // 10, 1) if run == "bursts" else 1
        killing = asyncio.create_task(kill_for_ever(count) if run in KILLS else asyncio.sleep(0))
        checking = asyncio.create_task(
            hosts.check(protocol, job.model, reduce=job.reduce, progress=restart_when_due)
        )
        await asyncio.wait([checking])
        verdict = await (
            hosts.check(protocol, job.model, reduce=job.reduce) if checking.cancelled() else checking
        )
        killing.cancel()
        return result_of(verdict, time.monotonic() - began, hosts.expanded, hosts.cpu_seconds)


@click.command(help=__doc__)
@click.argument("runs", nargs=-1, type=click.Choice(["calm", "unsaved", *KILLS, *RESTARTS]))
@click.option("--n", default=15)
@click.option("--reduce", default="order", help="`order` has thin borders, and `placements` thick ones.")
@click.option("--workers", default=8)
@click.option(
    "--simulate", metavar="STATES", type=int, help="Use the simulator, with so many states a slice."
)
@click.option("--seed", default=0)
def main(runs, n, reduce, workers, simulate, seed):
    job, calm = job_of(source("bracha"), n, "byzantine:2", reduce), None
    for run in ["calm", *runs]:
        if simulate:
            result = simulated(job, workers, run, calm, simulate, seed)
        else:
            result = uvloop.run(on_processes(job, workers, run, calm))
        calm = calm or result
        if result.stored != calm.stored:
            raise click.ClickException(f"{run}: {result.stored} differs from {calm.stored}")
        line = f"{run}: {result.stored[0]:,} states in {result.seconds:.1f} s, "
        line += f"{result.seconds / calm.seconds:.2f} times calm, "
        line += f"{result.expanded / result.stored[0]:.3f} expansions a state"
        click.echo(line + f", {result.cpu_seconds:.1f} CPU s" * (not simulate))


if __name__ == "__main__":
    main()
