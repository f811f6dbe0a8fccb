"""Answers, reports and audits say only what is true of the ledger as it stands."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import AuditJob, CheckJob, LiveJob, ProveJob, encode
from rbfoundry.catalog.requests.origins import submission
from rbfoundry.catalog.tables import Table
from rbfoundry.coordinator.retries import MOST_DEATHS, Retries
from rbfoundry.coordinator.serving.intake import Intake
from rbfoundry.core.model import Model
from rbfoundry.explain.answers import answer_json
from rbfoundry.language.offered import Way
from rbfoundry.ledger.application import Rejected
from rbfoundry.worker.indexing import Saved
from rbfoundry.worker.offers import _result
from rbfoundry.worker.offload import Unable
from tests.catalog.bench import Bench, committee, evidence, proved
from tests.coordinator.for_networks import (
    DEAR,
    FAULTS,
    GOOD,
    LOCAL,
    PAIR,
    Networked,
    everywhere,
    hold,
    price,
    tariff,
)
from tests.coordinator.for_sizes import dispute
from tests.coordinator.world import World


def test_an_audit_names_a_key_that_was_disputed_before_it():
    (bench := Bench()).offer(piece := evidence("bracha"))
    dispute(bench, 0)
    bench.do(c.StartAudit("a", "ada"))
    read = bench.ask(c.ReadVerdicts(0, 1, "trusted")).verdicts
    bench.do(c.SaveAudit(bench.stamp, "a", 0, 1, tuple(c.Finding(at, piece.recheck) for at, _ in read)))
    assert bench.ask(c.GetAudit("a")).disputed == (piece.verdict.key,)


def test_the_history_of_an_ended_request_drops_a_disputed_plan():
    (world := Networked()).solved()
    dispute(world, 0)
    assert price(GOOD) not in [gain.cost for gain in world.request("first").history]


def test_a_keys_report_does_not_contradict_the_price_in_the_latest_answer():
    (world := Networked()).solved()
    world.search("r", tariff(30), seconds=0)
    plan = world.request("r").plans[0]
    front = world.ask(c.ShowKey(plan.key)).front
    assert front is None or front.plans[0].price == plan.price


def test_unknown_fields_of_an_installed_plan_are_refused():
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert({"installed": [{"source": GOOD, "ranks": LOCAL, "keep": False}]}, api.Question)


def test_a_protocol_may_be_sent_with_a_byte_order_mark():
    installed = (api.InstalledPlan("\ufeff" + GOOD, LOCAL),)
    saved = submission("r", "ada", api.Question(faults=FAULTS, network=PAIR, installed=installed))
    assert saved.origins.each[0].installed


def test_a_timed_search_in_a_backlog_gets_its_time_before_it_finds_none():
    world, names = Networked(workers=1), [f"r{number}" for number in range(12)]
    for number, name in enumerate(names):
        world.search(name, tariff(30 + number), seconds=3)
    world.run(60)
    assert min(world.request(name).answer.searched.cpu_seconds for name in names) >= 2


def test_a_timed_search_for_a_size_gets_its_time_in_a_backlog_too():
    world = World(1)
    for n in range(7, 19):
        world.submit(f"r{n}", n=n, seconds=3)
    world.run(60)
    assert min(world.request(f"r{n}").answer.searched.cpu_seconds for n in range(7, 19)) >= 2


def test_a_dispute_takes_only_its_own_gain_out_of_a_history():
    world = Networked()
    world.search("plans", seconds=12)
    world.quick += ProveJob, LiveJob
    world.submit("protocols", seconds=12)
    for core in 4, 3:
        world.find_plan(committee(8, core))
        world.find(committee(7, core))
        world.run(8)
    before = [world.request(name).history for name in ("plans", "protocols")]
    assert [len(history) for history in before] == [2, 2]
    dispute(world, world.position_of(world.request("plans").plans[0].key))
    dispute(world, world.position_of(world.request("protocols").answer.winner.key))
    assert [world.request(name).history for name in ("plans", "protocols")] == [one[:1] for one in before]


def test_the_idle_audit_begins_again_once_its_rechecker_is_withdrawn():
    (world := World(4)).offer(piece := evidence("bracha"))
    world.run(3)
    (name,) = world.holders(AuditJob)
    finding = c.Finding(0, replace(piece.recheck, build="faulty"))
    world.do(saved := c.SaveAudit(world.stamps[name], "background", 0, 1, (finding,)))
    world.run(1)
    assert (world.counts.audited, world.holders(AuditJob)) == (1, [])
    world.do(c.Withdraw("faulty", "olga"))
    world.run(3)
    assert not world.counts.audited and world.holders(AuditJob)
    world.do(c.StartAudit("a", "ada"))
    world.do(replace(saved, audit="a"))
    assert world.ask(c.GetAudit("a")).undecided == 1


def test_an_audit_stays_its_engineers_though_another_uses_its_id():
    (bench := Bench()).offer(evidence("bracha"))
    bench.do(c.StartAudit("a", "ada"))
    bench.submit("a", "bob", seconds=60)
    with pytest.raises(Rejected, match="Conflict"):
        bench.do(c.StartAudit("a", "bob"))
    assert bench.do(c.CancelTask("a", api.Engineer("ada"))) == api.Cancellation("a", "audit", True)
    assert not bench.request("a").closed


def test_an_installed_plan_is_neither_offered_nor_taught():
    (world := Networked()).search("r", seconds=0, installed=(api.InstalledPlan(GOOD, LOCAL),))
    assert [find.note for find in world.chosen] == [None] and not world.request("r").plans[0].offered


@pytest.mark.parametrize("prefer", ["cheapest", "simplest"])
@pytest.mark.parametrize("note", [None, b""])
def test_a_plan_teaches_only_if_the_protocol_that_it_was_made_from_does(note, prefer):
    piece = proved(GOOD, Model(8, liars=1))
    (world := Networked()).offer(replace(piece, verdict=replace(piece.verdict, note=note)))
    world.search("r", seconds=0, prefer=prefer)
    assert [find.note for find in world.chosen] == [note]


def test_long_plans_are_not_sent_to_coordinators_and_workers_as_starts():
    hold(world := Networked(), f"# {chr(0x1F50C) * 250_000}\n{DEAR}")
    world.search("r", seconds=2)
    page, group = world.ask(c.GetChanges(None)), world.ask(c.GetGroup("r"))
    assert len(encode(page)) + len(encode(group)) < 100_000 and not world.searchers["r", "a1"].starts
    world.run(4)
    assert world.prices("r") == everywhere(price(DEAR))


def test_large_requests_are_reviewed_a_few_at_a_time(monkeypatch):
    bench, pages = Bench(), []
    for number in range(40):
        bench.submit(f"r{number}", offered=(api.OfferedProtocol("#" * 250_000),))
    page = Table.page
    monkeypatch.setattr(Table, "page", lambda *given: pages.append(len((read := page(*given))[0])) or read)
    bench.do(c.Restored("backup"))
    for _ in range(6):
        bench.time_up()
    assert sum(pages) == 40 and max(pages) < 10


async def test_a_request_that_cannot_be_encoded_gets_an_error():
    with pytest.raises(OverflowError):
        await asyncio.wait_for(Intake(None).submit(c.Submit("r", "ada", api.Question(1 << 70), None)), 60)


@pytest.mark.parametrize("is_deadly", [True, False])
def test_a_rolling_restart_that_follows_a_job_does_not_end_it(is_deadly):
    retries, workers, ended = Retries(), {f"w{number}": f"m{number}" for number in range(20)}, []
    for now in range(0, 2000, 100):
        worker = retries.choose("k", workers, now)
        if retries.fault("k", workers) or (worker in ended and not is_deadly):
            break
        ended.append(worker)
        retries.died(["k"], worker, workers[worker], now)
    assert bool(retries.fault("k", workers)) == is_deadly and len(ended) <= MOST_DEATHS


def test_an_offered_file_has_not_failed_because_its_build_was_withdrawn_meanwhile():
    (bench := Bench()).do(c.Withdraw((piece := evidence("bracha")).verdict.build, "olga", installed=True))
    with pytest.raises(Unable):
        _result(
            Way((90, 3), "", (), 7), api.Question(7), Saved(bench.offer(piece), piece.verdict.key, (piece,))
        )


def test_a_file_that_was_only_checked_answers_nothing_but_is_named_where_it_would():
    bench, piece = Bench(), proved(committee(7), Model(7, liars=1))
    bench.do(c.SubmitCheck(CheckJob("k", "bob", api.CheckQuestion(piece.verdict.source, 7, "byzantine:1"))))
    bench.do(
        c.SaveCheck(
            bench.stamp, "k", piece.verdict.body, replace(piece, verdict=replace(piece.verdict, note=None))
        )
    )
    bench.time_up()
    said = answer_json(bench.submit("r", seconds=0))
    assert said["outcome"] == "none-found" and piece.verdict.key[:12] in said["reason"]
    for number, unmet in enumerate(
        [{"budget": 17}, {"max_steps": 1}, {"faults": ("byzantine:1", "crash:2")}]
    ):
        assert not bench.submit(f"r{number}", seconds=0, **unmet).warnings
    bench.offer(evidence("bracha"))
    assert piece.verdict.key[:12] in bench.submit("dearer", seconds=0).warnings[0]
    dispute(bench, 0)
    assert not bench.request("dearer").warnings


@pytest.mark.parametrize("why", ["slower", "floodable"])
def test_a_checked_file_that_would_not_win_is_not_named(why):
    flood = "on SPARE from 1 of all: relay MORE to all\n" * (why == "floodable")
    piece, bench = proved(committee(7) + flood, Model(7, liars=1)), Bench()
    bench.do(c.SubmitCheck(CheckJob("k", "bob", api.CheckQuestion(piece.verdict.source, 7, "byzantine:1"))))
    piece = replace(piece, verdict=replace(piece.verdict, note=None))
    bench.do(c.SaveCheck(bench.stamp, "k", piece.verdict.body, piece))
    bench.offer(evidence("bracha"))
    assert not bench.submit("r", seconds=0, prefer="cheapest" if flood else "fastest").warnings
