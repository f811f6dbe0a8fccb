# An operator could not cancel another engineer's task with the id of one of their own

Status: fixed

Rank 3. Found by a reading of the fixes for requests.

**How it showed.** `cancel ID` said that the operator's own task had ended, exited with 0, and left the other running. With two other engineers' tasks it ended the request, even from the console's button for the audit.

**Cause.** A request, a check and an audit may share an id, and `cancel` guessed which was meant.

**Fix.** An operator's cancel is refused if it could mean tasks of two engineers, and names them. `cancel --kind` chooses, and an audit has a route of its own, which the console uses.

**What was tried.** Taking whichever is open is not safe: a cancel of one's own task that is repeated after a lost reply would end the other's.

**Tests.** The two about operators in tests/coordinator/faults/test_audits_and_cancels.py.

**Script.** `journal/bugs/scripts/answers/shared_id_is_not_cancelled.py` at 3b2959cd.
