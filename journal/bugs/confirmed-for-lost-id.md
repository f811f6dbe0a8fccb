# `confirmed(id)` returns for a broadcast that nobody has

Status: fixed

Rank 2. Found by the testing of controllers under crashes and restarts.

**How it showed.** An origin lost an unsent broadcast with its disk. Once later ones had been pruned, `confirmed` returned for it.

**Cause.** Any id below the highest pruned one counted as confirmed.

**Fix.** The disk records the last number that each life has accepted. A pruned id counts only if this disk accepted it, and any other is
refused.

**Cost.** An id that was accepted before the upgrade, or on a lost disk, is refused once it has been pruned.

**Test.** In `tests/controller/test_catching_up.py` at b61f0fd:
`test_only_what_this_disk_accepted_counts_as_confirmed_once_it_is_pruned`.
