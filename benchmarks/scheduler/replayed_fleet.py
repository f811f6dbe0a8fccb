"""How soon hundreds of workers could answer the fleet of `benchmarks.network_fleet`, tried on one machine.

    python -m benchmarks.scheduler.replayed_fleet recording.pickle --workers 500

The command, the coordinators and the ledger are real, and so are each worker's loop and tasks. A worker only
sleeps in place of computing, one thing at a time, and hands in recorded plans and proofs. So this shows what
the central roles allow. Meanwhile other engineers ask for the recording's last one-offs, one each.
"""

import asyncio
import itertools
import json
import logging
import multiprocessing
import os
import re
import resource
import secrets
import string
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import click
import msgspec
import psutil
import uvloop

from benchmarks.mixes import Cluster, command
from benchmarks.network_fleet import Group, write_fleet
from benchmarks.scheduler.accounts import CpuTimes
from benchmarks.scheduler.recording import Recorded, plan_in, recording
from benchmarks.scheduler.stand_ins import seconds_until
from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import LiveJob, Prepared, PrepareJob, decode
from rbfoundry.client import Client
from rbfoundry.cluster.clients import CatalogClient, CoordinatorClient
from rbfoundry.cluster.messages import Lead, Policy
from rbfoundry.core.problem import Problem
from rbfoundry.live import OriginPlan, run_plans
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Address, Layout
from rbfoundry.worker import jobs, pace, preparing, process
from rbfoundry.worker.offload import Offload
from rbfoundry.worker.session import LeaseOver, Session
from rbfoundry.worker.tasks import Task
from rbfoundry.worker.turns import OriginSearcher, Slice

EACH_PROCESS = 125
PRICE_SECONDS, AUDIT_SECONDS = 0.03, 1.5
OTHERS, EVERY_SECONDS = 10, 2.0
_NODE = re.compile(r"\b[c-z](?=\d{5}\b)")


class Core(Offload):
    """Sleeps in place of computing."""

    def __init__(self) -> None:
        super().__init__()
        self._busy = asyncio.Lock()

    async def spend(self, seconds: float) -> None:
        with pace.current().delegated():
            async with self._busy:
                await asyncio.sleep(seconds)


def _renamed(prepared: Recorded, question: api.Question) -> Prepared:
    text = msgspec.json.encode(decode(prepared.result, Prepared)).decode()
    return msgspec.json.decode(_NODE.sub(_NODE.search(question.network)[0], text), type=Prepared)


def add_copies(folder: Path, groups: int, copies: int) -> None:
    """Keep so many groups of the inventory, and repeat them under other names."""
    head, *rows = (folder / "fleet.csv").read_text().splitlines()
    rows, lines = [row.rpartition(",")[0] for row in rows if int(row.split(",")[0].split()[1]) < groups], []
    for letter in string.ascii_lowercase[2 : 2 + copies]:
        (folder / letter).mkdir()
        for file in (folder / "networks").iterdir():
            (folder / letter / file.name).write_text(_NODE.sub(letter, file.read_text()))
        lines += (letter + _NODE.sub(letter, row).replace("networks/", f"{letter}/") for row in rows)
    (folder / "fleet.csv").write_text("\n".join([head.rpartition(",")[0], *lines]))


def ask_alone(client: Client, group: Group, after: float, fleet: psutil.Popen) -> float | None:
    """Its wait, unless the fleet has ended by then."""
    time.sleep(after)
    if fleet.returncode is not None:
        return None
    began = time.monotonic()
    client.search(api.Question(faults=group.faults, network=group.network, max_delay=group.max_delay))
    return time.monotonic() - began


