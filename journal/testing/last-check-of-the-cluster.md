# The last check of the cluster before 0.7.0

A model that had written none of the product ran the [separate recorder](cluster-promises.md) on new seeds, on one shared machine of 32 cores. Every role was its own process.
The recorder keeps what clients sent and got back while replicas, coordinators and workers are killed, paused, cut off, restarted and given empty or old disks. Its judge imports nothing of the product.

## The promises

These are the cluster's part of [the promises](../../docs/promises.md). The ids are those in the names of the judge's tests.

| Promise | Ids |
|---|---|
| A saved verdict survives two lost disks, is saved once and never changes | B2, B8, L1, L2, L3, L11 |
| No read is out of date. Work goes on while a minority is struck, and all five replicas catch up | L4, L5, L6, J11, J12 |
| An accepted job is never lost, has one id, ends, and then never changes | B6, J1, J2, J3, J13, J16 |
| Faults change no verdict, on shards either, and a pass's accounts balance | J10, S1, S2, V1, W3 |
| A counterexample replays, and random runs refute no pass | B3, B4, V4, W13 |
| An answer is proven, saved, within its limits, exactly priced and no dearer than an earlier one | J4, J5, J6, J8, J9, V5, V12, W4 to W9, W11 |
| Winners are run live | B5, J7, W10 |
| Preferences, offers and a search's time survive faults | T1, T2, T3, T5 |
| The atlas loses nothing. Only a withdrawal retracts, and its alarm lists the answers | J17, J19, J20, J21 |
| The learner equals a fresh one | N1, N2, N4 |
| No role or command crashes, and waits, exit codes, cancels and pages are as documented | J22, J24, A2, A3, A6, A8, A10, X2 |

Not checked: disputes, forged verdicts, fair shares, takeover times, limits on input, revoked tokens and certificates, backups of a running ledger, the learner's guard, wrong clocks and real power loss.

## The runs on ad0d65a4

Each command follows `.venv/bin/python -m testbed.recorders.`.

| Command | Calls | Faults | Result |
|---|---|---|---|
| `cluster --seed 92101 --seconds 420 --workers 3` | 17,939 | 56 | **Failed.** 93 of 94 tests held, and L6 broke |
| `cluster --seed 92104 --seconds 150 --drain 120 --workers 3 --odd` | 11,047 | 27 | All 94 held |
| `cluster.withdrawals --seed 92102 --seconds 240 --every 90` | 5,345 | 89 | All 36 held |
| `cluster.shapes --seed 92103 --seconds 240` | 1,366 | 125 | All held, over 366 jobs |

With seed 92101, five current replicas [did not start again](../bugs/spelling-counts-as-left.md) after a clean stop. The recorder had by then destroyed two disks and could read nothing back, so it was stopped.
The other three folders were started beside two empty ones, on one list of five new addresses. The record was read back from those and judged, without the calls that the stopped ledger had refused. All 4,125 jobs were there.

## The latest fixes, on ad0d65a4

The scripts are in `journal/bugs/scripts`.

| Script | Result |
|---|---|
| `places3/operator_walk.py 92111 420` | 110 steps held |
| `places3/old_lists_walk.py 92112 300` | 115 steps held |
| `places3/slips_tour.py` | All four ways held |
| `last/unused_folders_tour.py` | Both ways [bar a start](../bugs/folder-without-addresses-bars-a-start.md) |
| `last/short_hosts_tour.py` | All five ways held |
| `last/short_host_and_small_shards.py` | Four ways held as written, and `all_the_others_suffice` was run only at n=12. `too_large_for_all` waits [with a wrong reason](../bugs/short-host-is-blamed-on-the-network.md) |

`cluster.shapes --seed 92105 --seconds 120 --short` also held, with 1,145 calls, 54 faults and 337 jobs.

## The runs on c84656c5

That commit has the first fix for the failed start. Seed 92101 ran for less time than when it failed, so **the failed run has not been repeated in full.**

| Command | Result |
|---|---|
| `cluster --seed 92101 --seconds 270 --workers 3` | Not finished in time, and so not judged |
| `cluster --seed 92106 --seconds 210 --workers 3` | OK: 0 of 10 tests of evidence broken; 0 of 31 tests of plans and steering broken over 347 requests; 0 of 54 tests broken; 13126 calls, 32 faults, 3057 jobs |
| `last/spelling_counts_as_left.py` | Held |
| `last/one_replica_behind_proxies.py` | [The start is still barred](../bugs/one-replica-behind-proxies-bars-a-start.md) |
| `places3/operator_walk.py 92113 240` | 80 steps held |

## The run on 03f823c1

That commit has the second fix, and the last change to the code. Its author repeated the failed run in full, with the recorder unchanged: `cluster --seed 92101 --seconds 420 --workers 3`.
All 95 tests held, over 29,118 calls, 76 faults and 7,038 jobs. The scripts `last/one_replica_behind_proxies.py` and `last/spelling_counts_as_left.py` held too.
