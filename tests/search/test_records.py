"""The protocols in examples/records and examples/plans are what their names say."""

import re
from pathlib import Path

import pytest

from rbfoundry.language.cost import floodable
from rbfoundry.language.parse import parse
from rbfoundry.proof.prove import prove, prove_plan
from testbed.networks.known import problem_of
from testbed.records import read_records

RECORDS = read_records(Path(__file__).parents[2] / "examples/records")
PLANS = sorted((Path(__file__).parents[2] / "examples/plans").glob("*.rbp"))


def test_there_are_records():
    assert len(RECORDS) >= 13
    assert PLANS


@pytest.mark.parametrize("record", RECORDS, ids=lambda record: record.name)
def test_a_record_is_proven_at_its_stated_cost(record):
    verdicts = [prove(record.source, model) for model in record.models]
    assert {(verdict.outcome, verdict.messages) for verdict in verdicts} == {("verified", record.messages)}
    assert max(verdict.steps for verdict in verdicts) == record.steps
    assert not any(floodable(parse(record.source, model), model) for model in record.models)


@pytest.mark.parametrize("path", PLANS, ids=lambda path: path.stem)
def test_a_plan_is_proven_at_its_stated_charges(path):
    source, (name, origin, price, _, delay) = path.read_text(), path.stem.rsplit("-", 4)
    problem = problem_of(name).ranked(re.search(r"--ranks (\S+)", source)[1].split(","))
    verdict, charges = prove_plan(source, problem)
    assert (verdict.outcome, problem.ranks[0], charges[:2]) == ("verified", origin, (int(price), int(delay)))
    assert not floodable(parse(source, problem.adversary), problem.adversary)
