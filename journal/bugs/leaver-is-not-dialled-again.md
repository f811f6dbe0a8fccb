# A removed member that cannot dial never finishes its handover

Status: fixed

Rank 1. Found by the testing of controllers under faults.

**How it showed.** A member that only takes connections had seven accepted broadcasts when it was removed. Its links were reset once during the handover. After 90 s it still ran, none of the seven had arrived, and the rest showed
all as `up` (`journal/bugs/scripts/nodes/leaver_is_not_dialled_again.py` at 3b2959cd).

**Promise.** Every pair must be able to connect in at least one direction. A removed member hands over what it holds, and then stops by itself.

**Cause.** `Bequests.unheard` lists a removed key only until it has named its heads, and not until they have been fetched.

**Fix.** Members dial a removed key until its epochs are closed, after pauses of up to ten seconds. On a network its neighbours do so, under new keys too.

**Test.** `test_a_removed_member_that_cannot_dial_is_dialled_again` in `tests/controller/simulation/test_removal.py`.

Such a member was not told at all if its key was replaced while it was down, because peers dialled only its successor (`journal/bugs/scripts/nodes/replaced_key_is_never_told.py` at 3b2959cd). They now keep the connection if the old key answers there. New files also dropped a removed member's edited address, which a running member now remembers. The last two tests of `tests/controller/runtime/test_leaving.py` show these.
