# After an interrupted rollout, a group is given an address that a blocked group still has

Status: fixed

Rank 3. Found by killing rollouts and changing the inventory between runs.

**Promise.** A group that would take an address that a blocked or unlisted group still has is `blocked`.

**How it shows.** Group a gives up an address and b takes it. The run writes both epochs and ends before it reports them. In the next run a is blocked, by a
budget of "TBD" for example, so its new epoch is not announced and its controller stays where it was. b is reported as `changed` all the same, with the note
that the address is free only once a has moved, and as `unchanged` with no note from then on. Without the interruption b is `blocked`.
`journal/bugs/scripts/clients/cut_rollout_shares_address.py` at 913c479d shows it.

**Cause.** `Rollout._held_back` in `fleet/rollout.py` tests only the plans of this run, and `_taken` counts an address of the group's own unreported epoch as
its own already. So nothing tests an unreported epoch's addresses again when `_standing` reports it, or when a further epoch follows it.

**Fix.** An address is a group's own only once its epoch has been reported, and unreported epochs are held back like new ones.

**Test.** `test_an_unreported_epoch_gets_no_address_that_a_blocked_group_still_uses` in `tests/fleet/rollout/test_rollout.py`.
