# `fleet status` shows a fault to spare while a gone key still counts as one

Status: fixed

Rank 3. Found by the testing of the operator's tools, on real processes at 2dc7b965.

**How it showed.** In a group of seven with one member down, writing off a dead one raised the margin from 0 to 1, though the closing still waited.

**Cause.** Only the running certificate was looked at.

**Fix.** The margin is the least over the open epochs that have gone keys. A member's own `faults_left` follows the same rule.

**Test.** `test_a_replaced_key_counts_as_a_fault_until_the_closing` in tests/fleet/rollout/test_guards.py, and the first in tests/controller/runtime/test_uneven_changes.py.
