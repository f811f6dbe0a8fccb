import pytest
from pysat.solvers import Cadical195

from rbfoundry.core.model import Model
from rbfoundry.recheck.export.cnf import claim
from testbed import per_node
from testbed.known import ANSWERS


def outcome(text, model):
    with Cadical195(bootstrap_with=claim(text, model.n, per_node.faults_of(model))) as solver:
        return "failed" if solver.solve() else "verified"


@pytest.mark.parametrize("part", range(2))
def test_the_claim_has_a_solution_exactly_for_the_known_failures(part):
    for case in [case for case in ANSWERS if case["n"] <= 9][part::2]:
        assert outcome(case["source"], Model.parse(case["n"], case["fault"])) == case["verdict"], case


def test_the_claim_agrees_with_the_recheck_on_edited_records():
    outcomes = set()
    for number in range(3):
        for text, model, answer in per_node.walk(f"cnf/{number}", 10, most_nodes=7):
            assert outcome(text, model) == answer.outcome, text
            outcomes.add(answer.outcome)
    assert outcomes == {"verified", "failed"}
