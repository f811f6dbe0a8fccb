# One converter for earlier formats

**Problem.** The catalog compared the ledger's format in 49 places, and converted some rows only when they were read. Every change to a rule had to keep its old branch, so sizes and networks could not be given one set of records.

The hard part is not the rows. A replica that was killed has a log that is ahead of its table, and those entries were acknowledged. After an upgrade they must do what they did then ([the bug](../bugs/upgrade-answers-change.md)). So the old rules must exist somewhere.

| Option | Size | Why not |
|---|---|---|
| Convert the rows, and apply the old entries by today's rules | About 500 lines, by estimate | Today's rules may refuse to close a request that was closed, or close it with another answer. A report does not say which of its `decided` requests the ledger accepted |
| Keep one set of rules, with a hook for each difference | About 700 lines, by estimate | The same 49 branches under another name, and every later change must still replay old logs |
| Require a clean stop, which leaves no entries to apply | None | Folders of killed replicas must open too |
| **Freeze the old rules in `upgrade/earlier/`** | 2,280 lines, and 270 for the converter | Chosen |

The first guess was that this change would save 650 lines. It adds about 2,000. What it buys is that the catalog is free: the same change gave it one index, one proof job and one live job. The frozen rules share the verdict, lease and audit code with the catalog, and the replay test fails if a change there would alter an old row.

The frozen rules return no results. Those are kept only for a client that sends a command again, and no client outlives an upgrade.

**The conversion is one write,** made by the first command of format 8. Converting a page at a time is what made the running code know two formats. It reads no clock, so a query that comes earlier sees the same rows, from a copy in memory. The cost is memory and a pause in proportion to the requests and index entries. Verdicts are most of a ledger and are not rewritten, so `verdicts/sequence.py` still reads the two oldest shapes of their rows.

**How it was checked.** Release 0.7.0 answered every query about the real folders and backups of formats 1 to 7, and about the final rows of the recorded logs of formats 4 to 7. Today's answers are equal, before and after the first command, but for two things:

- An answer on a network has the new field `assumes`.
- An open request that a newer theorem or refusal settles is closed by the conversion. Release 0.7.0 did that at its first command.

One difference is possible that no recorded ledger shows. Format 6 worked out a `history` on a network without regard to installed plans or budgets. After a dispute or a restore, such a history can lose a gain that still stands.

**A plan's twins are in one row.** They took 134 rows a plan. The price is that a dispute of a protocol reads the row of every plan, since nothing else leads from a twin to its plans. Disputes are rare, and a plan is saved for every origin of every group.

**For the next format.** Format 8 will need its rules frozen too, unless a replica can finish its log without them. That would hold if the log carried a command's changes to the rows, and not the command.
