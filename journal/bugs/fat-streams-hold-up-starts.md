# A liar's long streams slow every later connection

Status: fixed

Rank 2. Found by the testing of controllers with Byzantine members, on ad3b774f.

**How it showed.** 250 streams of 9 kB for each member delayed an alarm by 37 s after each restart.

**Cause.** A stream cost its origin the same allowance however long it was.

**Fix.** A stream that names more folders and processes than the group has keys costs as many streams as it is longer. Refusing it would convict members that have listed one already.

**Test.** `a_liars_long_streams_cost_more` in `testbed/streams/cases/withholding.py`, with its mutant.
