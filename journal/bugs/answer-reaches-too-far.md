# A saved answer settled what its question never showed

Status: fixed

Rank 1. Found by the testing of inputs.

**How it showed.** Once "Barton" was a group by itself, "Bartons" was never asked about. Leaving out a stray ASH-9 dropped all of Ashby.

**Cause.** The first answer was kept under one name of the pair. The second was kept under a pattern, and applied to plain names.

**Fix.** The key `alike` has both names. A pattern holds only for odd names, and is not offered if a plain name fits it. Groups that are left out whole are named.

**Test.** `tests/fleet/inventory/test_reach.py`.

**Cost.** A saved `name."X" = "X"` does not say which pair it settled, so that pair is asked about once more.
