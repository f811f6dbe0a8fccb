# A stranded line that has come again makes a new member warn, and holds up a seal

Status: fixed

Rank 2. Found by the testing of the fix of [stranded-line-at-a-joiner](stranded-line-at-a-joiner.md), on real processes
(script (`journal/bugs/scripts/core5/joiner_warns_of_stranded_lines.py` at b61f0fd)). The last row is from the simulator's changing seed 7600196.

| How it showed | Cause | Fix |
|---|---|---|
| With one member down, a change to liars is never sealed. | The holder waited without end for n - f members to have unsigned slots that they will never take. | A seal does not wait for slots that are sent again, or that a correct member has closed without. |
| A new member warns for good that it holds a broadcast which it cannot deliver. | It had fetched the stranded slot, which never gets stable. | It does not warn of an unsigned slot once it has delivered that id or a later one. |
| An origin shows its peers as `up` while it is still sending its lines again. | Health excused every stranded slot as soon as the first was to be repeated. | It excuses them once the last has come again. |

**Tests.** The last three in `tests/controller/test_stranded.py` at b61f0fd, and the last in `tests/controller/test_scarce_history.py` at b61f0fd.
