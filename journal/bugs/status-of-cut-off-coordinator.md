# `status` said that a healthy cluster had no quorum

Status: fixed

Rank 1. Found by the testing of access and clients, on release 0.4.0.

**How it showed.** The first coordinator was cut off from the replicas. `status` exited 1 and advised starting replica 1, while requests were served.

**Cause.** A status without a quorum is a good reply, so the client never asked the other coordinator.

**Fix.** `Client.status` asks the others when one cannot save, prefers one that can, and warns of the first. If no replica answers, the advice is to
check the asker's own links and to restart none that runs.

**Tests.**

- `test_status_prefers_the_coordinator_that_reaches_the_replicas` in [test_status_of_two.py](../../tests/web/test_status_of_two.py)
