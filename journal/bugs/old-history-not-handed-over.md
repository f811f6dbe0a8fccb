# Replacing devices loses the history from before an upgrade

Status: fixed

**Found by** the testing of the controller's fixes, in the part on hand-overs, upgrades and clients.

**How it showed.** A pair with 200 confirmed broadcasts of 40 KB is upgraded from 0.5.0. Its devices are replaced one at a time over links with a round trip of 300 ms, each once all are `up` and the removed member has exited with 3. With no fault, both new members hold none of the 200, and have no `missed` and no warning. Release 0.6.0 loses it too, since it never serves that history.

**Cause.** Only `machine/imported.py` knows of the levelling. `Handovers` calls a member level, and so `up`, while it still reads the old history, and `Leaving._awaited` waits only for the heads of lanes. `missed` counts only totals whose lists were read to the end, from present members.

**Fix.** A member does not tell a peer that it is level while it reads that peer's old history, so the peer shows it as `behind`. The cost is that all are `up` later.

A removed member [now hands that history over](leaver-keeps-closed-epochs.md) too.

**Tests.** `test_a_new_member_is_up_only_once_it_has_the_history_from_before_an_upgrade`, in `tests/controller/machine/test_leaving.py`.
