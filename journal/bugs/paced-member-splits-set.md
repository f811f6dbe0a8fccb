# A liar's bare headers hold up one member's votes for 18 minutes

Status: fixed

Rank 2. Found by the testing of controllers with Byzantine members, on ad3b774f.

**How it showed.** 501 headers that each claimed 4,096 lines left a broadcast delivered at one correct member alone.

**Cause.** An instance was charged for its header's claim when it began.

**Fix.** An instance costs only its turn. Lines and bytes are charged when a decided batch is vouched for, and delay only the next such batch.

**Test.** `a_liars_bare_headers_hold_up_no_vote` in `testbed/streams/cases/withholding.py`, with its mutant.
