"""Which requests the policy's dials apply to."""

from random import Random

import pytest

from rbfoundry.search.crowds.tactics import TABLE, draw
from rbfoundry.search.dials import Dials
from rbfoundry.search.nodes.tactics import Tactics
from rbfoundry.search.policy.guide import Guide
from tests.search.support import goal_for


@pytest.mark.parametrize(
    ("faults", "are_turned"),
    [
        ("byzantine:2", True),
        ("crash:3", True),
        ("byzantine:2,crash:1", False),
        ("byzantine:2 crash:3", False),
    ],
)
def test_the_shipped_policy_turns_excursions_only_for_one_kind_of_fault(faults, are_turned):
    dials = Dials(goal_for(12, faults, 999), Guide("family", 1), TABLE, Tactics(), 1)
    dials.prepare(is_new=True)
    tactics = draw(TABLE, 5, Random(1))
    assert (dials.for_excursion(tactics)[0] != tactics) == are_turned
