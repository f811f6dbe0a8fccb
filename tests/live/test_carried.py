"""After a change of epoch a correct node may carry another's value. That is no broadcast of its own."""

from rbfoundry.controller.machine.wire import CARRY, ORDINARY
from rbfoundry.core.model import Model
from rbfoundry.live import run_live
from rbfoundry.live.audit import Record, audit
from rbfoundry.live.orders import Decided, Delivered
from testbed.known import source

NAMES = ["n0", "n1", "n2"]


def violations(lane, parcels, *more):
    logs = [[Decided("n1", f"2.0.{lane}", 0, parcel, parcel), *more] for parcel in parcels]
    return {finding.violation for finding in audit(Record(NAMES, logs, {}, caught_up=True))}


def test_a_parcel_is_no_forgery():
    assert violations(CARRY, "aaa") == set()
    assert violations(ORDINARY, "aaa") == {"integrity"}


def test_parcels_must_agree_and_hold_only_what_was_broadcast():
    assert "consistency" in violations(CARRY, "aab")
    assert violations(CARRY, "aaa", Delivered(1, "n0", "id", "forged", "delivery")) == {"integrity"}


def test_the_audit_waits_for_a_value_that_has_yet_to_be_carried(tmp_path):
    """In about one run of six with this seed, only node 5 has decided a liar's value when the rest seal."""
    for run in range(30):
        folder = tmp_path / str(run)
        result = run_live(source("bracha"), Model(7, 2), seed=8065, folder=folder, blind=True)
        assert result.outcome == "confirmed", result.reason
