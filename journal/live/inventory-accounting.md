# Accounting for every row and column

## The problem

Testing found some thirty kinds of ordinary file that release 0.4.0 read, with no word, to a weaker model or the wrong size. Nearly all had one cause: what the
reader did not recognise, it dropped. Refusing whatever it does not recognise would be safe and useless, since real inventories are full of other columns and remarks.

## The design

| Question | Answer | Where |
|---|---|---|
| Is this row data? | It is if it states a requirement. Any other is compared with those rows, by the shape of its name and its other cells. If it could be either, its group gets a problem | `remarks.py` |
| Does this unread column matter? | Only if its title or its cell speaks of a requirement, and the cell asks for more than was read. All are listed | `unread.py` |
| May this row be skipped? | Only if the status, or words about the controller itself, say so. Anything weaker needs `--meaning` | `inactive.py`, `wording.py`, `sections.py` |
| Does a remark ask for more? | If any failure, budget or size in its sentence is not met. A title that picks out no group speaks of all | `demands.py` |
| What does this cell hold? | What a person sees, with its format. A formula with no result is not 0 | `workbook.py` |

Comparing an unread cell with the reading is what keeps false alarms rare: a second budget that agrees, or "BFT: no", stops nothing.

## What was tried

We generated 3,000 ordinary inventories with known answers, from 8 layouts, 19 ways to name controllers, 15 other columns and 13 footers. We wrote the generator after
the fix, and then corrected the reader by it, so the last row is no independent result.

| Reader | Misread with no problem | Needless problem |
|---|---|---|
| 0.4.0 | 134 | 1,106 |
| The first version of this design | 2 | 40 |
| Now | 0 | 0 |

One slip in each of those files showed what else was dropped, such as a controller called "Sum relay". Two kinds remain. A row with nothing but its number, or
its group's name, where its controller was deleted, is passed over. A short remark in a heading's place is read as a group.
546 rewritten forms of the examples and other samples are read exactly as by 0.4.0.

Three rules were tried and taken out:

- Doubting a heading that is much longer than its neighbours refused "Old Town West 33 kV ring".
- Leaving out a marked or wordy heading as a remark gave its controllers to the group above. Testing showed that on "East (added 2026)".
- Treating any row of words as an unknown header refused files whose first row describes the columns.

Independent testing then made 264 inventories, most of them aimed at the new rules. We kept them, with every file of the tests and the bugs' scripts, as one corpus of 1,523,
and compared each reading with that of 0.4.0 and of the version before. The last row is again no independent result.

| Reader, on those 264 | Misread with no problem | A problem that was not expected |
|---|---|---|
| 0.4.0 | 63 | 58 |
| The version that was tested | 75 | 49 |
| Now | 0 | 8, which 0.4.0 has too |

Listing the harmless words in a title's brackets caused both a misreading and needless problems. Listing the units instead does neither, but a currency or unit that is
not on the list is taken for a remark, as in 0.4.0.

## The cost

Reading 100,000 rows of CSV with eight columns took 8.1 and 8.6 CPU seconds on a busy machine, against 4.6 twice for 0.4.0. The example fleet took 0.24 s against 0.19.
A workbook with dates, formulas or any colour is now parsed a second time, as one with grey cells already was.
Reading remarks by their subject then took a like file from 7.5 to 10.2 CPU seconds.
