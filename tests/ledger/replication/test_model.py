"""The Promela model at small bounds. `benchmarks/ledger/model.py` runs the larger ones."""

import shutil

import pytest

from testbed.ledger.model_check import MODEL, PLANTS, Bounds, check_model
from testbed.spin import run_spin

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(shutil.which("spin") is None, reason="Spin is not installed"),
]

RESTART, OUTAGE = Bounds(2, 1, 0), Bounds(2, 0, 1)
FURTHER_DISKS, DISK_ERROR = OUTAGE._replace(invites=1), RESTART._replace(resumes=1)
NEEDED = {
    **dict.fromkeys(("THREE_BAD_DISKS", "COLD_START_WITH_THREE", "ATTEST_AN_OLD_DISK"), OUTAGE),
    **dict.fromkeys(("INVITED_DISK_VOTES", "ATTEST_ANY_THREE"), FURTHER_DISKS),
    **dict.fromkeys(("RESUME_IN_AN_OLD_VIEW", "RESUME_WITH_A_SHORT_LOG"), DISK_ERROR),
    "ELECTOR_VOTES_FOR_AN_EARLIER_LOG": Bounds(3, 1, 0),
}
MEMORY_MB = {"ELECTOR_VOTES_FOR_AN_EARLIER_LOG": 4000}


@pytest.mark.parametrize(("bounds", "states"), [(RESTART, 96_891), (OUTAGE, 201_712)])
def test_the_rules_hold_across_a_restart_or_an_outage_with_old_disks(bounds, states):
    assert check_model(bounds) == ("holds", states)


def test_they_hold_if_an_attestation_invites_further_disks():
    assert check_model(FURTHER_DISKS) == ("holds", 1_527_775)


def test_they_hold_if_an_incarnation_goes_on_after_a_disk_error():
    assert check_model(DISK_ERROR) == ("holds", 100_079)


def test_they_hold_if_a_leader_hands_its_log_on():
    assert check_model(Bounds(3, 0, 0)) == ("holds", 86_444)
    forbidden = run_spin(MODEL, ["CAMPAIGNS=3", "RESTARTS=0", "FORBID_HAND_OVER"])
    assert forbidden.outcome == "violated"


def test_running_out_of_memory_is_no_pass():
    assert check_model(Bounds(2, 2, 0), memory_mb=20).outcome == "incomplete"


@pytest.mark.parametrize("plant", PLANTS)
def test_a_planted_error_is_caught(plant):
    assert check_model(NEEDED.get(plant, RESTART), plant, MEMORY_MB.get(plant, 2000)).outcome == "violated"
