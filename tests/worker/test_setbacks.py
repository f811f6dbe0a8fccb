"""A worker saves only what describes a protocol, and says truly how it and its jobs are getting on."""

import asyncio
import gc
import os
import signal
import time
from collections import Counter
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec import msgpack

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import AuditJob, CheckJob, ReproveJob, ResizeJob, text_digest
from rbfoundry.cluster import timing
from rbfoundry.cluster.messages import Advice, JobOrder, Lead, Orders, Policy, Polled
from rbfoundry.core.problem import Problem
from rbfoundry.core.verdict import Reason
from rbfoundry.live import runner
from rbfoundry.search.searcher import Searcher
from rbfoundry.worker import jobs, pace, process, proving
from rbfoundry.worker.offload import Offload
from rbfoundry.worker.searching import WorkerSearch
from rbfoundry.worker.session import Session
from testbed.known import source
from tests.catalog.bench import LIAR, evidence, live_job, order_for, proved
from tests.worker.stand_ins import Catalog

BRACHA = evidence("bracha")


def shift(catalog, coordinator=None, epoch=1):
    host = SimpleNamespace(address="here:1", shard=("", 0), owner="", checkpoints={})
    return process._Shift(catalog.session(), Lead("l", epoch), coordinator, host, Offload(), Path(), Policy())


def test_a_pause_does_not_use_up_a_rechecks_time(monkeypatch):
    clock, reads = time.monotonic, iter(range(10**9))
    monkeypatch.setattr(time, "monotonic", lambda: clock() + 700 * min(next(reads), 1))
    assert proving.recheck_within(BRACHA.verdict, 600).outcome == "verified"


def test_a_recheck_stops_when_it_has_used_up_its_cpu_time(monkeypatch):
    monkeypatch.setattr(proving, "recheck", lambda *_, **__: sum(1 for _ in iter(int, 1)))
    assert proving.recheck_within(BRACHA.verdict, 0.05).outcome == "inconclusive"


def test_a_proof_to_redo_that_is_not_decided_stays_queued(monkeypatch):
    catalog = Catalog()
    catalog.offer(BRACHA)
    catalog.do(c.Restored("origin"), "operator")
    (job,) = catalog.jobs
    recheck = proving.recheck
    monkeypatch.setattr(proving, "recheck", lambda *given, **_: recheck(*given, seconds=0))
    assert isinstance(job, ReproveJob)
    assert (catalog.work(job).setback, catalog.jobs) == ("unable", [job])


@pytest.mark.parametrize("reason", [Reason.MEMORY_LIMIT, Reason.ERROR, Reason.UNBALANCED])
def test_a_check_to_redo_that_is_not_decided_stays_queued(monkeypatch, reason):
    catalog, own = Catalog(), evidence("bracha", note=None)
    catalog.do(c.SubmitCheck(CheckJob("k", "ada", api.CheckQuestion(own.verdict.source, 7, "byzantine:1"))))
    catalog.do(c.SaveCheck(catalog.stamp, "k", own.verdict.body, own))
    catalog.do(c.Restored("origin"), "operator")
    (job,) = catalog.jobs
    full = proving.evidence_of(own.verdict.source, own.verdict.result().doubted(reason, ""), None)
    with monkeypatch.context() as patch:
        patch.setattr(proving.Prover, "evidence", AsyncMock(return_value=full))
        assert (catalog.work(job).setback, catalog.ask(c.GetCheck("k")).state) == ("unable", "queued")
    catalog.work(job)
    assert catalog.ask(c.GetCheck("k")).result().outcome == "verified"


def test_a_check_that_was_decided_is_redone_without_its_limit_on_states():
    catalog, own = Catalog(), evidence("bracha", note=None)
    question = api.CheckQuestion(own.verdict.source, 7, "byzantine:1", max_states=1)
    catalog.do(c.SubmitCheck(CheckJob("k", "ada", question)))
    catalog.do(c.SaveCheck(catalog.stamp, "k", own.verdict.body, own))
    catalog.do(c.Restored("origin"), "operator")
    catalog.work(*catalog.jobs)
    assert catalog.ask(c.GetCheck("k")).result().outcome == "verified"


