"""The simulator blames the machine for every split, so the protocols that it runs must be right."""

import pytest

from rbfoundry.core.model import Model
from rbfoundry.proof.prove import prove
from testbed.controller.designs import DESIGNS
from testbed.records import RECORDS

# The records have proofs of their own in tests/proof.
CASES = [
    pytest.param(text, Model.parse(design.n, fault), id=f"{name}-{text.split()[1]}")
    for name, design in DESIGNS.items()
    for fault in design.faults
    for text in design.sources
    if text not in {record.source for record in RECORDS}
]
# Each of these thresholds allows all that the design's placements do.
COVERED = {"outage-4": "crash:2", "any-site-8": "byzantine:1,crash:2"}


@pytest.mark.parametrize(("text", "model"), CASES)
def test_a_protocol_is_proven_under_its_thresholds(text, model):
    assert prove(text, model).outcome == "verified"


@pytest.mark.parametrize("name", COVERED)
def test_a_protocol_is_proven_under_thresholds_that_cover_its_placements(name):
    design = DESIGNS[name]
    model = Model.parse(design.n, COVERED[name])
    for liars, crashers in design.placements:
        assert len(liars) <= model.liars and len(liars + crashers) <= model.f
    assert [prove(text, model).outcome for text in design.sources] == ["verified"] * len(design.sources)
