# A liar's version outranks every later one

Status: superseded. Versions of different origins cannot be compared any more

Rank 2. Found by a reading of the manual's limits, on release 0.4.0.

**How it showed.** A program that compares versions across origins keeps a liar's setting for ever.

**Cause.** A version begins with its origin's clock, and members have no agreed time.

**Why there is no fix.** The manual defines a version as the origin's clock followed by the id, the same at every member, and asks nothing of clocks.

- In one run d is correct, and its clock shows the last time that a version can hold.
- In the other d lies, and sends the same bytes.

Every member must deliver d's broadcast in the first run, at once and with that version, so it does in the second. No later version can be higher
unless it stops being a clock. Any earlier cut-off only moves the argument there, and a cut-off by each member's own clock makes members differ.

A version that counts what its origin had delivered would put a later broadcast above the liar's. It would end the comparison by time that programs rely
on, and gain nothing: a liar that may set a value can send it again after each correct one, and is then rightly the newest. Only the program can
say which origins may set what. Kept by origin and name, as the manual's sample does, a liar's version outranks only its own.

**What was tried.** Delaying far-off times holds up the alarms of a correct origin whose clock is fast, and for good, since its versions must rise.

**Test.** `test_a_liars_version_does_not_outrank_every_later_one` in `tests/controller/test_open_limits.py` at b61f0fd.