def test_a_child_that_fails_before_it_computes_does_not_count_against_its_job(monkeypatch):
    monkeypatch.setattr("rbfoundry.system.processes._become", lambda _: os.close(-1))
    assert Catalog().work(ResizeJob("resize/x", (), Problem.of_models((LIAR,)))).setback == "unable"


def test_a_live_run_that_does_not_finish_is_handed_back_with_its_reason(monkeypatch, tmp_path):
    catalog = Catalog()
    catalog.offer(BRACHA)
    result = {"outcome": "unfinished", "reason": "a node was lost", "seconds": 1}
    monkeypatch.setattr("rbfoundry.live.runner.run_alone", lambda _: msgpack.encode(result))
    report = catalog.work(live_job(BRACHA), tmp_path)
    assert (report.setback, "a node was lost" in report.why, catalog.counts.live_runs) == ("unable", True, 0)


async def test_a_live_run_that_needs_more_than_the_usual_time_finishes_in_the_end(monkeypatch, tmp_path):
    def slow(request):
        seconds = msgpack.decode(request, type=runner.Job).seconds
        outcome = "confirmed" if seconds > 1000 else "unfinished"
        return msgpack.encode(
            {"outcome": outcome, "reason": "", "seconds": min(seconds, 1000), "drills": 8000}
        )

    monkeypatch.setattr(runner, "run_alone", slow)
    catalog = Catalog()
    catalog.offer(BRACHA)
    session, prover = catalog.session(), proving.Prover("worker", None, None, Offload())
    order = JobOrder(live_job(BRACHA), 1)
    setbacks = [(await jobs.do(order, session, prover, tmp_path, {})).setback for _ in range(5)]
    assert (setbacks, catalog.counts.live_runs) == ([*["unable"] * 4, None], 1)


def test_an_audit_of_long_texts_is_saved_in_pieces():
    catalog, padding = Catalog(), ("#" * 99 + "\n") * 2400
    for n in range(4, 16):
        catalog.save(proved(padding + source("eager"), LIAR.parse(n, "crash:0")).verdict)
    catalog.do(c.StartAudit("a"))
    catalog.work(AuditJob("audit/a/0", "a", 0, 12))
    assert catalog.ask(c.GetAudit("a")).done
    assert catalog.largest < 1.5 * jobs.AUDIT_BYTES


def test_a_worker_stays_stalled_after_its_job_has_gone_until_the_ledger_answers(monkeypatch):
    monkeypatch.setattr(timing, "OVERDUE_POLL", 0)
    monkeypatch.setattr(timing, "HOLD", 0)

    async def run():
        healed = asyncio.Event()
        ledger = SimpleNamespace(followers=SimpleNamespace(reach=healed.wait))
        session = Session(None, SimpleNamespace(query=lambda _: healed.wait(), ledger=ledger), Counter())
        asking = asyncio.create_task(session.query(c.GetCheck("k")))
        for _ in range(10):  # Turns, since one sleep may end before the call's own timer has run.
            await asyncio.sleep(0.001)
        assert session.is_stalled
        asking.cancel()
        await asyncio.sleep(0.01)
        assert session.is_stalled
        healed.set()
        await asyncio.sleep(0.01)
        assert not session.is_stalled

    asyncio.run(run())


@pytest.mark.parametrize("stopped", [False, True])
def test_a_job_advances_only_while_its_child_computes(stopped):
    def compute():
        os.kill(os.getpid(), signal.SIGSTOP) if stopped else any(iter(int, 1))

    async def run():
        pace.adopt(own := pace.Pace())
        child = asyncio.create_task(Offload().in_child("test", compute, None))
        while (seen := own.read())[stopped] < 0.3:
            await asyncio.sleep(0.02)
        child.cancel()
        return seen

    computed, _ = asyncio.run(run())
    assert (computed < 0.3) == stopped


