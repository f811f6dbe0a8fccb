# `status` calls cut-off replicas current, and so invites the restart that stops the ledger

Status: fixed

Rank 2. Found by the testing of the operator's tools.

**Promise.** `status` warns when no margin is left. docs/deploy.md allows a restart "while `rbfoundry status` gives no warning about its margin".

**How it shows.** `journal/bugs/scripts/operator/cut_off_counts_as_current.py` at 3b2959cd (1 minute). Replicas 4 and 5 lose their links to the other three, but the
operator and the coordinator still reach them. 20 s later their logs hold 6 entries of 238, and `status` says "5 of 5 replicas are current" with
no warning. One follower is then restarted, and all writes stop. It repeated 2 of 2. With `--control`, 4 and 5 are stopped instead, and `status` warns.

**Cause.** `assess` (ledger/health.py) counts every replica whose state is `follower`. That only says that it once recovered in this life
(`Life._state_name`). Neither its view, its `matched`, nor whether it hears a leader is tested. By the code, a follower whose sync hangs counts too.

**Fix.** The leader names the followers that it has not heard for 2.4 s, or whose disks have saved nothing of what they lack for 12 s. They are not
current, and give no margin.

**Tests.**

- `test_followers_that_are_cut_off_from_the_leader_give_no_margin` in [test_attesting.py](../../tests/ledger/membership/test_attesting.py)
