# An option or a stray word switches off the check of remarks

Status: fixed

Rank 1. Found by the testing of the clients. Each gave a weaker model, a looser budget or a wrong size, with no problem shown.

| How it showed | Cause | Fix |
|---|---|---|
| With `--column kind=...`, [a footer about the size or budget](../../tests/fleet/inventory/test_corpus.py) was ignored | The choice settled every footer, and only a remark's first demand was looked at | A choice settles its own role alone |
| With `--sheet`, [a sheet of notes](../../tests/fleet/inventory/test_corpus.py) was ignored | Naming a sheet left all others out | Notes are checked, but for those on the groups of a table that was left out |
| Notes with a date and an author, or a sheet of corrected sizes or budgets, were passed over | Notes had at most two columns, and only roles that the main sheet lacks counted | A sheet is also one of notes by its name. Another size or a lower budget needs `--sheet` |
| ["No change: must survive 2 liars"](../../tests/fleet/inventory/test_corpus.py) and "old modem; budget cut to 40 messages" asked for nothing | "No" reached to the next comma, and "old" over the whole cell | Each ends where a new demand or clause begins |
| "Liars raised to 2", and the columns "Moved to" and "Replaced by", went unnoticed | They were known only in other forms | Each gives a problem |
| A controller that was also on a sheet "Decommissioned" was counted, as were those with "Duplicate of" or "should be in North" | The same | The same |
| With "Group name" chosen, [a remark that used the group's id](../../tests/fleet/inventory/test_corpus.py) was not heard. | Groups were looked up by one label | A group answers to both |
| Among groups called 1, 2 and 3, the footer "must survive 2 liars" held only for group 2, and "groups 1 to 3" not for group 2 (found while fixing) | A count was taken for a name, and a range for its ends | A short number names a group only with that word. A range holds for all groups |
| "G2 must survive 2 liars but keeps its budget" held for every group except G2 | Any "but" or "other" made an exception of every name | Only the names that the exception governs are spared |
| Remarks outside the table were passed over after the first 100 | A bound on the work | Only those that say something count, and over 1,000 are refused |

The [test of the first fixes](../../tests/fleet/inventory/test_corpus.py) found that they had added misreadings and needless refusals, and so did the [next](../../tests/fleet/inventory/test_corpus.py) [two](../../tests/fleet/inventory/test_corpus.py).
More patterns for whom a footer means only moved the gaps. So one that has a word such as "all" or "others" now holds for every group but its plain exceptions. One refusal is left: a sheet of costs, whose
"Budget" is lower than the messages', needs `--sheet`.

**Cost.** A workbook that was read with `--sheet` can now have a problem, if its notes speak against a group.

**Test.** `tests/fleet/test_other_sheets.py`, `test_demands.py` and `test_mentions.py`
