# A member on a slow link that keeps being reset never gets a large line

Status: fixed, but among liars an only holder can still be given up

Rank 2. Found by the testing of the core, on real processes.

**How it showed.** `journal/bugs/scripts/core9/resets_starve_large_files.py` at b61f0fd. A member lacks six lines of 1 MB. Its links carry 130,000 bytes a second and are reset every 20 seconds.
It got none of them, nor the small line behind them. Among liars it had skipped them, until [holders were given more time](files-take-turns.md).

**Cause.** Five transfers take turns on a link, so none had ended when it was reset, and a reset dropped what had come.

**Fix.** A transfer goes on from where a reset broke it off, as it does after a stall (`machine/payloads.py`). A peer that refuses the rest costs none of the earlier bytes: the first fix lacked that, and still starved
where a peer that had pruned the line was asked first (`--pruned`). If the result is wrong, the payload is fetched whole.

**What stays.** A member keeps at most 1 MiB of broken-off transfers from each peer, so that a liar cannot fill its memory. The first transfer always fits, and the others may start over.
So five lines at once (`journal/bugs/scripts/core10/resets_waste_transfers.py` at b61f0fd) took 34 s and 14 MB, where one at a time took 12 s and 5 MB. Before the fix, none came in 120 s.
Among liars, a holder earns time for the bytes of only two such breaks of a payload, since it could otherwise send junk for ever. So an only holder can still run out of time, and its lines are then reported as `missed`.
In simulated time, at the rate above, a reset every 20 seconds does that to two origins' files, while one origin's arrive with a reset every 7.

**Not built.** A larger allowance would only move that limit. Running fewer transfers at once on a link that breaks would waste less, but changes how all payloads are scheduled.

**Test.** `test_files_arrive_over_links_that_never_last_for_a_whole_one` and the three after it, in `tests/controller/test_only_holder.py` at b61f0fd. The one for what stays is expected to fail.