def replay(file: Path, search_seconds: float, live_seconds: float, report: dict) -> None:
    """Make this process's workers hand in what was recorded."""
    recorded = recording(file, 0, None)

    class ReplayedTask(Task):
        def _recorded(self, problem_id: str) -> Recorded:
            return recorded.plans[problem_id, self._question.limits.max_delay]

        async def _price(self, origins: list) -> None:
            await self._offload.spend(PRICE_SECONDS * sum(any(one.plans for one in o.pages) for o in origins))

        async def _slice(self, searcher: OriginSearcher) -> Slice:
            await self._offload.spend(search_seconds)
            find, *_ = plan_in(self._recorded(searcher._part.problem_id))
            searcher.note(find.costs)
            return Slice(api.Effort(0, search_seconds, 100_000, 1, 1), [find], True)

        async def _prove(self, chosen: list) -> list:
            each = [self._recorded(origin.part.problem_id) for origin, _ in chosen]
            await self._offload.spend(sum(one.seconds for one in each))
            return [plan_in(one)[1:] for one in each]

    async def prepare(job: PrepareJob, _: str, session: Session, core: Core) -> None:
        asked = [question for _, question in job.questions]
        each = [recorded.prepared[_NODE.sub("c", one.network), one.limits.max_delay] for one in asked]
        await core.spend(sum(one.seconds for one in each))
        results = tuple(map(_renamed, each, asked))
        await session.write(c.SavePrepared(session.stamp, job.id, results))

    async def run_live(job: LiveJob, nice: int, session: Session, core: Core, folder: Path) -> None:
        await jobs._texts_of(job, session)
        await core.spend(live_seconds)
        run = api.LiveRun("confirmed", session.stamp.worker, str(folder), time.time(), report)
        await session.write(jobs._saving(job, session, run))

    jobs.Task, jobs._run_live, preparing.prepare = ReplayedTask, run_live, prepare
    jobs._audit = lambda job, session, core: core.spend(AUDIT_SECONDS)


def a_live_report(file: Path, problem: Problem, folder: Path) -> dict:
    """Of a real run, since its size matters. The problem has no limit on delay."""
    recorded, plans = recording(file, 0, None), []
    for origin in decode(recorded.prepared[problem.network_text, None].result, Prepared).origins.each:
        find, *_ = plan_in(recorded.plans[origin.problem_id, None])
        plans.append(OriginPlan(tuple(origin.nodes[place] for place in find.order), find.source))
    report = run_plans(plans, problem, slowest=5.0, seed=0, folder=folder, proven=True).to_json()
    return report | {"ledger_format": jobs.FORMAT_VERSION, "plans": ["0" * 16] * len(plans)}


def stand_ins(numbers: range, layout: Layout, log: Path, file: Path, *settings) -> None:
    replay(file, *settings)
    lines, handler = log.open("a", buffering=1), logging.Handler()
    handler.emit = lambda record: lines.write(json.dumps(vars(record), default=str) + "\n")
    logging.basicConfig(level=logging.INFO, handlers=[handler])
    credentials = Credentials(layout.credentials, Role.WORKER)

    async def stand_in(number: int) -> None:
        await asyncio.sleep(0.02 * (number - numbers[0]))
        catalog, coordinator = CatalogClient(layout, credentials), CoordinatorClient(layout, credentials)
        coordinator.connect()
        host = SimpleNamespace(address=f"127.0.0.1:{number}", shard=("", 0), owner="", drop=str)
        while True:
            stamp = await catalog.submit(c.Join(f"stand-in-{number}", secrets.token_hex(8)))
            lead = Lead((await catalog.query(c.GetChanges(None, leading=False))).ledger)
            session = Session(stamp, catalog, Counter())
            try:
                await process._Shift(session, lead, coordinator, host, Core(), file.parent, Policy()).run()
            except* LeaseOver:
                click.echo(f"stand-in {number} lost its lease")

    async def run() -> None:
        await asyncio.gather(*map(stand_in, numbers))

    uvloop.run(run())


def _spread(seconds: Iterable[float]) -> str:
    ordered = sorted(seconds)
    return ", ".join(f"p{p} {ordered[p * (len(ordered) - 1) // 100]:.2f}" for p in (0, 50, 95, 100)) + " s"


