# A restore of a restore outranks a later restore of their source

Status: fixed

Rank 1. Found by the testing of the fix for [two restores of a ledger from a fast clock](fast-clock-outranks-later-ledger.md).

**How it showed.** A ledger is formatted on a clock that is a year ahead. On right clocks it is restored, that ledger is restored, and last the first source is restored again. Three replicas of the last ledger move, and the machines that they left return with the second restore's folders.
The two that stayed set their disks aside, and a coordinator that restarts refuses the present token with a 401.

**Promise.** After a restore, machines of the old ledger that come back are ignored.

**Cause.** The births are B+1, B+2 and B+1. `youth_of` compares the times of the restores only between equal births, although both names hold one.

**Script.** `journal/bugs/scripts/places/restore_of_a_restore_outranks.py` at 3b2959cd.

**Fix.** All that descend from a ledger born in the future share one birth. The times of their restores order them, and each time is later than its source's.

**Test.** `test_a_restore_of_such_a_restore_comes_after_it_and_before_a_later_one` in `tests/ledger/membership/test_old_machines.py`.
