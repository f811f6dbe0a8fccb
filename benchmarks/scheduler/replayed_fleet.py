"""How soon hundreds of workers could answer the fleet of `benchmarks.network_fleet`, tried on one machine.

    python -m benchmarks.scheduler.replayed_fleet recording.pickle --workers 500

The command, the coordinators and the ledger are real, and so is each worker's loop. A worker only sleeps in
place of computing, and hands in recorded plans and proofs. So this shows what the central roles allow.
"""

import asyncio
import json
import multiprocessing
import os
import resource
import secrets
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace

import click
import psutil
import uvloop

from benchmarks.mixes import Cluster, command
from benchmarks.network_fleet import write_fleet
from benchmarks.scheduler.accounts import CpuTimes
from benchmarks.scheduler.recording import Recorded, recording
from benchmarks.scheduler.stand_ins import seconds_until
from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import Evidence, LiveJob, PriceJob, ProveJob, decode, plan_digest
from rbfoundry.net.clients import CatalogClient, CoordinatorClient
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Address, Layout
from rbfoundry.net.messages import Find, JobOrder, JobReport, Lead, Policy, Work
from rbfoundry.worker import jobs, process
from rbfoundry.worker.offload import Offload
from rbfoundry.worker.plans import starts_for
from rbfoundry.worker.searching import WorkerSearch
from rbfoundry.worker.session import Session

EACH_PROCESS = 170
FOUND_AT = 0.2, 2.6
"""The seconds of search after which its plans are found. The last earns a search the usual time."""
PRICE_SECONDS, LIVE_SECONDS = 0.1, 1.5
_recorded: dict[tuple[str, int | None], list[Recorded]] = {}
_proofs: dict[tuple[str, str, tuple[int, ...]], Recorded] = {}


class ReplayedSearch(WorkerSearch):
    _spent = _counted_at = 0.0

    def __init__(self, order, *others) -> None:
        super().__init__(order, *others)
        self._problem_id = order.problem_id

    def _count(self) -> None:
        seconds, self._counted_at = (time.monotonic() - self._counted_at) * self._running, time.monotonic()
        self._spent += seconds
        self._effort += api.Effort(0, seconds, int(1e5 * seconds))

    def resume(self, advice, policy) -> None:
        self._count()
        super().resume(advice, policy)

    def take_work(self) -> Work | None:
        self._count()
        return super().take_work()

    async def run(self) -> None:
        advice = self._told[0]
        recorded = _recorded[self._problem_id, advice.targets[0][1]] if advice.targets else []
        for due, one in zip(FOUND_AT[-len(recorded) :], recorded, strict=False):
            while self._spent < due and not self._ended:
                await asyncio.sleep(max(due - self._spent, 0.1))
                self._count()
            find = decode(one.find, Find)
            if all(find.costs[0] < bar[0] for bar in self._told[0].bars):
                self._gather(api.Effort(), [find], [])


async def replay(order: JobOrder, session: Session, *_: object) -> JobReport:
    match job := order.job:
        case PriceJob():
            await session.query(starts_for(job))
            await asyncio.sleep(PRICE_SECONDS)
        case ProveJob():
            one = _proofs[job.problem_id, job.source, job.order]
            listed = decode(one.listing, c.PlanListing)
            await session.query(c.IsProven(plan_digest(listed.key, job.source)))
            with process.pace.current().delegated():
                await asyncio.sleep(one.seconds)
            receipt = await session.write(
                c.Offer(session.stamp, (decode(one.evidence, Evidence),), plan=listed)
            )
            return JobReport(order.handed, done=True, version=receipt.version)
        case LiveJob():
            for digest in {plan.digest for plan in job.texts}:
                await session.query(c.GetText(digest))
            await asyncio.sleep(LIVE_SECONDS)
            await session.write(
                jobs._saving(
                    job, session, api.LiveRun("confirmed", "stand-in", "", time.time(), {"findings": []})
                )
            )
        case _:
            await asyncio.sleep(LIVE_SECONDS)
    return JobReport(order.handed, done=True)


