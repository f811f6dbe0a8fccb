# A worker that is replaced within seconds stays on the roster

Status: open, and no fix is possible

Found by the testing of the fix for [long-absent workers](check-forgets-long-absent-workers.md).

**How it showed.** One of two workers goes silent, and one with another name joins at once. Ten minutes later a check that is too large waits for a third worker. It ends if the replacement came 15 s later, or had the same name.

**Promise.** A check "waits until there are as many workers again", and "a new worker takes an absent one's place".

**Cause.** `Roster.heard` gives away a place only at the newcomer's first poll, when the silent worker still counts as present.

**Script.** `scripts/places/quick_replacement_swells_roster.py`. It takes thirteen minutes.

**Why it stays.** Between two polls of one worker, a coordinator sees the same whether that worker stopped and was then replaced, or a worker was added and the first then paused. In the second case the cluster has had both,
and a check that ended without the paused one would be `inconclusive` because of a fault. Counting a late poll as absence would narrow the window and not close it, and was not tried. So the check waits, `status` names the worker, and draining it from another machine ends the wait.

**What failed.** The choice was put off: a worker that was found absent, and had not polled since a newcomer joined, gave that one its place. The test below then passed. But with a worker added and the first paused before its next poll, the roster had two workers instead of three.
The coordinator gets the same polls at the same times in both.

**Test.** `test_a_worker_that_is_replaced_before_it_is_missed_is_not_awaited` in `tests/coordinator/test_roster.py` is expected to fail.