@click.command(help=__doc__)
@click.argument("file", type=click.Path(path_type=Path))
@click.option("--workers", default=500)
@click.option("--groups", default=400, help="At most as many as FILE was recorded for.")
@click.option("--copies", default=1, help="Ask for each group so many times, under other names.")
@click.option("--cores", type=int, help="For making FILE, if it does not exist.  [default: all]")
@click.option("--search", default=0.5, help="The CPU-seconds of one origin's search.")
@click.option("--live", default=0.7, help="The seconds of a live run.")
@click.option(
    "--strike", type=float, help="Then kill the leader, the coordinator and a tenth of the workers."
)
def main(
    file: Path,
    workers: int,
    groups: int,
    copies: int,
    cores: int | None,
    search: float,
    live: float,
    strike: float | None,
) -> None:
    recording(file, groups, cores)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        written = write_fleet(folder, groups, 0)
        add_copies(folder, groups := groups - 2 * OTHERS, copies)
        report = a_live_report(file, written[0].problem(), folder / "live")
        data = folder / "data"
        up = json.loads(command("up", "--data", data, "--port", 0, "--json", "--workers", 1, "--no-restart"))
        stack.callback(command, "down", "--data", data)
        roles = {path.stem: psutil.Process(int(path.read_text())) for path in data.glob("run/*-*.pid")}
        roles.pop("worker-1").kill()
        addresses = (tuple(map(Address.parse, up[kind])) for kind in ("replicas", "coordinators"))
        layout = Layout(data / "credentials", *addresses)
        bounds = [0, *range(workers // 10, workers, EACH_PROCESS), workers]
        crews = []
        for first, end in itertools.pairwise(bounds):
            arguments = range(first, end), layout, folder / "jobs.log", file, search, live, report
            crews.append(multiprocessing.get_context("spawn").Process(target=stand_ins, args=arguments))
            crews[-1].start()
            stack.callback(crews[-1].kill)
        client, *others = Cluster(up["addresses"], layout.credentials).clients(1 + OTHERS)
        seconds_until(lambda: len(client.status().workers) == workers)

        line = [sys.executable, "-m", "rbfoundry", "fleet", "fleet.csv", "--json", "--unsigned"]
        began, times = time.time(), CpuTimes(roles.values())
        fleet = psutil.Popen(
            [*line, f"--cluster={','.join(up['addresses'])}"],
            cwd=folder,
            env=os.environ | {"RBFOUNDRY_TOKEN": client.token},
            stdout=subprocess.DEVNULL,
        )
        moments = (EVERY_SECONDS * number for number in range(1, 1 + OTHERS))
        pool = stack.enter_context(ThreadPoolExecutor(OTHERS))
        waits = pool.map(partial(ask_alone, fleet=fleet), others, written[groups + 1 :: 2], moments)
        while fleet.poll() is None:
            times.read([fleet])
            if strike is not None and time.time() >= began + strike:
                times.read(roles.values())
                strike, status = None, client.status()
                leaders = [one for one in status.replicas if one.leader]
                leaders += [one for one in status.coordinators if one.state == "active"]
                for victim in crews[0], *(roles.pop(one.name) for one in leaders):
                    victim.kill()
            time.sleep(0.1)
        ended = time.time()
        times.read([one for role in roles.values() for one in (role, *role.children(recursive=True))])
        requests, logged = [], list(map(json.loads, (folder / "jobs.log").read_text().splitlines()))
        while page := client.requests(
            client.whoami().name, limit=100, before=requests[-1].id if requests else None
        ):
            requests += page
    if fleet.returncode:
        raise click.ClickException(f"the command exited with {fleet.returncode}")
    for name in "submitted", "finished":
        click.echo(f"{name}: {_spread(getattr(request, name) - began for request in requests)}")
    kinds, stages = defaultdict(list), defaultdict(list)
    for entry in (entry for entry in logged if began < entry["created"] < ended):
        if "seconds" in entry and "job" in entry:
            kinds[entry["job"].partition("/")[0], entry["msg"]].append(entry)
        for stage, seconds in entry.get("stages", {}).items():
            stages[stage].append(seconds)
    for (kind, ending), some in kinds.items():
        starts = _spread(one["created"] - one["seconds"] - began for one in some)
        click.echo(
            f"{len(some)} {kind}, {ending}. Began: {starts}. Took: {_spread(one['seconds'] for one in some)}"
        )
    for stage, seconds in stages.items():
        click.echo(f"{len(seconds)} tasks' {stage}: {_spread(seconds)}")
    click.echo(f"other engineers waited: {', '.join(f'{wait:.1f}' for wait in waits if wait)} s")
    click.echo(f"{times}\n{groups * copies} groups on {workers} workers in {ended - began:.1f} s")


if __name__ == "__main__":
    main()
