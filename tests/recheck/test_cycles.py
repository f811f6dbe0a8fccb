import math
from collections import Counter

import pytest

from rbfoundry.recheck import recheck
from rbfoundry.recheck.program import Program
from rbfoundry.recheck.reader import Faults, read
from rbfoundry.recheck.violations import Questions
from rbfoundry.recheck.wiring import Wiring
from testbed import cyclic
from testbed.recheck_unrolled import recheck_unrolled

DEAD_RULE_IN_A_CYCLE = """\
protocol false-pass
role r1 = 1
role r2 = 1
role r3 = 1
at origin+r2 on T1 from 4 of all: relay T0 to all
on broadcast: deliver
at r1+r3 on T0 from 1 of all: send T1 to next 3 of all
on broadcast: send T0 to all
at others on T0 from 1 of all: deliver
at origin+r1+r3 on T0 from 1 of all: send T0 to next 4 of all
"""


def test_a_rule_that_closes_a_cycle_and_never_fires_hides_no_violation():
    answer = recheck(DEAD_RULE_IN_A_CYCLE, 4, 0, 1, False)
    assert (answer.outcome, answer.violation) == ("failed", "totality")


@pytest.mark.parametrize("part", range(2))
def test_the_literal_encoding_agrees_on_protocols_rich_in_cycles(part):
    outcomes = Counter()
    for number in range(part, 20, 2):
        for text, n, faults in cyclic.walk(f"x/{number}", 50):
            outcome = recheck(text, n, *faults).outcome
            assert outcome == recheck_unrolled(text, n, faults, 600), (n, faults, text)
            outcomes[outcome] += 1
    assert outcomes["verified"] >= 30 and outcomes["failed"] >= 30


def test_a_cycle_through_large_quorums_with_no_symmetry_is_decided():
    text = """protocol ring-of-votes
    on broadcast: send INIT to all
    on INIT from origin: send ECHO to all
    on ECHO from 9 of all: send READY to all
    on READY from 7 of all: deliver, send READY to next 13 of all
    on READY from 5 of all: relay ECHO to all
    """
    assert recheck(text, 15, 1, 1, False).outcome == "verified"


def test_votes_in_which_every_node_has_its_own_trigger_need_few_circles(monkeypatch):
    names = ["origin", *(f"r{rank}" for rank in range(1, 13))]
    lines = ["protocol ragged", *(f"role {name} = 1" for name in names[1:]), "on broadcast: send A to all"]
    lines += [
        "on A from origin: send B to all",
        "on B from 8 of all: send C to all",
        "on C from 7 of all: deliver",
    ]
    for name in names:
        lines.append(f"at {name} on C from 3 of {'+'.join(set(names) - {name})}: send C to all")
    circles, forbid = [], Program.forbid_circle
    monkeypatch.setattr(Program, "forbid_circle", lambda *given: circles.append(forbid(*given)))
    faults = Faults(2, 0, False)
    assert Questions(Wiring(13, read("\n".join(lines), 13, faults)), faults).violation(math.inf) is None
    assert len(circles) <= 20
