# Reading inventories by a closed rule

## The problem

The reader of 0.5.0 tried to understand remarks, titles and colours. It grew from 1,400 to about 5,000 lines, and each new set of
[blind inventories](../bugs/blind-inventories.md) still found misreadings: eleven of eleven files aimed at its gaps. It also erred the other way. A register with blank
dates of commissioning got a problem for 153 of 371 groups. Its lists held the words that matter, so a word that they lacked was passed over.

## Options

| Option | Result |
|---|---|
| More words for what matters | Tried for five sets of files. Each set found new misreadings |
| Ask about everything that is not a value | A 90-line trial misread none of 56 files, and asked about every ordinary one |
| List what is harmless, and ask about the rest | Chosen. A word that the lists lack now costs a question, and not a wrong group |

The rule is held by a balance. `claims.py` counts the file's rows, cells and notes apart from the code that reads them, and each must be claimed once.
A workbook's parts are struck off as they are read, and those left over become questions. A property test puts unknown words in any cell and expects a question that shows them.

## Figures

| | 0.5.0 | Closed rule |
|---|---|---|
| Lines of the reader | about 5,000 | about 3,500 |
| 42,000 rows of 14 columns, CSV | 10.1 to 11.1 s, 125 MiB | 2.3 to 3.1 s, 116 MiB |
| The same as a banded workbook | 14.5 to 15.5 s, 225 MiB | 3.9 to 4.9 s, 227 MiB |

Times are from `benchmarks/inventory.py`, on a busy machine. The first version took 7.5 s for the workbook. Turning off the garbage collector, keeping each column once, and
judging a column's cells by their shape with digits zeroed brought it to between 4.4 and 5.0 s; these were not timed apart. Sparing the XML parser the cells with no style brought it to between 3.9 and 4.9 s.

Of the 75 ordinary files in five earlier blind sets, 58 ask nothing, 16 ask one question and one asks two. The lists were widened against those same files, so new ones will ask somewhat more.
Most of the questions are about a column of remarks or a revision history. None of the 75 tricky files is misread. Five of them ask four to seven questions, one for each distinct value that cannot be read.

The aim was 1,500 lines, and it was missed. The rule itself is small. The rest opens workbooks (600 lines), parses numbers, failure kinds and addresses (550), and keeps ordinary files from asking:
totals that add up, bands, merged cells saved as CSV, and the lists of titles.

## Wrong guesses

- **A row that adds up is a total.** A group called "Total Refinery" with the same size as the one above it was dropped with no word. A total may now hold no unknown name.
- **A describing column is harmless by its title.** "Model: Blanking Plate" and "Location: Taken Out" passed. A cell must now also be like the others in its column: a word that under three rows have is asked about.
- **A question need only touch its own row's group.** A remark may speak of any group, and the reader does not know what it says, so it touches all.
- **A small group is whole if others are as small.** "Brayford" and "Brayford (cont'd)" vouched for "Corran" and "Corran (cont'd)". Suspects no longer count as evidence.
- **One question for each repeated name.** A file with a row for each network port asked 28. The question is now about the column in which such rows differ.
- **Evaluating formulas** would spare one question, and was not built. A saved result cannot be checked without a spreadsheet engine, so a column of formulas is asked about once.

## What remained open

Names, codes and dates in describing columns are not looked into, and a title may hold six capitalised names. A short list of alarming words, such as "spare", guards those two places.
It can only add questions, but it is not closed: a meaning that is hidden in a plausible name is not noticed.
