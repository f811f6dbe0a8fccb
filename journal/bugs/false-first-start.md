# `--first-start` after a lost disk delivered broadcasts twice

Status: fixed

Rank 2. Found by a reading of the manual's limits, on release 0.4.0.

**How it showed.** The folder was empty, so the member took itself for new.

**Cause.** Nothing checked the operator's word.

**Fix.** Each connection begins with the peer's last mark of this member, which only the member can have made. It then records the doubt and stops. A
peer forgets the mark when it restarts, and a new epoch voids it, so the mistake is not always caught.

**Test.** `test_a_first_start_after_a_lost_disk_is_refused_before_anything_is_delivered_again` in
[test_blame.py](../../tests/controller/test_blame.py).
