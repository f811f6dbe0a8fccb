# A value that waits for an unsigned epoch stays undelivered once that is closed

Status: fixed

Rank 1. Found by the [simulator](../testing/controller-simulator.md) (changing seed 206412).

**How it showed.** A liar's value names a slot of the unsigned epoch that nobody has. Once that epoch is closed, only members that restart deliver the value.

**Cause.** Closing the epoch ends the wait, but nothing looked at the waiting streams again.

**Fix.** Every stream is advanced when an epoch is closed.

**Test.** `test_a_value_that_waits_for_the_epoch_is_delivered_once_that_is_closed` in [test_unsigned.py](../../tests/controller/test_unsigned.py).
