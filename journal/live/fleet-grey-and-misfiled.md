# Grey rows, misfiled rows, and a quicker rollout

## The problem

The manual listed four slips that gave a plausible but wrong group size: a row that is only greyed out, a row filed under another group, a
misspelling repeated on several rows, and two substations' groups of one name on adjacent rows. Each leaves some trace in the file, and each
trace also has an innocent cause. A false alarm costs one edit or option, and a miss costs a protocol for the wrong group.

| Slip | Options | Choice |
|---|---|---|
| Grey | Doubt any grey cell; doubt grey rows if they are few; compare within the group | Within the group. Banded tables and grey house styles would trip the first, and three retired rows of seven would pass the second. If a whole group is grey, its size is right anyway |
| Misfiled | Doubt every group whose rows are not together; doubt a single row away from its group | The second, and only if the rest of the file keeps groups together. Single rows at the end are exempt, since that is where new controllers are added |
| Misspelt on several rows | Compare all pairs of names; compare neighbours | Neighbours, when they differ in one word of five letters or more that is 80% alike. All pairs would be quadratic, and would trip on "Milton" and "Hilton" anywhere in the file |
| Adjacent substations | Always doubt; doubt if each has four controllers or more | The second. Four can survive a liar, so each could be a group. Smaller blocks still get a note |

What remains cannot be seen by anyone: the last row of one group labelled as the next, with the same values. Only a size column shows it.

A workbook with any grey style is now parsed a second time, as one with a struck-out style already was, which about doubles the time to read it.

Both example inventories were also rewritten in 119 ways in which people save files. None was misread.

## A filter of our own, removed

A bit-set of each name's letters spared most pairs the slow comparison. `difflib.get_close_matches` has such a filter too. In the worst case that we could
make, 100 groups of one among 10,000 names without numbers, reading now takes 7.7 CPU seconds where it took 5.1, the new checks included. That did not justify the code.

## Writing a rollout

Each file was written durably, which takes two syncs, and the finished epoch was then synced again. For 40 groups with 451 controllers, one run each on a busy machine:

| Design | Seconds |
|---|---|
| Each file written durably | 2.8 |
| The same, with a thread for each controller | 3.6 |
| **Plain writes into the draft, which is synced once** | 1.6 |
| That, with 16 threads for the syncs | 2.0 |
| That, with one `syncfs` for each group | 1.8 |
| No sync at all | 0.9 |

We expected the threads to win, since syncs that wait together share a flush. On this disk a sync is too quick for that.
