# After an upgrade, a roll-back signs plans whose only live run had half the drills

Status: Open

Rank 3. Found by the testing of answers and live runs.

**How it showed.** Release 0.6.0 rolls out two epochs and saves a proposal to go back to the first. Today's `fleet apply` signs it, though the plans' only run had 4,101 drills. The dossier then has a gap until the run has been repeated.

**Promise.** Only a protocol whose live run was confirmed is rolled out, and [a rollout signs nothing on an earlier release's run](old-short-run-signs.md).

**Cause.** Only `Decider._winner` tests `is_outdated`. `_earlier` asks for no live run.

**Script.** `journal/bugs/scripts/answers/roll_back_on_old_run.py`.
