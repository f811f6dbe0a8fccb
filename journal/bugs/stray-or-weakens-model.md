# An "or" between two nouns weakened the fault model

Status: fixed

Rank 1. Found by the testing of inputs.

**How it showed.** "2 crashes and 1 compromised RTU or IED" was two separate models, and "down or sending faulty messages" only crashes.

**Cause.** The cell was read as a bag of words, and fillers were thrown away.

**Fix.** A grammar must use every word and sign. Only what stands between or around the two kinds says how they combine.

**Test.** `tests/fleet/inventory/test_kinds.py`.

**Cost.** Wordings outside the grammar cost a `value` answer.

**What failed.** The first grammar asked about ordinary cells such as "2 node failures (crash)". It has those forms now.
