"""No verdict of 0.8.0 is served for a network whose regions now take routes. See record_regions.py."""

import lzma
from contextlib import nullcontext
from unittest.mock import Mock

import msgspec
import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.atlas.fronts import Fronts
from rbfoundry.catalog.outdated import REASON
from rbfoundry.catalog.records import CheckJob, LiveJob, ReproveJob, text_digest
from rbfoundry.catalog.requests import batches, plan_answers, views
from rbfoundry.catalog.tables import Tables
from rbfoundry.cli.commands.protocols import export
from rbfoundry.ledger.state import Transaction
from rbfoundry.upgrade import UpgradingCatalog
from rbfoundry.worker.jobs import audit_verdict
from testbed.ledger.memory import MemoryLedger
from tests.catalog.bench import Bench
from tests.coordinator.for_networks import Networked
from tests.upgrade.recorded import DATA


class Upgraded(Bench):
    rows = msgspec.msgpack.decode(lzma.decompress((DATA / "catalog-regions-0.8.0.xz").read_bytes()))


class UpgradedWorld(Networked):
    rows = Upgraded.rows


@pytest.fixture
def bench():
    return Upgraded()


@pytest.mark.parametrize(
    ("name", "state"), [("zone", "done"), ("open", "cancelled"), ("confirming", "cancelled")]
)
def test_a_request_whose_meaning_has_changed_holds_no_plan_and_says_to_ask_again(bench, name, state):
    request = bench.request(name)
    assert (request.state, request.answer.outcome, request.answer.reason) == (state, "none-found", REASON)
    assert not (request.plans or request.history or any(front.plans for front in request.fronts))
    assert "a unit of zone" in request.assumes and not bench.counts.open_requests
    assert not bench.ask(c.GetAtlas(None)).networks


def test_a_request_whose_meaning_has_changed_does_not_hide_its_successor_from_the_atlas(bench):
    tables = Tables(Transaction(bench.ledger.table))
    old, new = tables.requests["zone"], tables.requests["hall"]
    tables.requests.put("zone", replace(old, question=replace(old.question, label="North")))
    for record in tables.requests["zone"], new:
        plan_answers.note_asked(tables, record)
    assert "zone" not in set(tables.designs.values()) and "hall" in set(tables.designs.values())


def test_a_unit_of_nodes_keeps_its_answer_although_its_route_is_quicker_than_its_spans(bench):
    assert bench.request("hall").answer.outcome == "found" and bench.request("hall").plans[0].proof.live


def test_a_check_is_made_again_and_no_old_plan_is_run_or_proved_again(bench):
    assert (bench.ask(c.GetCheck("check")).state, list(map(type, bench.jobs))) == ("queued", [CheckJob])
    bench.do(c.Restored("backup"))
    bench.time_up()
    assert not any(
        "zone" in job.problem.faults[0] for job in bench.jobs if isinstance(job, LiveJob | ReproveJob)
    )


def test_an_audit_raises_no_alarm_and_a_key_is_not_verified_for_the_changed_network(bench):
    verdicts = bench.ask(c.ReadVerdicts(0, 100, "trusted")).verdicts
    assert verdicts and not any((found := audit_verdict(*saved)) and found.flaw for saved in verdicts)
    shared = f"{bench.request('hall').plans[0].key}/hall".encode()  # No other network is to hold the key.
    bench.ledger.table.write({row: None for row, _ in bench.ledger.table.scan(b"") if row.endswith(shared)})
    reports = [bench.ask(c.ShowKey(record.key)) for _, record in verdicts]
    assert {report.standing for report in reports if report.fault == "outage:1@zone"} == {"unconfirmed"}


def test_a_refusal_that_names_no_build_stands_until_a_checker_is_withdrawn(bench):
    assert not bench.do(c.Withdraw("recheck-1", "olga", installed=True)).requests
    assert bench.request("stingy").answer.outcome == "impossible"
    assert bench.do(c.Withdraw("check-1", "olga", installed=True)).requests == ("stingy",)
    assert bench.request("stingy").answer.outcome != "impossible"


@pytest.mark.parametrize(("name", "outcome"), [("zone", "undecided"), ("hall", "proven")])
def test_an_offered_file_is_not_proven_for_the_changed_network(bench, name, outcome):
    tables = Tables(bench.ledger.table)
    offers = api.OfferResult("good", "proven", "it is proven"), api.OfferResult("bad", "failed", "it fails")
    request = views.view(tables, Fronts(tables), replace(tables.requests[name], offers=offers))
    assert [offer.outcome for offer in request.offers] == [outcome, "failed"]


def test_a_key_is_verified_for_an_unchanged_network_that_shares_it_with_a_changed_one(bench):
    report = bench.ask(c.ShowKey(bench.request("hall").plans[0].key))
    assert report.verdicts[0].problem.faults == ("outage:1@zone",)
    assert (report.standing, report.problem.faults) == ("verified", ("outage:1@hall",))


def test_a_key_that_an_unchanged_network_shares_with_a_changed_one_is_audited(bench):
    key = bench.request("hall").plans[0].key
    verdicts = bench.ask(c.ReadVerdicts(0, 100, "trusted")).verdicts
    ((position, record),) = (saved for saved in verdicts if saved[1].key == key)
    finding = audit_verdict(position, record)
    assert finding.recheck.outcome == "verified"
    bench.do(c.SaveAudit(bench.stamp, "background", position, position + 1, (finding,)))
    assert bench.request("hall").plans and not bench.request("zone").plans
    assert audit_verdict(position, replace(record, source=record.source.replace("all", "origin"))).flaw


def test_a_key_that_an_unchanged_network_shares_with_a_changed_one_is_exported(bench, monkeypatch, tmp_path):
    client = Mock(show=lambda key: bench.ask(c.ShowKey(key)))
    monkeypatch.setattr(export, "consulted", lambda *_, **__: nullcontext(client))
    ran = CliRunner().invoke(export.command, [bench.request("hall").plans[0].key, "--out", str(tmp_path)])
    assert ran.exit_code == 0, ran.output
    assert "outage:1@hall" in (readme := (tmp_path / "README.md").read_text()) and "@zone" not in readme


@pytest.mark.parametrize("doubt", ["restore", "withdrawal"])
def test_a_plan_that_an_unchanged_network_shares_with_a_changed_one_is_proved_again(doubt):
    world = UpgradedWorld()
    world.build, (plan,) = "today", world.request("hall").plans
    for number in range(2):
        build = world.request("hall").plans[0].proof.checker_build
        world.do(c.Restored(f"backup{number}") if doubt == "restore" else c.Withdraw(build, "olga"))
        world.build = f"build{number}"
        assert not world.request("hall").plans
        world.fail_over()
        world.run(5)
        assert [one.source for one in world.request("hall").plans] == [plan.source]
        assert not world.request("zone").plans


def test_nothing_is_served_under_the_old_meaning_before_the_first_command():
    (ledger := MemoryLedger(UpgradingCatalog())).table.write(Upgraded.rows)
    bench = Bench.__new__(Bench)
    bench.ledger = ledger
    assert (bench.ask(c.GetCheck("check")).state, bench.ask(c.GetCheck("check")).verdict) == ("queued", None)
    for request in map(bench.request, ("zone", "open", "confirming")):
        assert not (request.plans or request.history or any(front.plans for front in request.fronts))


def test_a_batchs_cursor_from_before_the_upgrade_begins_again(bench):
    tables = Tables(bench.ledger.table)
    assert batches.position(tables, f"1-{text_digest(tables.meta.lineage)[:12]}") == 0
