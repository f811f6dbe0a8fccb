"""What hundreds of workers cost the coordinator, the ledger and the learner, on one machine.

    python -m benchmarks.crowd --workers 500

The workers are real but for their searches, which are replaced by a sleep and real verdicts under new keys.
So this says nothing of how much is found, or of how often checks repeat.
"""

import asyncio
import multiprocessing
import socket
import time
from collections.abc import Callable
from itertools import islice
from pathlib import Path
from typing import Any

import click
import msgspec
import psutil
import uvloop

from benchmarks.ledger_load import new_verdicts, real_verdicts
from benchmarks.waits import Bench, Meter
from rbfoundry.catalog.records import VerdictRecord
from rbfoundry.net.layout import Address, Layout
from rbfoundry.search.goal import Harvest
from rbfoundry.system.processes import allow_many_files
from rbfoundry.worker import searching
from rbfoundry.worker.apart import Apart
from rbfoundry.worker.process import Worker

SLICE_SECONDS = 0.1


def stand_in(layout: Layout, names: list[str], samples: list[VerdictRecord], rate: float) -> None:
    verdicts = new_verdicts(names[0], samples)

    def run_slice(search: searching.Search) -> tuple[Harvest, list[VerdictRecord]]:
        search._advice.clear()
        return Harvest(), list(islice(verdicts, round(rate * SLICE_SECONDS * search._session.audits)))

    async def after_a_sleep(_: Apart, compute: Callable[[], Any]) -> Any:
        await asyncio.sleep(SLICE_SECONDS)
        return compute()

    async def run() -> None:
        async with asyncio.TaskGroup() as workers:
            for name in names:
                worker = Worker(name, layout, layout.credentials.parent)
                workers.create_task(worker.run(socket.create_server(("127.0.0.1", 0)), "127.0.0.1", 1 << 24))

    searching.Search._slice, Apart.on_thread = run_slice, after_a_sleep
    uvloop.run(run())


def read_layout(data: Path) -> Layout:
    running = msgspec.json.decode((data / "run" / "cluster.json").read_bytes())
    replicas, coordinators = (
        tuple(map(Address.parse, running[role])) for role in ("replicas", "coordinators")
    )
    return Layout(data / "credentials", replicas, coordinators)


@click.command(help=__doc__)
@click.option("--workers", default=500)
@click.option("--processes", default=10, help="That hold the workers.")
@click.option("--rate", default=80.0, help="Verdicts a second from each.")
@click.option("--seconds", default=20.0)
def main(workers: int, processes: int, rate: float, seconds: float) -> None:
    allow_many_files()
    bench, samples = Bench(1, 0, 0, 3600, seconds, None), real_verdicts()
    with bench.cluster() as cluster, cluster.client() as client:
        layout, names = read_layout(cluster.credentials.parent), [f"w{number}" for number in range(workers)]
        with multiprocessing.Pool(processes) as pool:
            for first in range(processes):
                pool.apply_async(
                    stand_in, (layout, names[first::processes], samples, rate), error_callback=print
                )
            while len((status := client.status()).workers) < workers:
                time.sleep(0.5)
            leader = next(replica.name for replica in status.replicas if replica.leader)
            roles = {name: psutil.Process(cluster.pid(name)) for name in (leader, "coordinator-1", "learner")}
            ids = [client.submit(question).id for question in bench.tight(10, "rate")]
            for process in roles.values():
                process.cpu_percent()
            meter, end, reads = Meter(client), time.monotonic() + seconds, []
            while (asked := time.monotonic()) < end:
                client.request(ids[0])
                reads.append(time.monotonic() - asked)
                time.sleep(0.05)
            cores = {name: process.cpu_percent() / 100 for name, process in roles.items()}
            figures, status = meter.rates(), client.status()
    reads.sort()
    click.echo(f"{figures['verdicts_a_minute']:,.0f} verdicts a minute from {len(status.workers)} workers")
    click.echo(f"cores: {', '.join(f'{name} {used:.2f}' for name, used in cores.items())}")
    click.echo(f"reading a request: median {reads[len(reads) // 2]:.3f} s, worst {reads[-1]:.3f} s")
    click.echo(
        f"the learner is {status.learner.behind:,} behind; {status.counts.expired_lease} verdicts were stale"
    )


if __name__ == "__main__":
    main()
