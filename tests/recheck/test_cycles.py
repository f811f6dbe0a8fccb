from rbfoundry.recheck import recheck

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
