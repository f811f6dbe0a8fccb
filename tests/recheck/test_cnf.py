import pytest
from pysat.solvers import Cadical195

from rbfoundry.core.model import Model
from rbfoundry.recheck import recheck
from rbfoundry.recheck.export import cnf
from rbfoundry.recheck.export.claims import claim_files
from rbfoundry.recheck.export.cnf import claim
from rbfoundry.recheck.reader import Faults
from testbed import cyclic, per_node
from testbed.known import ANSWERS, source

pytestmark = pytest.mark.slow


@pytest.fixture(params=[cnf.MOST_IN_PAIRS, 0], ids=["in pairs", "in binary"])
def either_order(request, monkeypatch):
    monkeypatch.setattr(cnf, "MOST_IN_PAIRS", request.param)


def outcome(text, model):
    with Cadical195(bootstrap_with=claim(text, model.n, per_node.faults_of(model))) as solver:
        return "failed" if solver.solve() else "verified"


@pytest.mark.parametrize("part", range(2))
def test_the_claim_has_a_solution_exactly_for_the_known_failures(part):
    for case in [case for case in ANSWERS if case["n"] <= 9][part::2]:
        assert outcome(case["source"], Model.parse(case["n"], case["fault"])) == case["verdict"], case


def test_the_claim_agrees_with_the_recheck_on_edited_records(either_order):
    outcomes = set()
    for number in range(3):
        for text, model, answer in per_node.walk(f"cnf/{number}", 10, most_nodes=7):
            assert outcome(text, model) == answer.outcome, text
            outcomes.add(answer.outcome)
    assert outcomes == {"verified", "failed"}


def test_the_claim_agrees_with_the_recheck_on_protocols_rich_in_cycles(either_order):
    for number in range(3):
        for text, n, faults in cyclic.walk(f"cnf/{number}", 30):
            assert outcome(text, Model(n, *faults)) == recheck(text, n, *faults).outcome, (n, faults, text)


def one_cycle(types):
    """Every node's send of every type can derive every other."""
    rules = [f"on T{k} from all: send T{(k + 1) % types} to all" for k in range(types)]
    return "\n".join(["protocol cycle", "on broadcast: send T0 to all", "on T0 from all: deliver", *rules])


def test_a_protocol_with_a_long_cycle_gets_a_cnf_and_a_proof():
    assert {"claim.cnf", "proof.drat"} <= claim_files(one_cycle(7), 32, Faults(0, 1, False), 600).keys()


def test_a_large_symmetric_group_has_a_short_proof():
    with Cadical195(bootstrap_with=claim(source("bracha"), 31, Faults(10, 0, False))) as solver:
        solver.conf_budget(5_000)
        assert solver.solve_limited() is False
