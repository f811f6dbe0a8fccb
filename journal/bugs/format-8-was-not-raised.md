# Changed rules ran under the last release's format number

**Found by** an independent test of upgrades from 0.8.0, on real processes, before any release had the bug.

**How it showed.**

- A follower that was behind at the upgrade, or any replica that had been killed, replayed a batch's entries by the new rules. The batch's answers then gave 404 whenever it led.
- Replicas of both releases accepted each other, and the old ones dropped every acknowledged write over 4 KiB, which they could not decompress.
- A worker of 0.8.0 got work, failed it for the same reason, and solvable requests ended `none-found`.

**Cause.** Commands had become compressed, and a batch's questions were cut into other jobs, while the format stayed 8. The replay test had logs of formats 4 to 7, but none of the release that was current.

**Fix.** The format is 9. Entries of format 8 are applied by the catalog itself, and the two rules that differ ask `Tables.format`. Every call to a replica names its caller's format, so an earlier coordinator is refused. The workers' poll has a new tag, and only the last release's is still recognized by name.

Freezing a copy of format 8's rules, as formats 1 to 7 have, would have cost about 5,000 lines to keep two conditions. The recorded logs make the cheaper way safe: a change that alters what an old entry writes fails the replay test.

**Cost.** A follower that stopped at another entry than the leader is refilled once at the upgrade.

**Tests.** `tests/upgrade/test_replay.py` and `test_folders.py` with format 8, `test_a_coordinator_of_an_earlier_release_is_told_to_upgrade`, and `test_a_worker_of_the_last_release_is_named_until_it_has_gone`.
