"""The Promela model at small bounds. `benchmarks/ledger/model.py` runs the larger ones."""

import shutil

import pytest

from testbed.ledger.model_check import PLANTS, Bounds, check_model

pytestmark = pytest.mark.skipif(shutil.which("spin") is None, reason="Spin is not installed")

NEED_AN_OUTAGE = ("THREE_BAD_DISKS", "COLD_START_WITH_THREE", "ATTEST_AN_OLD_DISK")


@pytest.mark.parametrize(("bounds", "states"), [(Bounds(2, 1, 0), 96_891), (Bounds(2, 0, 1), 201_712)])
def test_the_rules_hold_across_a_restart_or_an_outage_with_old_disks(bounds, states):
    assert check_model(bounds) == ("holds", states)


def test_they_hold_if_an_attestation_invites_further_disks():
    assert check_model(Bounds(2, 0, 1, invites=1)) == ("holds", 1_414_455)


def test_running_out_of_memory_is_no_pass():
    assert check_model(Bounds(2, 2, 0), memory_mb=20).outcome == "incomplete"


@pytest.mark.parametrize("plant", PLANTS)
def test_a_planted_error_is_caught(plant):
    bounds = Bounds(2, 0, 1) if plant in NEED_AN_OUTAGE else Bounds(2, 1, 0)
    bounds = Bounds(2, 0, 1, invites=1) if plant == "INVITED_DISK_VOTES" else bounds
    assert check_model(bounds, plant).outcome == "violated"
