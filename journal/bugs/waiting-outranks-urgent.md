# A broadcast that waits through a change outranks a later urgent one

Status: fixed

Rank 1. Found by the testing of starts on old and empty folders, on release 0.6.0.

**How it showed.** An ordinary line waited for a round, an urgent one passed it, and the certificate changed. All kept the ordinary one.

**Cause.** A version began with the certificate under which the line was signed.

**Fix.** A version no longer has that certificate. Versions of different origins now cannot be compared at all, so one origin's fast clock bears on no other's.

**Test.** `test_lines_that_were_overtaken_keep_their_versions_through_changes_and_a_closing` in `tests/controller/simulation/test_coincidences.py`, and the simulator's `order_on_one_folder`.
