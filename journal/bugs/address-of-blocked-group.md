# A controller was rolled out onto an address that a blocked group still used

Status: fixed

Rank 2. Found by the testing of fleets and rollouts.

**How it showed.** A controller moved from North to South. North was blocked and kept its epoch, and South's new epoch had the same address.

**Cause.** Addresses were compared within the inventory, and not with the epochs in service.

**Fix.** All groups are decided before any is written. A group that would gain an address from one that is blocked or unlisted is blocked too, and so
on down the chain. If both move, the giver is written first, and the taker's reason says what must stop before it starts.

**Test.** `tests/fleet/rollout/test_rollout.py::test_no_group_gets_an_address_that_another_still_uses`.

**Cost.** A renamed group is blocked until its old folder is deleted.
