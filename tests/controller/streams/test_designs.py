"""The simulator blames the machine for every split, so the protocols that it runs must be right."""

import pytest

from rbfoundry.core.model import Model
from rbfoundry.proof.prove import prove
from testbed.records import RECORDS
from testbed.streams.designs import WEIGHTS, design


@pytest.mark.parametrize("name", [name for name in WEIGHTS if not design(name).network])
def test_each_protocol_is_proven_under_its_thresholds(name):
    """The records, and the plans for networks, have proofs in other tests."""
    group = design(name)
    assert group.sources
    for text in set(group.sources) - {record.source for record in RECORDS}:
        for fault in group.faults:
            assert prove(text, Model.parse(group.n, fault)).outcome == "verified"
