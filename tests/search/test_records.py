"""The protocols in examples/records are what their names say."""

import re
from pathlib import Path

import pytest

from rbfoundry.core.model import Model
from rbfoundry.language.cost import floodable
from rbfoundry.language.parse import parse
from rbfoundry.proof.prove import prove

RECORDS = sorted((Path(__file__).parents[2] / "examples/records").glob("*.rbp"))


def test_there_are_records():
    assert len(RECORDS) >= 13


@pytest.mark.parametrize("path", RECORDS, ids=lambda path: path.stem)
def test_a_record_is_proven_at_its_stated_cost(path):
    source = path.read_text()
    n, fault = re.search(r"--n (\d+) --fault (\S+)", source).groups()
    model = Model.parse(int(n), fault)
    verdict = prove(source, model)
    assert verdict.outcome == "verified"
    assert path.stem.endswith(f"-n{n}-{verdict.messages}-at-{verdict.steps}")
    assert not floodable(parse(source, model), model)
