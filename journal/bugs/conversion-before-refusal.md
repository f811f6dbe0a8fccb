# An old folder is converted for a start that is refused, or for another group

Status: fixed

Rank 1. Found by the last check of release 0.6.0.

**How it showed.** A start with a wrong `--after` left a folder that 0.5.0 could not open. Another group's files claimed a folder, which then refused the right ones.

**Cause.** The conversion came first, and compared only names.

**Fix.** A start is rehearsed on the draft. The folder keeps its last epoch and key sets, and the first certificate must follow them. A folder of 0.4.0 has them in its saved group files.
Where key sets cannot be compared, as with a certificate that 0.6.0 signed, a group in which every member has another address is refused, unless `enrol --data` has converted the folder for that key.
A folder of 0.3.0 or earlier names neither keys nor addresses. It has only a digest of its keys, members, faults and protocol. A start computes that digest from the first certificate and the bundle, and asks for `enrol --data` if it differs.
A certificate that 0.6.0 signed names no earlier keys, so with one only the names and the epoch are compared.

**Tests.** `test_a_refused_start_leaves_the_folder_to_the_earlier_release` in `tests/controller/migration/test_commands.py`, and `test_groups.py` beside it.

**Cost.** A new group can no longer be started on old folders. Several tests did that, and now follow the old epoch.
An upgrade from 0.3.0 or earlier that also changes the members, faults or protocol needs `enrol --data` on each member. So does a member that had missed an epoch.
