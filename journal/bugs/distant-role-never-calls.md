# A role that is 0.7 s from the replicas never reaches the ledger

Status: fixed

Rank 2, and new since 0.6.0. Found by the testing of the ledger and the operator's tools.

**Promise.** A slow link may cost time, and workers may be added on any machine. A connection is allowed 3 to 6 s.

**How it shows.** `journal/bugs/scripts/operator7/distant_role_never_calls.py` at 3b2959cd. The only worker is 0.75 s of round trip from the replicas. It never appears in `status` and logs
nothing, and a small check has no verdict after 90 s. At 0.5 s the check takes 4 s. Release 0.6.0 takes 5 s at 0.75 s.

**Cause.** No call is served until `Directory.identify` has an answer. Its `_ask` (net/directory.py) opens a new connection each time and closes it after 2 s. TCP, TLS and the call need three round trips,
so every attempt fails. The long-lived channels do get the ledger's name, but `share` only calls `identify` again.

**Fix.** Only the first round of asking is cut off after 2 s. Later ones allow a connection all its time.

**Cost.** Beside a silent replica, a later round takes up to 8 s.

**Test.** `test_a_client_that_takes_long_to_connect_finds_its_ledger` in `tests/ledger/membership/test_old_machines.py`.
