"""Stand-in workers, with a real worker's loop, lease, tasks, reads and writes.

A stand-in sleeps in place of computing, on a core of its own, and hands in recorded plans and proofs.
"""

import asyncio
import json
import logging
import re
import secrets
import time
from collections import Counter
from pathlib import Path
from random import Random
from types import SimpleNamespace

import click
import uvloop
from msgspec.structs import replace

from benchmarks.scheduler.recording import Recorded, Recording, plan_in, recording
from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import LiveJob, Prepared, PrepareJob, ProblemJob, decode
from rbfoundry.cluster.clients import CatalogClient, CoordinatorClient
from rbfoundry.cluster.messages import JobOrder, JobReport, Lead, Policy, Poll
from rbfoundry.core.problem import Problem
from rbfoundry.live import OriginPlan, run_plans
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Layout
from rbfoundry.worker import jobs, pace, preparing, process
from rbfoundry.worker.offload import Offload
from rbfoundry.worker.session import LeaseOver, Session
from rbfoundry.worker.tasks import Task
from rbfoundry.worker.turns import OriginSearcher, Slice

PRICE_SECONDS, OTHER_SECONDS = 0.03, 1.5
SHARED_SECONDS = 0.2
"""The jobs of one worker take turns of this length."""
SPREAD, LONGEST = 0.7, 5.0
"""The searches' lengths are log-normal, up to so many times their median."""
_NODE, _PREFIX = re.compile(r"\b[a-e][1-5]\b"), re.compile(r"\bgroup\d+_")
_log = logging.getLogger(__name__)


class Core(Offload):
    """Sleeps in place of computing."""

    def __init__(self) -> None:
        super().__init__()
        self._busy = asyncio.Lock()

    async def spend(self, seconds: float) -> None:
        if seconds:
            _log.info("computed", extra={"computed": seconds})
        with pace.current().delegated():
            while seconds > 0:
                async with self._busy:
                    await asyncio.sleep(min(seconds, SHARED_SECONDS))
                seconds -= SHARED_SECONDS


def renamed(design: api.Question, group: int) -> api.Question:
    """The design under names that only this group has."""
    return replace(design, network=_NODE.sub(rf"group{group}_\g<0>", design.network))


def _preparation(recorded: Recording, question: api.Question) -> tuple[Prepared, float]:
    prefix = found[0] if (found := _PREFIX.search(question.network)) else ""
    result, seconds = recorded.prepared[_PREFIX.sub("", question.network), question.limits.max_delay]
    origins = (prepared := decode(result, Prepared)).origins
    each = tuple(replace(one, nodes=tuple(prefix + node for node in one.nodes)) for one in origins.each)
    origins = replace(origins, each=each, nodes=tuple(prefix + node for node in origins.nodes))
    return replace(prepared, origins=origins), seconds


def replay(file: Path, search_seconds: float, live_seconds: float, report: dict) -> None:
    """Make this process's workers hand in what was recorded."""
    recorded = recording(file, 0, None)

    class ReplayedTask(Task):
        def _recorded(self, problem_id: str) -> Recorded:
            return recorded.plans[problem_id, self._question.limits.max_delay]

        async def _price(self, origins: list) -> None:
            await self._offload.spend(PRICE_SECONDS * sum(bool(one.starts.plans) for one in origins))

        async def _slice(self, searcher: OriginSearcher) -> Slice:
            name = searcher._part.problem_id
            seconds = search_seconds * min(Random(name).lognormvariate(0, SPREAD), LONGEST)
            await self._offload.spend(seconds)
            find, *_ = plan_in(self._recorded(name))
            searcher.note(find.costs)
            return Slice(api.Effort(0, seconds, 100_000, 1, 1), [find], True)

        async def _prove(self, chosen: list) -> list:
            each = [self._recorded(origin.part.problem_id) for origin, _ in chosen]
            await self._offload.spend(sum(one.seconds for one in each))
            return [plan_in(one)[1:] for one in each]

    async def prepare(job: PrepareJob, _: str, session: Session, core: Core) -> None:
        results, seconds = zip(*(_preparation(recorded, one) for _, one in job.questions), strict=True)
        await core.spend(sum(seconds))
        await session.write(c.SavePrepared(session.stamp, job.id, results))

    async def run_live(job: LiveJob, nice: int, session: Session, core: Core, folder: Path) -> None:
        sources, nodes = await jobs._texts_of(job, session), job.problem.ranks
        await core.spend(live_seconds)
        plans = [api.LiveRun.placed_name(nodes, one.ranks, sources[one.digest]) for one in job.texts]
        own = {"nodes": list(nodes), "plans": plans, "design": job.problem.design if nodes else ""}
        run = api.LiveRun("confirmed", session.stamp.worker, str(folder), time.time(), report | own)
        await session.write(jobs._saving(job, session, run))

    async def only_networks(order: JobOrder, *more, do=jobs.do) -> JobReport:
        if isinstance(order.job, ProblemJob):
            await asyncio.sleep(OTHER_SECONDS)
            order = replace(order, give_up="a stand-in searches no size")
        return await do(order, *more)

    def counted(shift: process._Shift, heartbeat=process._Shift._heartbeat) -> Poll:
        _log.info("polled")
        return heartbeat(shift)

    process._Shift._heartbeat = counted
    jobs.do, process._Shift._direct_searches = only_networks, lambda shift: None
    jobs.Task, jobs._run_live, preparing.prepare = ReplayedTask, run_live, prepare
    jobs._audit = lambda job, session, core: asyncio.sleep(OTHER_SECONDS)


def a_live_report(file: Path, problem: Problem, folder: Path) -> dict:
    """Of a real run, since its size matters. The problem has no limit on delay."""
    recorded, plans = recording(file, 0, None), []
    for origin in decode(recorded.prepared[problem.network_text, None].result, Prepared).origins.each:
        find, *_ = plan_in(recorded.plans[origin.problem_id, None])
        plans.append(OriginPlan(tuple(origin.nodes[place] for place in find.order), find.source))
    report = run_plans(plans, problem, slowest=5.0, seed=0, folder=folder, proven=True).to_json()
    return report | {"ledger_format": jobs.FORMAT_VERSION}


def stand_ins(numbers: range, layout: Layout, log: Path, file: Path, *settings) -> None:
    replay(file, *settings)
    lines, handler = log.open("a", buffering=1), logging.Handler()
    usual = vars(logging.makeLogRecord({})).keys() - {"msg", "created"}

    def emit(record: logging.LogRecord) -> None:
        entry = {name: value for name, value in vars(record).items() if name not in usual}
        lines.write(json.dumps(entry, default=str) + "\n")

    handler.emit = emit
    logging.basicConfig(level=logging.INFO, handlers=[handler])
    credentials = Credentials(layout.credentials, Role.WORKER)

    async def stand_in(number: int) -> None:
        await asyncio.sleep(0.02 * (number - numbers[0]))
        catalog, coordinator = CatalogClient(layout, credentials), CoordinatorClient(layout, credentials)
        coordinator.connect()
        host = SimpleNamespace(
            address=f"127.0.0.1:{number}", shard=("", 0), owner="", drop=str, checkpoints={}
        )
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
