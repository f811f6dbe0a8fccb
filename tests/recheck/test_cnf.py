import pytest
from pysat.solvers import Cadical195

from rbfoundry.core.model import Model
from rbfoundry.recheck import recheck
from rbfoundry.recheck.export import cnf
from rbfoundry.recheck.export.claims import claim_files
from rbfoundry.recheck.export.cnf import LARGEST_CYCLE, TooLargeError, claim
from rbfoundry.recheck.reader import Faults
from testbed import cyclic, per_node
from testbed.known import ANSWERS, source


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


def test_the_claim_agrees_with_the_recheck_on_protocols_rich_in_cycles():
    for number in range(3):
        for text, n, faults in cyclic.walk(f"cnf/{number}", 30):
            assert outcome(text, Model(n, *faults)) == recheck(text, n, *faults).outcome, (n, faults, text)


def one_cycle(types):
    """Every node's send of every type can derive every other."""
    rules = [f"on T{k} from all: send T{(k + 1) % types} to all" for k in range(types)]
    return "\n".join(["protocol cycle", "on broadcast: send T0 to all", "on T0 from all: deliver", *rules])


def test_a_cycle_past_the_limit_is_refused_and_leaves_no_sat_files():
    text, faults = one_cycle(LARGEST_CYCLE // 16 + 1), Faults(0, 1, False)
    with pytest.raises(TooLargeError):
        claim(text, 16, faults)
    assert claim_files(text, 16, faults, 30) == {}


def test_a_cycle_at_the_limit_is_written(monkeypatch):
    monkeypatch.setattr(cnf, "LARGEST_CYCLE", 12)
    assert outcome(one_cycle(3), Model.parse(4, "crash:1")) == "verified"
    monkeypatch.setattr(cnf, "LARGEST_CYCLE", 11)
    with pytest.raises(TooLargeError, match="12 sends and locks"):
        outcome(one_cycle(3), Model.parse(4, "crash:1"))


def test_a_large_symmetric_group_has_a_short_proof():
    with Cadical195(bootstrap_with=claim(source("bracha"), 31, Faults(10, 0, False))) as solver:
        solver.conf_budget(5_000)
        assert solver.solve_limited() is False
