# One liar makes correct members ignore each other

Status: fixed

Rank 1. Found by the testing of controllers with Byzantine members, on ad3b774f.

**How it showed.** A liar signed a line with a fifth field of about 980 nested arrays. The member that could read it passed it on, and its peers called that member a liar.

**Cause.** The decoder skipped the field by recursion, so the verdict depended on the depth of the caller's stack. Whoever passed a bad body on was blamed for it.

**Fix.** A line has no further fields. Bad lines convict the origin that signed them. A padded line in an old history stays readable, and is fetched on an honest set's offers.

**Test.** `padded_lines_convict_only_their_origin` in `testbed/streams/cases/withholding.py`, with its mutant.
