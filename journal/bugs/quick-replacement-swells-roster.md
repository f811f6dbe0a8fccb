# A worker that is replaced within seconds stays on the roster

Status: fixed

Found by the testing of the fix for [long-absent workers](check-forgets-long-absent-workers.md).

**How it showed.** One of two workers goes silent, and one with another name joins at once. Ten minutes later a check that is too large waits for a third worker. It ends if the replacement came 15 s later, or had the same name.

**Promise.** A check "waits until there are as many workers again", and "a new worker takes an absent one's place".

**Cause.** `Roster.heard` gives away a place only at the newcomer's first poll, when the silent worker still counts as present.

**Script.** `journal/bugs/scripts/places/quick_replacement_swells_roster.py` at 3b2959cd. It takes thirteen minutes.

**Why it stayed at first.** Between two polls of one worker, a coordinator sees the same whether that worker stopped and was then replaced, or a worker was added and the first then paused. In the second case the cluster has had both,
and a check that ended without the paused one would be `inconclusive` because of a fault. Counting a late poll as absence would narrow the window and not close it, and was not tried. So the check was left to wait.

**What failed.** The choice was put off: a worker that was found absent, and had not polled since a newcomer joined, gave that one its place. The test below then passed. But with a worker added and the first paused before its next poll, the roster had two workers instead of three.
The coordinator gets the same polls at the same times in both.

**Fix.** That attempt was right, and the objection to it asked too much. The roster already gives the place of a paused worker to one that joins five seconds later, so it never promised to tell a pause from a loss.
It now has a rule that a coordinator can apply: the roster grows only if its workers were heard beside the new one. Five seconds after a worker got a new place, it takes that of an absent one which has not polled since it joined.
If that one had only paused, a check still hopes for it for ten minutes, because the cluster was that large a moment ago, and it gets a new place when it returns.

**Cost.** A worker that goes silent between a new one's first poll and its own next, which is at most two seconds, and stays away for over ten minutes, is not awaited. A takeover within the five seconds leaves both on the roster.

**Tests.** The last three in `tests/coordinator/sharing/test_roster.py`. The first of them was an expected failure.
