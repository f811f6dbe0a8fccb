# Among liars, `--after` gives new lines as `replayed` to a member that sleeps through a change

Status: fixed

Rank 3. Found by the testing of the controller's fixes, on real processes (script (`journal/bugs/scripts/core5/after_replays_across_a_change.py` at b61f0fd)). Release 0.4.0 has it too.

**How it showed.** A member has once started without a position. Much later it stops, an origin writes before and after a change of keys, and the member returns with `--after`. The first line is `replayed`.

Random faults on real processes then showed the same without a second start: the member began without a position, was level, and was later cut off during a change. That also
happened if the group had no liars until that change.

**Cause.** A liar may send a lost disk's id again in another stream, so nothing is new while the member lacks another stream of that flow. That rule outlived the start that it was for.

**Fix.** The disk notes for each flow when all peers have answered and the member has fetched what they had. It does so under every model. From then on the rule no longer applies there, in that life or in later ones that start with a position.

**Cost.** A member that has never had an answer from every peer since that start still applies it.

**Test.** `test_a_start_without_a_position_long_ago_replays_nothing_after_a_change` and the next, in `tests/controller/test_greetings.py` at b61f0fd.
