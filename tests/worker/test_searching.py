"""A real search on one worker, and its jobs, with the ledger replaced by a list."""

import asyncio
from dataclasses import replace

import pytest
from msgspec import structs

from rbfoundry.catalog import commands as c
from rbfoundry.catalog.atlas.resizing import resizes
from rbfoundry.catalog.records import Indexed, ResizeJob
from rbfoundry.catalog.verdicts.admission import flaw_in_depth, require_fit_to_offer
from rbfoundry.cluster.messages import Advice, JobOrder, Policy
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.language.parse import parse
from rbfoundry.language.resize import resized, savings
from rbfoundry.worker import jobs, session
from rbfoundry.worker.offload import Offload
from rbfoundry.worker.proving import Prover
from rbfoundry.worker.searching import WorkerSearch
from testbed.known import source
from testbed.records import RECORDS
from tests.catalog.bench import committee, evidence, order_for, proof_job
from tests.worker.stand_ins import Catalog, Ledger, session_on


def do(ledger, job, give_up=""):
    async def run():
        prover = Prover("worker", None, None, Offload())
        return await jobs.do(JobOrder(job, 1, give_up, awaited=True), session_on(ledger), prover, None, {})

    return asyncio.run(run())


def test_a_find_is_reported_until_it_is_heard_and_again_to_a_new_coordinator():
    ledger = Ledger()

    async def run():
        own, news = session_on(ledger), asyncio.Event()
        search = WorkerSearch(
            order_for(Problem.named("byzantine:1/05"), 1, 0, Advice()), own, Offload(), news.set
        )
        search.resume(Advice(targets=((40, None),)), Policy())
        saving, running = asyncio.create_task(own.save_batches()), asyncio.create_task(search.run())
        while await news.wait() and not (first := search.take_work()).finds:
            news.clear()
        search.end()
        await running
        again = search.take_work()
        assert first.effort.cpu_seconds > 0
        assert again.finds[: len(first.finds)] == first.finds
        search.heard(again)
        assert search.take_work() is None
        search.repeat_finds()
        assert search.take_work().finds == again.finds
        while own._unsaved:
            await asyncio.sleep(0.01)
        saving.cancel()
        return first.finds[0]

    find = asyncio.run(run())
    assert [flaw_in_depth(record) for record in ledger.saved] == [None] * len(ledger.saved)
    assert do(ledger, proof_job("p", find.source, Model(5, liars=1), quick=True)).version == 7
    require_fit_to_offer(ledger.offers[0])
    assert (ledger.offers[0][0].recheck.outcome, ledger.offers[0][0].recheck.messages) == (
        "verified",
        find.costs[0],
    )


@pytest.mark.parametrize(("bars", "proved"), [((), [24]), (((25, 2),), [24]), (((24, 2),), [])])
def test_one_job_resizes_protocols_and_proves_those_that_nothing_beats(bars, proved):
    catalog, model = Catalog(), Model(9, liars=1)
    sources = (committee(7, core=5), 7), (committee(5), 5)
    report = catalog.work(ResizeJob("r", sources, problem := Problem.of_models((model,)), bars=bars))
    state = catalog.ask(c.GetChanges(None, (problem.family,))).problems.get(problem.id)
    assert [(one.entry.cost, one.entry.grown) for one in (state.front if state else ())] == [
        (cost, True) for cost in proved
    ]
    assert (report.done, report.finds, catalog.counts.proven) == (True, (), len(proved))


def test_a_resized_text_whose_proof_needs_shards_is_handed_to_the_coordinator(monkeypatch):
    monkeypatch.setattr("rbfoundry.worker.proving.LOCAL_STATES", 1)
    report = Catalog().work(ResizeJob("r", ((source("bracha"), 7),), Problem.of_models((Model(7, liars=1),))))
    assert report.done and not report.undecided and (90, 3) in [find.costs for find in report.finds]


@pytest.mark.parametrize("quick", [False, True])
def test_a_wrong_candidate_is_saved_as_a_failure(quick):
    ledger = Ledger()
    do(
        ledger,
        proof_job("p", source("wrong-single-value"), Model(4, liars=1), quick=quick),
    )
    assert [(piece.verdict.outcome, piece.recheck) for piece in ledger.offers[0]] == [("failed", None)]


@pytest.mark.parametrize(("give_up", "setback"), [("", "crashed"), ("it crashes", None)])
def test_a_proof_that_cannot_be_made_is_handed_back_and_in_the_end_given_up(give_up, setback):
    report = do(ledger := Ledger(), proof_job("p", "nonsense", Model(4)), give_up)
    assert (report.done, report.setback, ledger.offers) == (True, setback, [])


async def test_a_search_pauses_and_drops_no_verdict_while_the_ledger_holds_them_back(monkeypatch):
    monkeypatch.setattr(session, "BACKLOG_BYTES", 10_000)
    own, record, news = session_on(ledger := Ledger()), evidence("bracha").verdict, asyncio.Event()
    own.add([record] * 100)
    order = order_for(Problem.of_models((Model(7, liars=1),)), 1, 0, Advice())
    search = WorkerSearch(order, own, Offload(), news.set)
    search.resume(order.advice, Policy())
    running = asyncio.create_task(search.run())
    await asyncio.sleep(0.3)
    assert search.take_work() is None and own.is_full

    saving = asyncio.create_task(own.save_batches())
    await asyncio.wait_for(news.wait(), 60)
    search.end()
    await running
    saving.cancel()
    assert ledger.saved[:100] == [record] * 100


@pytest.mark.parametrize("record", RECORDS, ids=lambda record: record.name)
def test_resizing_never_does_better_than_the_catalog_foresees(record):
    n, text = record.models[0].n, record.source
    saved = savings(parse(text, record.models[0]))
    fronts = {n: [Indexed("digest", (record.messages, record.steps), 0, savings=saved)]}
    for size in {max(7, n - 8), max(7, n - 1), n + 2} - {n}:
        models = tuple(replace(model, n=size) for model in record.models)
        hoped = resizes(Problem.of_models(tuple(models)), [], fronts)
        for way in resized(text, n, models):
            assert hoped[0].costs[0] <= way.messages
            assert hoped[0].costs[1] <= way.steps


def test_a_text_that_passes_under_one_model_and_then_fails_under_another_is_saved_as_a_failure():
    ledger, models = Ledger(), (Model(4, crashes=1), Model(4, liars=1))
    do(ledger, proof_job("p", source("eager"), *models, quick=True))
    require_fit_to_offer(ledger.offers[0])
    assert [piece.verdict.outcome for piece in ledger.offers[0]] == ["failed"]


async def test_every_failure_of_a_burst_is_saved_in_batches_of_bounded_size(monkeypatch):
    monkeypatch.setattr(session, "BATCH_SECONDS", 0)
    ledger, record = Ledger(), evidence("wrong-init-from-anyone").verdict
    burst = [structs.replace(record, key=str(number)) for number in range(2000)]
    own, largest = session_on(ledger), 0
    own.add(burst)
    saving = asyncio.create_task(own.save_batches())
    while (before := len(ledger.saved)) < len(burst):
        await asyncio.sleep(0)
        largest = max(largest, len(ledger.saved) - before)
    saving.cancel()
    assert ledger.saved == burst
    assert largest * len(record.body) < session.BATCH_BYTES
