"""A plan's proof takes the checker's pass from the search only where the search had no part in it."""

from unittest.mock import Mock

import pytest

from rbfoundry.check import check
from rbfoundry.core.problem import Problem
from rbfoundry.language.cost import cost
from rbfoundry.language.parse import parse
from rbfoundry.worker import proving
from testbed.networks.known import known_plans

KNOWN = known_plans("pair-8")[0]
PLAN, FAULTS = parse(KNOWN.source, KNOWN.problem.adversary), KNOWN.problem.adversary


@pytest.fixture
def checker(monkeypatch):
    monkeypatch.setattr(proving, "_passes", {})
    monkeypatch.setattr(proving, "check", counted := Mock(wraps=check))
    return counted


@pytest.mark.parametrize(
    ("options", "checks"),
    [({"seconds": None}, 1), ({"max_states": 1}, 2), ({"cost": cost(PLAN, FAULTS)}, 2)],
    ids=["a pass", "no pass", "a pass with the search's own costs"],
)
def test_only_a_whole_pass_is_not_repeated(checker, options, checks):
    proving.remembered_check(PLAN, FAULTS, **options)
    evidence = proving.local_evidence(KNOWN.source, KNOWN.problem, None)
    assert checker.call_count == checks
    assert evidence.verdict.outcome == evidence.recheck.outcome == "verified"


def test_a_pass_is_not_taken_for_other_faults(checker):
    proving.remembered_check(PLAN, FAULTS)
    harder = Problem.on_network(KNOWN.problem.network_text, ["byzantine:2"]).ranked(KNOWN.problem.ranks)
    assert proving.local_evidence(KNOWN.source, harder, None).verdict.outcome == "failed"
