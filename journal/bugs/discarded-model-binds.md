# A discarded fault model or forced closing still binds the members

Status: fixed

Rank 1. Found by a reading of `keys` during the testing of changes and upgrades.

**How it showed.** After `--fault crash:1` was taken back, members still had that certificate, under which one Byzantine member is believed.

**Cause.** The next certificate followed the mistake, and so had to carry it.

**Fix.** Such a mistake is replaced under its own number. See [the decisions](../controller/last-gaps-in-changes.md).

**Test.** The last two in tests/controller/certificates/test_discarding.py.
