# After any change of epoch, one liar ends every correct member, at each start

Status: fixed

Rank 1. Found by the testing of the fixes to controllers, on real processes.

**Promise.** Whatever a liar sends, no correct member crashes, and every accepted broadcast arrives.

**How it shows.** `journal/bugs/scripts/epochs/liar_overflows_missed.py` at b61f0fd7. Four members under `byzantine:1` change their keys. The liar never says that it has handed
over. It reports 100 streams of its own in the sealed epoch as pruned up to slot 2^62 - 1, each with a signed `Last`, and then fills the history. All
three correct members exit with `can't serialize ints < -2**63 or > 2**64 - 1`. They do so again after a restart without the liar. With streams of one
slot they run on. With the default history (`--default`) they end after 140 seconds.

**Cause.** `CatchUp.on_last` in `machine/catchup.py` believes an origin alone (`Epochs.may_prune_alone`), for any count. `Log._keep_miss` in
`machine/log.py` adds up the counts of a flow's old `missed` entries when it prunes them, and the sum cannot be encoded. The entries are on disk, so
each start prunes them again.

**Fix.** An origin is believed alone only below 2^44 slots, and the sum of old counts is capped.

**Test.** `tests/controller/test_lone_pruner.py` at b61f0fd.
