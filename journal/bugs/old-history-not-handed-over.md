# Replacing devices loses the history from before an upgrade

Status: open

**Found by** the testing of the controller's fixes, in the part on hand-overs, upgrades and clients.

**How it showed.** A pair with 200 confirmed broadcasts of 40 KB is upgraded from 0.5.0. Its devices are replaced one at a time over links with a round trip of 300 ms, each once all are `up` and the removed member has exited with 3. With no fault, both new members hold none of the 200, and have no `missed` and no warning. Release 0.6.0 loses it too, since it never serves that history.

**Cause.** Only `machine/imported.py` knows of the levelling. `Handovers` calls a member level, and so `up`, while it still reads the old history, and `Leaving._awaited` waits only for the heads of lanes. `missed` counts only totals whose lists were read to the end, from present members.
