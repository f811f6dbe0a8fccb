# A retired row set limits, or took its group along

Status: fixed

Rank 1. Found by the testing of inputs.

**How it showed.** A replaced requirement kept its limit on steps. A group with one spare was dropped. The order of sheets decided whether a retired group was. A repeated `--column` lost the first.

**Cause.** Rows not in service filled any blank, a count was read as a tick, and only a group's first row could retire it.

**Fix.** A group's replaced row gives nothing. The other cases are questions, and a repeated role is refused.

**Test.** `tests/fleet/inventory/test_layouts.py`, `tests/fleet/inventory/test_reach.py`.

**Cost.** Two files of the corpus now ask.
