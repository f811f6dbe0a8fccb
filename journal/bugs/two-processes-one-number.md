# Two processes with one replica's number could break the quorum

Status: fixed

Rank 2. Found by the review of the project's own records, on release 0.4.0.

**How it showed.** In the simulator, a replaced machine woke up and was still heard by two others. In 30 of 200 runs an entry was saved on too few
disks, or rewritten.

**Cause.** Both lives counted, so two quorums could share no process.

**Fix.** Each life claims its number, and every message carries the highest claims known (`ledger/claims.py`). A life with a lower claim counts for
nothing, and ends when it hears so. None of 400 runs fails.

**Tests.**

- `test_a_replaced_process_that_runs_on_counts_for_nothing` in [test_simulation.py](../../tests/ledger/replication/test_simulation.py)

**Costs and choices.** One more round trip at each start, and about 100 bytes a message. Claims are not saved, so they are forgotten if all four
others restart while they cannot hear the later process. Two processes that are both reached displace each other every 10 s. The Promela model does
not have claims.
