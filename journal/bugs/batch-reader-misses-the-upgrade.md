# A batch's reader does not hear that the upgrade took an answer back

Status: fixed

Rank 3. Found by an upgrade of real processes after release 0.8.0.

**How it showed.** A reader went on from its cursor and kept a `found`, although the request read `none-found`.

**Cause.** Only a dispute, a withdrawal or a restore made the pages begin again.

**Fix.** No cursor of 0.8.0 holds, so such a reader gets all its answers once more.

**Tests.** `test_a_batchs_cursor_from_before_the_upgrade_begins_again` in [test_regions.py](../../tests/upgrade/test_regions.py).
