# Reading an inventory without guessing

## The problem

A group that is read one controller short gets a protocol that is proven, re-checked and wrong for it. So the reader's worst failure is
a plausible value, and its best answer to doubt is a null with the row's number.

## Failure kinds

| Option | Why not, or why |
|---|---|
| Look for keywords | Reads "non-byzantine" as byzantine, and "crash-recovery" as crash. Not built. |
| Accept only `crash:3` | Safe, but nobody's spreadsheet says that. Not built. |
| A small vocabulary in which every word must be known | Chosen. `--meaning` covers house words. |

"3 crashes and 2 liars" may mean either kind or both at once. Reading it as both at once looks like the safe side, but at n=9 that is
provably impossible, while "either" has a protocol. So it is a problem until `--both` settles it.

## What messy files taught us

We rewrote four small samples (CSV and xlsx, a row for each controller and for each group) in 234 ways in which people and spreadsheets save
files. 168 were meant to read the same, and did. 12 had no usable table and were refused with the cause. We went through the 54 whose
content had changed, and found one kind of silent misread, in 6 of them: junk in one row's group name made a group of one, which was
reported, and left the real group at 3 of its 4 controllers, which was not. We had guarded against "SUB-01" beside "Sub 1", but not against a
slip. Now a group of one puts in doubt any group with the same numbers in its name and like words. Doubting its neighbours in the file
would be simpler, but then one bad group would stop two good ones.

A test found a second one. A column called "Count" was taken as the size whenever the kind had its own number, so `3, crash:3` became a
group of 3. It is the size now only if it is larger than that number.

An unquoted `1,000` in a comma-separated file reads as a budget of 1, so a row with more cells than its header is refused. A workbook's real
number 1.234 must not pass for the text "1.234", which is 1,234 in much of Europe, so the two are kept apart before any parsing.

## What generated variants could not teach us

Those variants keep a file's meaning, or spoil one cell. A second round wrote 36 files by asking what else a utility's sheet might mean, and
found silent misreads in more than a dozen. We had thought the reader done; every one of them had passed as a clean group.

| The file | Was read as | Now |
|---|---|---|
| "G1" with 4 controllers in each of two regions | one group of 8 | a problem, or two groups with `--column region` |
| A second table with size and budget swapped | 20 controllers, budget 5 | its own header applies |
| "Max crashes 3, Max hacked 2"; "Failure kind 2" | `crash:3` alone | both are seen, and the engineer is asked |
| "Max steps 1" | no bound | a bound |
| 4 RTUs and 4 relays, on two rows of one group | 4 | a problem |
| "Relay 1, bay 2", on three such rows | 4 controllers | 3 |
| "TBD", `#N/A` or a ditto mark as the group | a group of that name | no group; the row above's |

Reused names were the hard case, because a real group may span places.

| Option | Why not, or why |
|---|---|
| Always put the place in the name | Splits every group whose controllers stand in different substations. |
| Doubt any group with two places | Refuses those same groups. |
| Doubt when the places share controllers' names, or each one's rows form a block of two or more; for substations, only blocks that stand apart | Chosen. Adjacent blocks of substations get only a note, which is a stated limit. |

Five samples in their generated variants, as CSV and xlsx, read exactly as they had before these changes.

## Answering

The example's 389 groups ask 102 different questions about 55 pairs of size and fault model. The first full run gave 62 different
protocols: requests for one pair closed at different moments, each with the best known by then. An engineer would have had to review and
deploy them all. So such groups share the cheapest confirmed protocol that any of them got.

That made most requests needless. Two designs, timed alternately three times on a quiet 32-core machine, on the example with each budget
raised by 0 to 39 (`benchmarks.interfaces.engineers varied-fleet`):

| Design | Wall time | CPU seconds, with a second run from the ledger | Messages, summed over the groups |
|---|---|---|---|
| One request for each different budget (`fleet/solve.py` at 429ed82) | 36.8 to 39.6 s | 1,015 to 1,081 | 20,955 to 21,446 |
| The loosest budget first, then the loosest that is still unmet. Chosen | 22.8 to 23.4 s | 548 to 556 | 21,487 to 21,755 |

All 389 groups were answered and confirmed either way. Half the work costs 2.5% more messages. We had
expected the first design to take minutes here, and it did not. Starting from the tightest budget was not built: one hopeless group would
hold up its whole pair for 120 s.

On the example itself, with its two budgets for each pair, the gain is within the noise: 22.7 to 27.1 s against 23.5 to 33.6 s at 429ed82,
on a contended host and with a newer search.

At 100,000 rows, reading takes about 4 s and writing the workbook about 6. XlsxWriter wrote it in 3.2 to 3.6 s against openpyxl's 5.6 to
6.9, and switching the garbage collector off gained nothing. Neither was worth a change then, at 24 times the size of the fleet. [XlsxWriter came later](../serving/command-latency.md#large-inventories-again).

Names that start like a formula get an apostrophe in the CSV file and the text type in the workbook.
