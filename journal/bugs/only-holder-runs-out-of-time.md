# A member skips what one connected peer still holds

Status: fixed, unless the holder is too slow to tell from a liar

Rank 3. Found by the [simulator](../testing/controller-simulator.md), about once in 5,000 seeds (steady 1006113 and 253828).

**How it showed.** In a group with liars, one correct peer alone still holds what a member lacks. It serves all that it is asked for, uses up its time, and the member reports those
lines as `missed`. With default limits, a round trip of 0.14 s and lines of 600 bytes were enough.

**Cause.** The holder was charged for four things that are not its doing.

- The member asked for each payload first of peers that had reported pruning it.
- It asks for four payloads in a round trip, which on a long path is less than the 64 KiB a second that a holder must serve.
- What only made up for the gap's growth earned nothing. So after a pause of the member, or a burst, the holder had ten seconds to serve all that the others had pruned meanwhile.
- The time for which it had been away counted against it once it was back, and a payload then waited a second for its next round (changing seed 3003804).

**Fix.** A peer has its time once to come and once to serve. Peers that have pruned a payload are asked last. A value also earns its part of a round trip: that of n - f members, or the holder's shortest up to 0.15 s. A holder that runs out of time
gets what it has earned while the gap grew, six times until all gaps are closed (`machine/skipping.py`).

**Cost.** A liar that is the only holder, and serves steadily but less than the origin sends, keeps a member behind for 70 seconds where it was 10. A correct holder that is slower than the
load for that long looks the same, and the member then skips: it could not catch up while the load lasts. So does one whose uplink is too busy to give this member 64 KiB a second.

**Why some limit must stay.** The pruners hold later lines of the same origin, which must wait for the gap. A liar that alone holds the gap can send the same bytes at the same
moments as a correct holder on a slow uplink. So whatever rate is enough for the one lets the other hold up a correct origin's lines for the gap's size over that rate: twelve days for
1 GiB at 1 KB a second. If every rate is enough, a liar holds them up for as long as it likes. Skipping first and filling the gap later breaks the origin's order.
Where one holder must be correct there is [no limit](files-take-turns.md).

The rate is what arrives. On a path of 0.14 s with an uplink of 125 KB a second, the link counts as congested and carries 23 KB a second, so the member skips.

**Tried.** Giving a holder its whole time back for each value that it serves. A holder at 40 KB a second was then waited for, and so was the liar in
`test_a_liar_that_alone_holds_old_values_cannot_trickle_them`. In changing groups, a correct holder whose floor rises more than three times during one gap is also taken for a liar that
makes a skip crawl (scheming seed 10500104, where peers lend no room).

**Test.** `tests/controller/test_only_holder.py` at b61f0fd. `test_one_that_serves_less_...` is the liar's side. The last is the slow correct holder, and is expected to fail.
