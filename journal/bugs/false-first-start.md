# `--first-start` after a lost disk delivered broadcasts twice

Status: fixed; no fix is possible while no peer that has met the member is in reach

Rank 2. Found by a reading of the manual's limits, on release 0.4.0.

**How it showed.** The folder was empty, so the member took itself for new.

**Cause.** Nothing checked the operator's word.

**Fix.** Each connection begins with the peer's last mark of this member, which only the member can have made. It then records the doubt and stops. A
peer keeps a mark on its disk, so its own restart does not matter. A new epoch voids the marks, but a first start there gets all of the earlier epochs as `replayed`
anyway, and its positions [jump](position-after-another-reader.md).

**What stays, and why.** Under `crash:3`, let c have lost its own disk, and never have reached d since. In one run d has delivered a line from a, and lost its disk. In
the other d has never run. Then a and b crash, and d starts with `--first-start` beside c. Both have the same bytes in both runs. In the second, d must deliver the line,
as two crashes are within the model, and so it does in the first. It stops as soon as a or b is back. Leaving the option out is always safe.

**Test.** `test_a_first_start_after_a_lost_disk_is_refused_before_anything_is_delivered_again` and the two after it in
[test_blame.py](../../tests/controller/test_blame.py). The last is those two runs' first, and is expected to fail.
