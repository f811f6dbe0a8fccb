# A discarded fault model or forced closing still binds the members

Status: fixed where it could cost a right answer

Rank 1. Found by a reading of `keys` during the testing of changes and upgrades.

**How it showed.** After `--fault crash:1` was taken back, members still had that certificate, under which one Byzantine member is believed.

**Cause.** The next certificate followed the mistake, and so had to carry it.

**Fix.** Such a mistake is replaced by a copy of the good certificate. Among plain crashes it is still passed over, so its strong set counts until the closing. See [the decisions](../controller/last-gaps-in-changes.md).

**Test.** tests/controller/certificates/test_discarding.py, whose last test is expected to fail.
