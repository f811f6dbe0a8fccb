# With `--urgent`, an earlier line outranks the urgent one that passed it

Status: fixed

Rank 1, and in no release. Found by the testing of the fix for [accepted-out-of-line-order](accepted-out-of-line-order.md), on real processes.

**How it showed.** `journal/bugs/scripts/core5/older_line_outranks_urgent.py` at b61f0fd7. One write holds 10,000 readings, `breaker7=closed`, and an urgent `breaker7=open`. Every member ends with `closed`.

**Cause.** Since [the node reads ahead](urgent-behind-input.md), a line that waited got its version only when it was saved, after the urgent one.

**Fix.** A line takes its time when it is read. It is still raised above the versions of earlier lives that the member has learnt of since.

**Test.** `test_an_urgent_line_passes_a_full_window_of_ordinary_ones` in `tests/controller/test_output.py` at b61f0fd.
