# A certificate with a new operator cannot be discarded

Status: fixed

Rank 3. Found by the testing of changes and upgrades, on real processes at ad3b774f.

**How it showed.** With either key, `keys --discard` asked for the other.

**Cause.** The mistake was recorded only beside the old key, and only the new one can follow it.

**Fix.** It is recorded beside both.

**Test.** tests/controller/certificates/test_discarding.py.
