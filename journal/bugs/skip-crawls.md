# One liar makes a member skip one slot a second

Status: fixed

Rank 2. Found by the testing of controllers against liars.

**How it showed.** The liar bore true witness to every second slot of a pruned range. After 60 s the returning member had passed 58 of 3,001
slots.

**Cause.** A skip stopped at the first proven slot, and the next needed two more stalls.

**Fix.** A skip is one jump, to where a peer that still has time holds values again ([never-skips](never-skips.md)). A peer that may lie can
shorten three skips of one gap at most. The same case now takes one skip and 11 s.

**Cost.** Stray values inside the gap count as missed, even if they had already arrived.

**Test.** In `tests/controller/test_catching_up.py` at b61f0fd:
`test_a_liar_that_witnesses_every_second_slot_does_not_make_a_skip_crawl`.
