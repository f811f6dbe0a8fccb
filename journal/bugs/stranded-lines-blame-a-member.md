# After stranded lines, a member that fetches the history shows level members as `behind` for good

Status: fixed

Rank 2. Found by the testing of the controller's fixes (script (`journal/bugs/scripts/core3/stranded_lines_blame_a_member.py` at b61f0fd)).

**How it showed.** A pair is upgraded from 0.4.0 and moves to new keys. b is put back to before that, confirms a line, and gets the newest files. The line
reaches a. Then e joins, and shows a as `behind` for ever, though all three have the same lines. A member that loses its disk does the same.

**Cause.** e has not closed the unsigned epoch, so it fetches the stranded slot from b. a has closed it and never takes that slot.
`Watch._was_stranded` excused only a slot that no correct peer has. The same mistake caused [a loss and a forgery](stranded-line-at-a-joiner.md).

**Fix.** A peer is not behind in an epoch that it has closed, once the line has come again or has been pruned. Until then it does lack the line, and is `behind`.

**Tests.** `test_a_member_that_joins_later_holds_nobody_to_be_behind` and the next, in `tests/controller/test_stranded.py` at b61f0fd.
