"""The protocols in examples/records are what their names say."""

from pathlib import Path

import pytest

from rbfoundry.language.cost import floodable
from rbfoundry.language.parse import parse
from rbfoundry.proof.prove import prove
from testbed.records import read_records

RECORDS = read_records(Path(__file__).parents[2] / "examples/records")


def test_there_are_records():
    assert len(RECORDS) >= 13


@pytest.mark.parametrize("record", RECORDS, ids=lambda record: record.name)
def test_a_record_is_proven_at_its_stated_cost(record):
    verdicts = [prove(record.source, model) for model in record.models]
    assert {(verdict.outcome, verdict.messages) for verdict in verdicts} == {("verified", record.messages)}
    assert max(verdict.steps for verdict in verdicts) == record.steps
    assert not any(floodable(parse(record.source, model), model) for model in record.models)
