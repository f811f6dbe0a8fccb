"""The rules for lives and epochs under Spin."""

import re
import shutil

import pytest

from testbed.known import DATA
from testbed.spin import run_spin

pytestmark = pytest.mark.skipif(shutil.which("spin") is None, reason="Spin is not installed")

MODEL = DATA.parent / "controller/lives.pml"
PLANTS = sorted(set(re.findall(r"\bPLANT_[A-Z_]+", MODEL.read_text())))


@pytest.mark.parametrize(("macros", "states"), [([], 98_861), (["EPOCHS"], 2_568_291)])
def test_the_rules_hold(macros, states):
    assert run_spin(MODEL, macros) == ("holds", states)


@pytest.mark.parametrize("plant", PLANTS)
def test_each_rule_is_needed(plant):
    assert run_spin(MODEL, [plant, "EPOCHS"] if "SEALED" in plant else [plant]).outcome == "violated"
