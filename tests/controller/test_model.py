"""The rules for lives, epochs and gaps under Spin."""

import re
import shutil

import pytest

from testbed.known import DATA
from testbed.spin import run_spin

pytestmark = pytest.mark.skipif(shutil.which("spin") is None, reason="Spin is not installed")

MODEL = DATA.parent / "controller/lives.pml"
GAPS = MODEL.with_name("gaps.pml")


def plants(model):
    return sorted(set(re.findall(r"\bPLANT_[A-Z_]+", model.read_text())))


@pytest.mark.parametrize(("macros", "states"), [([], 98_861), (["EPOCHS"], 2_568_291)])
def test_the_rules_hold(macros, states):
    assert run_spin(MODEL, macros) == ("holds", states)


@pytest.mark.parametrize("plant", plants(MODEL))
def test_each_rule_is_needed(plant):
    assert run_spin(MODEL, [plant, "EPOCHS"] if "SEALED" in plant else [plant]).outcome == "violated"


@pytest.mark.parametrize(("macros", "states"), [([], 457_452), (["HOLDER"], 350_791)])
def test_all_skip_a_gap_or_none_does(macros, states):
    assert run_spin(GAPS, macros) == ("holds", states)


@pytest.mark.parametrize("plant", plants(GAPS))
def test_each_rule_for_gaps_is_needed(plant):
    assert run_spin(GAPS, [plant]).outcome == "violated"
