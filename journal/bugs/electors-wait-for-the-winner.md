# Losing two machines just after a cold start stopped the ledger

Status: fixed

Rank 2. Found by a second reading of [an earlier fix](twin-across-a-cold-start.md), which caused it.

**How it showed.** The winner and one other were lost after a write was saved, and before two voters had heard who won. The three that were left elected nobody.

**Cause.** Only the winner could tell a voter that its vote had counted.

**Fix.** Every message names the five incarnations that won the latest cold start. One of them that is catching up may vote for a log that ends in the winner's view or later. This replaces the winner's vouching, and the rule that gave a voter its earlier status back. It also covers a restart of all five.

**Evidence.** The model holds with three campaigns and one restart (34 million states) or one outage of all five (46 million), and fails without the condition on the log. The simulator does not miss that condition in 500 seeds, since a recovered candidate that knows of the cold start has such a log anyway.
It does catch an early vote by a later incarnation. `testbed/ledger/cold_starts.py` cuts off each winner, with and without twins. All of 9,700 seeds passed: 5,000 of that kind, with 71,000 early votes sent, and 4,700 of the others. Of them, 3,000 had two replicas with twins.

One seed showed a gap in the simulator's judge. A twin whose vote had won a cold start saved an entry as the third disk, and the judge looked only at its dead replacement's. That disk now counts among the two bad ones from such a cold start on, but excuses nothing: it or the twin's must hold each saved entry.
The simulator of 0.6.0, unchanged, passes 6,300 runs with twins against the new rules.

**Cost.** Five more numbers in each message between replicas.

**Tests.** `tests/ledger/replication/test_cold_voters.py`, whose expected failure now passes, and `ELECTOR_VOTES_FOR_AN_EARLIER_LOG` in `tests/ledger/replication/test_model.py`.
