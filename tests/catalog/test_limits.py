"""No command or query does work, or gives a reply, that grows with the ledger."""

import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import changes, tables
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import CheckJob, ReproveJob, encode
from rbfoundry.catalog.requests import batches, views
from rbfoundry.catalog.verdicts import standing
from rbfoundry.catalog.work import withdrawals
from rbfoundry.core.errors import InputError
from rbfoundry.language.parse import MAX_SOURCE
from tests.catalog.bench import LIAR, committee, evidence, proved, rebuilt

BRACHA = evidence("bracha")


def fill(bench, requests, checks):
    """With every field as long as it may be."""
    faults = tuple(f"crash:{count}".ljust(api.MAX_FAULT) for count in range(1, api.MAX_MODELS + 1))
    question = api.Question(32, faults, api.MAX_BUDGET, label="\N{SNOWMAN}" * api.MAX_LABEL)
    submits = [c.Submit(f"{i:064}", f"{i % 5:064}", question, None) for i in range(requests)]
    for start in range(0, requests, 64):
        bench.do(c.SubmitAll(tuple(submits[start : start + 64])))
    for number in range(checks):
        bench.do(
            c.SubmitCheck(CheckJob(f"k{number}", "bob", api.CheckQuestion("#" * MAX_SOURCE, 7, "crash:1")))
        )


@pytest.mark.parametrize("reader", ["new", "behind"])
def test_a_full_backlog_is_read_in_small_pages(bench, reader, monkeypatch):
    monkeypatch.setattr(api, "MAX_OPEN_REQUESTS", 10_000)
    cursor = None if reader == "new" else bench.ask(c.GetChanges(None)).cursor
    fill(bench, api.MAX_OPEN_REQUESTS - 140, 140)
    pages = list(bench.pages(cursor))
    assert max(len(encode(page)) for page in pages) < 2 * changes.PAGE_BYTES
    assert sum(len(page.requests) + len(page.jobs) for page in pages) == api.MAX_OPEN_REQUESTS
    assert len(encode(bench.ask(c.ListRequests(None, True, 10**6, None)))) < 2 * views.PAGE_BYTES


def test_what_changes_during_a_listing_is_not_missed(bench, monkeypatch):
    monkeypatch.setattr(changes, "PAGE_BYTES", 4 * changes.ITEM_BYTES)
    for name in "bcdefgh":
        bench.submit(name)
    known = set()
    for number, page in enumerate(bench.pages()):
        known = known.union(page.requests).difference(page.closed)
        if number == 1:
            bench.submit("a")
            for name in "bh":
                bench.do(c.Cancel(name, api.Engineer("ada")))
    assert sorted(known) == list("acdefg")


def test_a_listing_ends_however_much_changes_meanwhile(bench, monkeypatch):
    monkeypatch.setattr(changes, "PAGE_BYTES", 4 * changes.ITEM_BYTES)
    monkeypatch.setattr(tables, "CHANGES_KEPT", 8)
    for number in range(40):
        bench.submit(f"r{number}")
    pages = [bench.ask(c.GetChanges(None))]
    while pages[-1].cursor.listing and len(pages) < 40:
        for _ in range(4):
            bench.do(c.Revoke("0" * 12))
        pages.append(bench.ask(c.GetChanges(pages[-1].cursor)))
    assert sum(page.fresh for page in pages) == 1
    assert len({name for page in pages for name in page.requests}) == 40


def test_a_single_request_passes_the_changes_of_a_batch(bench, monkeypatch):
    monkeypatch.setattr(changes, "PAGE_BYTES", 4 * changes.ITEM_BYTES)
    cursor = bench.ask(c.GetChanges(None)).cursor
    questions = tuple(api.Question(7, ("byzantine:1",), 200 + number) for number in range(30))
    bench.do(batches.submission("b", "bob", api.BatchPart(questions)))
    bench.submit("single")
    first = bench.ask(c.GetChanges(cursor))
    assert "single" in first.requests and len(first.requests) <= 5
    bench.do(c.Cancel("single", api.Engineer("ada")))
    bench.do(c.Cancel("b.0", api.Engineer("bob")))
    second, *rest = bench.pages(first.cursor)
    assert second.closed == ["single"] and second.cursor.urgent == rest[-1].cursor.version
    assert len({name for page in (first, second, *rest) for name in page.requests}) == 31
    assert rest[-1].closed == ["b.0"]