def stand_ins(numbers: range, layout: Layout, file: Path) -> None:
    _recorded.update(recording(file, 0, None))
    for (problem_id, _), some in _recorded.items():
        _proofs.update(
            {(problem_id, (find := decode(one.find, Find)).source, find.order): one for one in some}
        )
    process.WorkerSearch, jobs.do, process.gc = ReplayedSearch, replay, SimpleNamespace(collect=int)
    credentials = Credentials(layout.credentials, Role.WORKER)

    async def stand_in(number: int) -> None:
        await asyncio.sleep(0.02 * (number - numbers[0]))
        catalog, coordinator = CatalogClient(layout, credentials), CoordinatorClient(layout, credentials)
        session = Session(
            await catalog.submit(c.Join(f"stand-in-{number}", secrets.token_hex(8))), catalog, Counter()
        )
        lead = Lead((await catalog.query(c.GetChanges(None, leading=False))).ledger)
        host = SimpleNamespace(address=f"127.0.0.1:{number}", shard=("", 0), owner="", drop=str)
        await process._Shift(session, lead, coordinator, host, Offload(), file.parent, Policy()).run()

    async def run() -> None:
        await asyncio.gather(*map(stand_in, numbers))

    uvloop.run(run())


@click.command(help=__doc__)
@click.argument("file", type=click.Path(path_type=Path))
@click.option("--workers", default=500)
@click.option("--groups", default=400, help="At most as many as FILE was recorded for.")
@click.option("--cores", type=int, help="For making FILE, if it does not exist.  [default: all]")
def main(file: Path, workers: int, groups: int, cores: int | None) -> None:
    recording(file, groups, cores)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        write_fleet(folder, groups, 0)
        data = folder / "data"
        up = json.loads(command("up", "--data", data, "--port", 0, "--json", "--workers", 1, "--no-restart"))
        stack.callback(command, "down", "--data", data)
        roles = {path.stem: psutil.Process(int(path.read_text())) for path in data.glob("run/*-*.pid")}
        roles.pop("worker-1").kill()
        addresses = (tuple(map(Address.parse, up[kind])) for kind in ("replicas", "coordinators"))
        layout = Layout(data / "credentials", *addresses)
        for first in range(0, workers, EACH_PROCESS):
            arguments = range(first, min(first + EACH_PROCESS, workers)), layout, file
            (some := multiprocessing.get_context("spawn").Process(target=stand_ins, args=arguments)).start()
            stack.callback(some.kill)
        (client,) = Cluster(up["addresses"], layout.credentials).clients(1)
        seconds_until(lambda: len(client.status().workers) == workers)

        line = [sys.executable, "-m", "rbfoundry", "fleet", "fleet.csv", "--json"]
        began, times = time.time(), CpuTimes(roles.values())
        fleet = psutil.Popen(
            [*line, f"--cluster={','.join(up['addresses'])}"],
            cwd=folder,
            env=os.environ | {"RBFOUNDRY_TOKEN": client.token},
            stdout=subprocess.DEVNULL,
        )
        while fleet.poll() is None:
            times.read([fleet])
            time.sleep(0.1)
        ended = time.time()
        times.read([one for role in roles.values() for one in (role, *role.children())])
        requests = client.requests(limit=groups)
    if fleet.returncode:
        raise click.ClickException(f"the command exited with {fleet.returncode}")
    for name in "submitted", "finished":
        moments = sorted(getattr(request, name) - began for request in requests)
        shown = (
            f"{share:.0%} at {moments[int(share * (len(moments) - 1))]:.1f}" for share in (0, 0.5, 0.95, 1)
        )
        click.echo(f"{name}: {', '.join(shown)} s")
    click.echo(f"{times}\n{groups} groups on {workers} workers in {ended - began:.1f} s")


if __name__ == "__main__":
    main()
