"""Verdicts are saved flat out while some followers apply slowly. Then the leader is killed.

It prints each replica's lag and memory every ten seconds, and checks the ledger's content at the end.
"""

import asyncio
import multiprocessing
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click
import psutil
import uvloop

from benchmarks.ledger.load import Bench, real_verdicts
from rbfoundry import api
from rbfoundry.catalog import commands
from rbfoundry.catalog.application import Catalog
from rbfoundry.ledger.state import State
from testbed.ledger.rig import ALL, Rig

WRITERS = 8
SLOW_BYTES_A_SECOND = 3e6
"""With the real work on top, about 10,000 verdicts a second."""


def apply_slowly() -> None:
    apply = State.apply

    def slowly(state, *entries):
        time.sleep(sum(len(entry.body) for entry in entries) / SLOW_BYTES_A_SECOND)
        return apply(state, *entries)

    State.apply = slowly


@click.command(help=__doc__)
@click.option("--slow", default=3, type=click.IntRange(0, 4), show_default=True, help="Slow followers.")
@click.option("--verdicts", default=900_000, show_default=True)
def main(slow: int, verdicts: int) -> None:
    async def run(bench: Bench) -> None:
        rig, ledger = bench.rig, bench.client.ledger
        loading = asyncio.create_task(bench.load("flat out", verdicts, 0))
        while not loading.done():
            await asyncio.wait([loading], timeout=10)
            health = await ledger.health()
            lags = [replica.commit - replica.applied for replica in health.replicas]
            memory = [psutil.Process(rig.processes[number].pid).memory_info().rss >> 20 for number in ALL]
            print(f"entries to apply {lags}, MiB of memory {memory}", flush=True)
        await loading
        rig.kill(health.leader)
        struck, question = time.monotonic(), api.Question(5, ("crash:1",), 20)
        await bench.client.submit(commands.Submit("request", "engineer", question, None))
        print(f"leader killed: writes resumed after {time.monotonic() - struck:.2f} s")
        await bench.look_up(100)
        ledger.close()

    samples = real_verdicts()
    with (
        tempfile.TemporaryDirectory() as data,
        Rig(Path(data), Catalog()) as rig,
        ProcessPoolExecutor(WRITERS, multiprocessing.get_context("forkserver")) as pool,
    ):
        for number in ALL:  # A new ledger elects replica 1.
            rig.start(number, prepare=apply_slowly if 1 < number <= 1 + slow else None)
        uvloop.run(run(Bench(rig, pool, WRITERS, samples)))


if __name__ == "__main__":
    main()
