# A removed liar makes a sleeper skip slots that never were, and blocks its broadcasts for good

Status: fixed, but for slots that the origin has really signed, where no fix is possible

Rank 1. Found by the [widened simulator](../testing/controller-simulator.md), in the redesign of epochs and catch-up.

**How it showed.** A member sleeps through a change, and boots with the old epoch still open on its disk. Removed members, more than that epoch allows to lie,
report that they have pruned slots which nobody filled. It gives a false `missed`. If the stream is its own, its next broadcast says that those slots
come first, and no member ever delivers another line of that lane.

**Cause.** Signatures cover values, but a skip rests on counts alone, and the sleeper believes them by void thresholds.

**Fix.** A member skips no further than a value that the origin has signed, which peers keep for each stream and show on request. That costs a skip
one more round trip. An origin names no stream that ends in a skip. Void keys can still make a sleeper skip slots that were really signed. Hiding such
skips from the peers until they agreed was tried, and members that had all skipped a stream then hid it from each other.

**What stays.** That sleeper reports as `missed` a line that the group still has. Its report can make a new member skip it too, while only one holder is in reach (scheming seed 4920029).

**Why no fix is possible.** Take a, b, c and d under `crash:3`. d is off while a sends two lines, and c, with a short history, prunes the first. c and d are then cut off from a and b, and d starts.

- In one run a and b have crashed for good. c has delivered the second line, so d must too, and must report the first as `missed`.
- In the other a and b have removed c, and hold both lines. c runs on unaware.

c does the same in both, so d hears the same for as long as the cut lasts, which may be any time. In the first run it must skip at some moment, and in the second it then skips at that moment too.
Nothing that c could show helps, as it need not even lie. Nor does a peer's refusal of the old keys: a cut hides that, and no key proves it.
A new member that follows d's report has the same choice: the report is the same as after a true gap, and the one holder may lie.

**What was tried.**

| Attempt | Result |
|---|---|
| Skip only while more than half of the members are connected | The failing test passes, and so do 200 steady seeds. But in the first run above d never delivers the second line, with crashes alone. |
| After the seal, take back a skip at the end of a stream if enough peers hold its slots | The line arrives, and 120 changing seeds pass. But the program has had the false `missed`, and now counts the line twice. It does nothing once a later line has been delivered, which the removed member can arrange. And the member's counts fall, which its peers ignore. |

Neither was kept.

**Tests.** `test_a_removed_liar_cannot_make_a_member_with_old_files_skip` in `tests/controller/test_sleepers.py` at b61f0fd. In `tests/controller/test_void_slots.py` at b61f0fd,
`test_void_keys_make_no_sleeper_skip_a_line_that_the_group_still_has` is expected to fail, and the last is the two runs.
