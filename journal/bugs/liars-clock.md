# A liar's version outranks every later one

Status: open

Rank 2. Found by a reading of the manual's limits, on release 0.4.0.

**How it showed.** A program that compares versions across origins keeps a liar's setting for ever.

**Cause.** A version begins with its origin's clock, and members have no agreed time.

**What was tried.** Refusing far-off times makes members differ. Delaying them holds up the alarms of a correct origin whose clock is fast, and for
good, since its versions must rise. A liar that may set a value can also send it again after each correct one.

**Test.** `test_a_liars_version_does_not_outrank_every_later_one` in [test_open_limits.py](../../tests/controller/test_open_limits.py).
