# A group whose first epoch was lost before it was copied out stays blocked

Status: open

Found by the testing of the fixes to the ledger and to rollouts.

**How it shows.** The key is outside the rollout, and the folder is restored from before a new group was applied. The message asks for a copy from a
controller, but none ever had files. `--offline` does not help. In release 0.6.0 the group is `new`.

**Cause.** `require_unsigned` (fleet/present.py) gives no way to say that the group never ran.