def test_a_coordinator_that_is_far_behind_starts_afresh(bench, monkeypatch):
    monkeypatch.setattr(tables, "CHANGES_KEPT", 8)
    bench.submit("r")
    cursor = bench.ask(c.GetChanges(None)).cursor
    bench.submit("s")
    assert list(bench.ask(c.GetChanges(cursor)).requests) == ["s"]
    for _ in range(tables.CHANGES_KEPT):
        bench.do(c.Revoke("0" * 12))
    page = bench.ask(c.GetChanges(cursor))
    assert (page.fresh, list(page.requests)) == (True, ["r", "s"])


def test_a_coordinator_that_is_ahead_of_the_ledger_starts_afresh(bench):
    bench.submit("r"), bench.submit("s")
    version = bench.ask(c.GetChanges(None)).cursor.version
    for cursor in c.Cursor(version + 1), c.Cursor(version - 1, ahead=(version + 1, 0)):
        assert bench.ask(c.GetChanges(cursor)).fresh


def test_a_search_of_requests_reads_a_page_at_a_time(bench, monkeypatch):
    monkeypatch.setattr(views, "MOST_SCANNED", 3)
    for number in range(5):
        bench.submit(f"r{number}", label="wanted" * (number == 0))
    first = bench.ask(c.ListRequests(None, False, 9, None, "wanted"))
    last = bench.ask(c.ListRequests(None, False, 9, first.next, "wanted"))
    assert (first.requests, [r.id for r in last.requests], last.next) == ([], ["r0"], None)


def test_a_withdrawal_is_listed_and_queued_a_page_at_a_time(bench, monkeypatch):
    monkeypatch.setattr(withdrawals, "PAGE_KIB", 4)
    for piece in (BRACHA, evidence("imbs-raynal"), proved(committee(7), LIAR)):
        bench.offer(rebuilt(piece, checker="buggy"))
        for number in range(5):
            bench.submit(f"{piece.verdict.key[:8]}-{number}", first=True)
    pages = [bench.ask(c.PreviewWithdrawal("buggy"))]
    while pages[-1].next:
        pages.append(bench.ask(c.PreviewWithdrawal("buggy", pages[-1].next)))
    assert max(len(page.withdrawal.requests) for page in pages) <= 4
    assert len({request for page in pages for request in page.withdrawal.requests}) == 15

    bench.do(c.Withdraw("buggy", "root"))
    assert not bench.submit("meanwhile", seconds=0).front
    for queued in (1, 2, 3, 3):
        assert sum(isinstance(job, ReproveJob) for job in bench.jobs) == queued
        bench.time_up()


def test_endless_texts_of_one_key_do_not_pile_up_under_it(bench):
    own = evidence("bracha", note=None)
    for number in range(12):
        text = f"{own.verdict.source}#{number}{'x' * (standing.RECHECKED_TEXT_KEPT // 2)}\n"
        piece = replace(
            own, verdict=replace(own.verdict, source=text), recheck=replace(own.recheck, source=text)
        )
        bench.do(c.SubmitCheck(CheckJob(f"k{number}", "ada", api.CheckQuestion(text, 7, "byzantine:1"))))
        bench.do(c.SaveCheck(bench.stamp, f"k{number}", own.verdict.body, piece))
        assert bench.ask(c.GetCheck(f"k{number}")).verdict["verdict"] == "verified"
    assert len(bench.ask(c.ShowKey(own.verdict.key)).rechecks) == 2


def test_a_padded_fault_model_is_refused():
    with pytest.raises(InputError, match="length"):
        api.Question(7, ("crash:1" + " " * 100_000,), 50).require_askable()
