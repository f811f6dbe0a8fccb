"""What the catalog holds from before a restore or a newer limit, as it reads today."""

import pytest

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import CheckJob
from rbfoundry.catalog.verdicts import admission
from rbfoundry.cli.commands.protocols.export import _confirm_saved
from rbfoundry.core.errors import InputError
from rbfoundry.language import canonical
from rbfoundry.ledger.state import Transaction
from rbfoundry.upgrade.earlier import requests as earlier_requests
from rbfoundry.upgrade.earlier import rows as earlier_rows
from testbed.ledger.memory import MemoryTable
from tests.catalog.bench import LIAR, Bench, committee, evidence, proved

BRACHA = evidence("bracha")


def test_a_page_of_open_requests_reads_only_that_page(bench, monkeypatch):
    for number in range(300):
        bench.submit(f"r{number}", engineer="ada" if number % 2 else "bob")
    bench.do(c.Cancel("r299", api.Engineer("ada")))
    read, get = [], bench.ledger.table.get
    monkeypatch.setattr(bench.ledger.table, "get", lambda key: read.append(key) or get(key))
    page = bench.ask(c.ListRequests("ada", True, 3, None)).requests
    assert [request.id for request in page] == ["r297", "r295", "r293"]
    assert sum(key.startswith(b"request/") for key in read) == 3


def test_a_newer_limit_on_keys_refuses_new_verdicts_and_disputes_no_saved_one(monkeypatch):
    monkeypatch.setattr(canonical, "MAX_WORK", 1)
    assert admission.flaw_in_depth(BRACHA.verdict) is None
    with pytest.raises(InputError, match="limit"):
        admission.require_sound(BRACHA)


def test_a_key_that_is_past_a_newer_limit_is_still_exported(bench, monkeypatch):
    bench.offer(BRACHA)
    report = bench.ask(c.ShowKey(BRACHA.verdict.key))
    monkeypatch.setattr(canonical, "MAX_WORK", 1)
    assert _confirm_saved(report.source, report, 120)[0].outcome == "verified"


def test_two_restores_of_one_backup_have_different_lineages():
    lineages = set()
    for origin in ("one", "other"):
        (bench := Bench()).do(c.Restored(origin), "operator")
        lineages.add(bench.ask(c.ReadVerdicts(0, 1, "feed")).lineage)
    assert len(lineages) == 2


def test_checks_that_a_restore_queues_again_count_toward_no_limit(bench, monkeypatch):
    monkeypatch.setattr(api, "MAX_OPEN_REQUESTS_EACH", 1)
    question = api.CheckQuestion(BRACHA.verdict.source, 7, "byzantine:1")
    saved = c.SaveCheck(bench.stamp, "k", BRACHA.verdict.body, evidence("bracha", note=None))
    bench.do(c.SubmitCheck(CheckJob("k", "ada", question)))
    bench.do(saved)
    bench.do(c.Restored("new"), "operator")
    assert bench.ask(c.GetCheck("k")).state == "queued"
    bench.submit("r")
    bench.do(saved)
    assert (bench.ask(c.GetCheck("k")).state, bench.counts.open_requests) == ("done", 1)


def test_after_a_restore_a_key_is_exported_whichever_spelling_is_proved_first(bench):
    roles = "role core = 3\nrole spare = 1\n", "role spare = 1\nrole core = 3\n"
    first, second = (committee(7).replace("role core = 3\n", spelling) for spelling in roles)
    bench.offer(proved(first, LIAR))
    bench.do(c.Restored("new"), "operator")
    bench.offer(piece := proved(second, LIAR))
    report = bench.ask(c.ShowKey(piece.verdict.key))
    assert (report.source, [verdict.source for verdict in report.verdicts]) == (second, [first])
    assert _confirm_saved(second, report, 120)[0].outcome == "verified"


def test_an_earlier_entry_meets_the_earlier_limit_on_open_requests():
    tables = earlier_rows.Tables(Transaction(MemoryTable()), 0.0, 7)
    for _ in range(2000):
        earlier_requests.take_slot(tables, "ada")
    with pytest.raises(api.Overloaded):
        earlier_requests.take_slot(tables, "ada")
