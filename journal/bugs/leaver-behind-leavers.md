# A removed member behind removed neighbours is never told

Status: fixed

Rank 3. Found by the testing of changes and liars on real nodes.

**How it showed.** A site was removed while its member without an outside link restarted. Its neighbours exited, and it ran on.

**Cause.** Only its neighbours can reach it, and they did not wait.

**Fix.** A removed member stays for up to two minutes for a removed neighbour that lies further from the group. A neighbour's new key dials it too. A relay now also closes what it had joined for removed keys.

**What stays.** A dead neighbour looks like one that is away, and removed members must stop. So one that returns later has nobody to hear from, and must be stopped by hand. It sees just what a member that is still in the group sees while its neighbours are down, and that one must run on.

**Tests.** `test_a_removed_member_is_told_though_its_neighbours_were_removed_while_it_restarted` and the next, in `tests/controller/runtime/test_leaving.py`.
