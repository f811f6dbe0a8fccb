# A seal can wait for longer than five minutes

Status: fixed for changes that remove nobody and allow no more liars; open for the others

Rank 3. Found by a review of the fixes to epochs.

**How it shows.** Before a removal or more liars, a member waits for n - f members to hold what is pruned or unsigned. If too few of its holders are up,
the old keys serve until one is back, and health says so. Release 0.4.0 sealed five minutes after n - f members had moved. A history that
is still spreading holds the seal up too.

**Cause.** Such values cannot be carried, and after the seal too few members could vouch for them.

**Fix.** A change that keeps its holders no longer waits past the five minutes for a history that is still spreading, since that spreads as well after the seal.
Nor does a holder wait for ever for pruned values of its own or of a removed member, which it is [believed about](gap-before-handover.md).
For a member that stays it gives up once the old epoch has had no quorum for five minutes (cunning seed 3026045). Its own lines would wait for as long as that member is down,
and now only [that member's gap](gap-before-handover.md) does. While the old epoch still delivers it waits, since another holder may return and close the gap.

**Why the rest has no fix.** Let r be a member that is being removed, and whose only keys are the old ones. A confirmed, unsigned value is with r and
with one correct member d that stays. The third holder lies, and denies it. r is switched off for six minutes.

- In one run that is so, and the others must deliver the value, because d has.
- In the other d is the liar and has made the value up. The third member is correct, and r never had it.

Without r the others hear the same in both, for ever. So they must either hear r under its old keys after the five minutes, or split the first run, or
deliver a forgery in the second. For a third member's pruned value the same holds of `missed`. With more liars, the two holders that the old model believes
are no more than the new one lets lie, so the new model cannot hold before the others have fetched the value. Waiting is the only choice that gives no wrong
answer inside the old model, and health says what it waits for.

**What was tried.** Giving up after five minutes left the new members without that history, and without its origins' later broadcasts: see
[uncarried-history.md](uncarried-history.md). Voiding the old keys for votes and keeping them for witnesses would shorten what a removed member can do. It
needs a second seal, and was not built.

**Tests.** `test_a_history_that_is_still_spreading_holds_up_no_seal_that_keeps_its_holders` and the next two, in `tests/controller/test_sealing.py` at b61f0fd.
`test_the_old_keys_are_void_in_five_minutes_though_a_holder_of_the_history_is_down` in `tests/controller/test_handover.py` at b61f0fd is
expected to fail.
