"""What a worker's write and read cost the replicas' loops, apart from what the application does with them.

    python -m benchmarks.ledger.saving --workers 300 --fsync 33

Each worker reads a small row and saves 6 kB, which takes `--vet` ms to vet, and rests. Meanwhile one more
client does the same in the lane of single requests.
"""

import asyncio
import itertools
import os
import random
import tempfile
import time
from functools import partial
from pathlib import Path

import click
import msgspec
import psutil
import uvloop

from rbfoundry.ledger.application import Context, Store
from rbfoundry.ledger.lanes import Lane
from rbfoundry.ledger.storage.segments import SyncJob
from testbed.ledger.rig import ALL, Rig, WriteOnce

WAYS = {
    "at the leader": (False, Lane.SINGLE),
    "at followers, each in a hurry": (True, Lane.SINGLE),
    "at followers, for batches": (True, Lane.BATCH),
}


class Vetted(WriteOnce):
    """It sleeps in place of vetting, so that five replicas fit on a few cores."""

    def __init__(self, seconds: float) -> None:
        self._seconds = seconds

    def vet(self, command: bytes) -> bytes:
        time.sleep(self._seconds)
        return command

    def is_trifling(self, command: bytes) -> bool:
        return False

    def is_costly(self, command: bytes, is_busy: bool) -> bool:
        return True

    def apply(self, store: Store, command: bytes, context: Context) -> bytes:
        return super().apply(store, context.findings, context)


def _slow_syncs(seconds: float) -> None:
    run = SyncJob.run
    SyncJob.run = lambda job: time.sleep(seconds) or run(job)


async def _measure(rig: Rig, workers: int, rest: float, seconds: float, at_follower: bool, lane: Lane) -> str:
    clients, done, waits = [rig.client() for _ in range(workers + 1)], itertools.count(), []

    async def work(client, lane: Lane, rest: float) -> None:
        while True:
            await asyncio.sleep(random.uniform(0, 2 * rest))
            began, row = time.monotonic(), {b"k" + os.urandom(16): os.urandom(6000)}
            command = msgspec.msgpack.encode(row)
            await client.query(msgspec.msgpack.encode([b"row"]), lane=lane, at_follower=at_follower)
            await client.submit(command, yields=lane is Lane.BATCH, at_follower=at_follower)
            next(done)
            waits.extend([time.monotonic() - began] if client is clients[0] else [])

    def used() -> list[float]:
        return [sum(psutil.Process(rig.processes[number].pid).cpu_times()[:2]) for number in ALL]

    tasks = [asyncio.create_task(work(clients[0], Lane.SINGLE, 0.1))]
    tasks += [asyncio.create_task(work(client, lane, rest)) for client in clients[1:]]
    await asyncio.sleep(5)
    waits.clear()
    before, first = used(), next(done)
    await asyncio.sleep(seconds)
    count, spent = next(done) - first, [after - then for after, then in zip(used(), before, strict=True)]
    leader = spent.pop((await clients[0].health()).leader - 1)
    for task, client in zip(tasks, clients, strict=True):
        task.cancel(), client.close()
    return (
        f"{count / seconds:.0f} | {1000 * leader / count:.2f} | {250 * sum(spent) / count:.2f} | "
        f"{1000 * sorted(waits or [seconds])[len(waits) // 2]:.0f}"
    )


@click.command(help=__doc__)
@click.option("--workers", default=300)
@click.option("--rest", default=0.4, help="A worker's seconds between two writes, on average.")
@click.option("--vet", default=10.0, help="The milliseconds that a write takes to vet.")
@click.option("--fsync", default=0.0, help="The milliseconds that are added to each sync of the log.")
@click.option("--seconds", default=8.0)
def main(workers: int, rest: float, vet: float, fsync: float, seconds: float) -> None:
    click.echo(
        "| Way | Pairs a second | The leader's CPU ms for one | A follower's | The single client's ms |"
    )
    for name, way in WAYS.items():
        with tempfile.TemporaryDirectory() as folder, Rig(Path(folder) / "data", Vetted(vet / 1000)) as rig:
            rig.start(*ALL, prepare=partial(_slow_syncs, fsync / 1000))
            click.echo(f"| {name} | {uvloop.run(_measure(rig, workers, rest, seconds, *way))} |")


if __name__ == "__main__":
    from benchmarks.ledger import saving  # The vetting processes import the application by this name.

    saving.main()
