# A circuit that is listed as 0042 and as 42 counts as two

Status: fixed

Rank 1. Found by a review of the fixes to studies and the reader of links.

**How it showed.** A group with one fibre was proved to survive its cut.

**Cause.** Ids were compared as texts.

**Fix.** Ids that differ only in punctuation or leading zeros are asked about.

**Tests.** tests/fleet/inventory/test_circuits_and_figures.py.
