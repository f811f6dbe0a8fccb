"""No verdict of 0.8.0 is served for a network whose regions now take routes. See record_regions.py."""

import lzma

import msgspec
import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.atlas.fronts import Fronts
from rbfoundry.catalog.outdated import REASON
from rbfoundry.catalog.records import CheckJob, LiveJob, ReproveJob, text_digest
from rbfoundry.catalog.requests import batches, plan_answers, views
from rbfoundry.catalog.tables import Tables
from rbfoundry.ledger.state import Transaction
from rbfoundry.worker.jobs import audit_verdict
from tests.catalog.bench import Bench
from tests.upgrade.recorded import DATA


class Upgraded(Bench):
    rows = msgspec.msgpack.decode(lzma.decompress((DATA / "catalog-regions-0.8.0.xz").read_bytes()))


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


@pytest.mark.xfail(strict=True, reason="its only verdict names the network whose meaning has changed")
def test_a_key_that_an_unchanged_network_shares_with_a_changed_one_is_audited(bench):
    key = bench.request("hall").plans[0].key
    verdicts = bench.ask(c.ReadVerdicts(0, 100, "trusted")).verdicts
    assert any(audit_verdict(position, record) for position, record in verdicts if record.key == key)


def test_a_batchs_cursor_from_before_the_upgrade_begins_again(bench):
    tables = Tables(bench.ledger.table)
    assert batches.position(tables, f"1-{text_digest(tables.meta.lineage)[:12]}") == 0
