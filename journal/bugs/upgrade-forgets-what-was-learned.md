# An upgrade from 0.8.0 dropped the learned shapes, and refused the saved policy

**Found by** an independent test of upgrades from 0.8.0, before any release had the bug.

**How it showed.** After the upgrade, `status` showed 0 plans and 0 shapes. `up --policy FILE` exited with 2 on that release's file.

**Cause.** A plan's note is stored in the ledger as an array, and its fifth field had been given another type, so no saved note could be read. The command refused a policy if any of its tables did not fit, although the trainer already leaves those out.

**Fix.** The note keeps its fifth field, and has the new one after it. A policy is refused only if none of its tables fits.

**Tests.** `tests/upgrade/test_notes.py`, on a ledger and a policy that 0.8.0 wrote.
