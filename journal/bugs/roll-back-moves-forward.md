# A roll-back signed a protocol that the group had never run

Status: fixed

Rank 1. Found by the testing of the operator's tools, on release 0.6.0.

**How it showed.** Epoch 2 gave a controller a wrong address, and kept the protocol. With the row restored, `--roll-back North 1` signed the cheapest protocol known, of 6 steps, where epoch 1 had one of 2. The only reason given was the move.

**Cause.** `_earlier` in `fleet/deciding.py` returns nothing if the group already runs the wanted protocol. `decide` takes that for no roll-back, so the change of the inventory chooses the winner.

**Fix.** With an order to roll back, the present protocol is proved again and pinned. The group is blocked if it no longer fits.

**Tests.** `test_a_roll_back_to_the_present_protocol_signs_no_other` in `tests/fleet/rollout/test_restored.py`.
