# After an upgrade, a roll-back signs plans whose only live run had half the drills

Status: not a bug

Rank 3. Found by the testing of answers and live runs.

**How it showed.** Release 0.6.0 rolls out two epochs and saves a proposal to go back to the first. Today's `fleet apply` signs it, though the plans' only run had 4,101 drills. The dossier then has a gap until the run has been repeated.

**Promise.** Only a protocol whose live run was confirmed is rolled out, and [a rollout signs nothing on an earlier release's run](old-short-run-signs.md).

**Cause.** Only `Decider._winner` tests `is_outdated`. `_earlier` asks for no live run.

**Why it stays.** A roll-back returns to what the group has run in service, as a change of keys keeps it. The protocol is proved again, and is refused if any run has violated it. The cluster repeats the runs of winners only, so a demand for a new run could block a roll-back for ever. It is a *new* protocol that is never signed on an old run.

**Script.** `journal/bugs/scripts/answers/roll_back_on_old_run.py` at 3b2959cd.