@pytest.mark.parametrize(("share", "stands_still"), [(0.002, True), (0.05, False)])
def test_nodes_that_only_idle_beside_a_paused_one_do_not_advance_their_run(monkeypatch, share, stands_still):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    runner = Mock(children=lambda recursive: ["nodes"])
    monkeypatch.setattr(pace, "time", clock)
    monkeypatch.setattr(pace.psutil, "Process", lambda pid: runner)
    monkeypatch.setattr(pace, "_cpu_seconds", lambda one: round(1 + share * clock.now * (one == "nodes"), 2))
    with (own := pace.Pace()).watching(1):
        for clock.now in range(41):
            _, still = own.read()
    assert (still > 30) == stands_still


def test_a_worker_obeys_no_coordinator_older_than_one_it_has_heard_of():
    order = order_for(Problem.named("crash:1/04"), 1, 0, Advice())

    class Deposed:
        async def call(self, poll, *_):
            assert poll.lead.epoch == 2
            return Polled(5, Orders(order), epoch=1)

    worker = shift(Catalog(), Deposed(), epoch=2)
    asyncio.run(worker._poll())
    assert worker._orders == Orders()


async def test_a_worker_says_that_it_is_deaf_until_a_poll_is_answered():
    worker = shift(Catalog(), SimpleNamespace(call=AsyncMock(return_value=Polled(0))))
    assert not worker._heartbeat().deaf
    worker._answered_at -= timing.SILENT + 1
    assert worker._heartbeat().deaf
    await worker._poll()
    assert not worker._heartbeat().deaf


def test_a_worker_that_cannot_start_a_thread_says_so(monkeypatch):
    monkeypatch.setattr("threading.Thread.start", Mock(side_effect=RuntimeError("can't start new thread")))

    async def run():
        worker = shift(Catalog())
        async with worker._tasks:
            worker._orders = Orders(order_for(Problem.named("crash:1/04"), 1, 0, Advice()))
            worker._direct_searches()
        monkeypatch.undo()
        return worker._heartbeat().stalled

    assert "thread" in asyncio.run(run())


def test_a_search_that_is_dropped_gives_up_its_memory():
    async def run():
        worker = shift(Catalog())
        async with worker._tasks:
            worker._orders = Orders(order_for(Problem.named("byzantine:2/09"), 1, 0, Advice()))
            worker._direct_searches()
            await worker._news.wait()
            worker._searches.pop("byzantine:2/09").end()

    gc.collect()
    gc.disable()
    try:
        before = sum(isinstance(one, Searcher) for one in gc.get_objects())
        asyncio.run(run())
        assert sum(isinstance(one, Searcher) for one in gc.get_objects()) == before
    finally:
        gc.enable()


def test_a_find_that_was_rejected_before_it_was_made_bars_no_other():
    every_digest = tuple("0123456789abcdef")

    async def run():
        news = asyncio.Event()
        search = WorkerSearch(
            order_for(Problem.named("crash:1/05"), 1, 0, Advice()),
            Catalog().session(),
            Offload(),
            news.set,
        )
        search.resume(Advice(rejected=every_digest, targets=((99, None),)), Policy())
        running = asyncio.create_task(search.run())
        while await news.wait() and not (work := search.take_work()).finds:
            news.clear()
        search.end()
        await running
        assert text_digest(work.finds[0].source).startswith(every_digest)
        return search._searcher._referee.front.points

    assert not asyncio.run(run())


async def test_a_search_that_raises_is_reported_and_not_started_again_at_once(monkeypatch):
    async def fail(_):
        raise ValueError("it is broken")

    monkeypatch.setattr(process.WorkerSearch, "run", fail)
    monkeypatch.setattr(process, "RETRY_SEARCH_SECONDS", 600)
    worker, started = shift(Catalog()), []
    worker._tasks = SimpleNamespace(create_task=lambda work: started.append(asyncio.create_task(work)))
    worker._orders = Orders(order_for(Problem.of_size(7, ["crash:1"]), None, 0, Advice()))
    for errors in {"crash:1/07": "ValueError: it is broken"}, {}:
        worker._direct_searches()
        await asyncio.sleep(0)
        assert (worker._heartbeat().errors, len(started)) == (errors, 1)
    started[0].cancel()
