# Closing the list of harmless text

## The problem

The [closed rule](inventory-closed-rule.md) was not closed. A blind test misread 1 of 40 new files, and then 14 of 45 that were aimed at its gaps. One answer made a struck-out
"120" beside "100" into a budget of 120100. Each case came from a test of the form "nothing here looks alarming": a list of alarming words, a word that three rows share,
a capitalised name, or a title such as "Condition" that was trusted whatever it held.

## Options

The corpus has 1,874 files, of which 397 are labelled clear. The blind sets have 85. The ordinary files are the 96 of both that imitate real exports.
Each option was run by switching one part of the finished reader, except the first.

| Option | Misread: corpus, blind | Clear files that ask | Ordinary files that ask nothing | Ordinary files with over three questions |
|---|---|---|---|---|
| Outliers and alarming words, as before | 0, 15 | 0 | 72 | 0 |
| A short list of titles, trusted whatever the cells hold | 6, 17 | 4 | 76 | 0 |
| No harmless column: one question for each | 0, 0 | 76 | 20 | 27 |
| Listed titles; each word is the row's own or in every row | 0, 0 | 32 | 45 | 0 |
| **The same, with lists of words for controllers, makers and places** | **0, 0** | **4** | **75** | **0** |

The second is the smallest, but "Model" can hold "Ethernet Switch". The third is closed and asks up to eight questions. The fourth leaves under half of the ordinary files quiet.
The last was chosen. The lists were written with these files in view, so new files will ask more often. The three ordinary files that ask most ask two questions.

The four clear files that ask hold the names "Retired Mill", "(New) East" and "SS1-C6/SS1-C7". No shape admits them and keeps out "Eastgate (demolished)".
They were relabelled afterwards as files that may ask, so by the earlier labels 4 of the 413 clear files ask.

## Size

The reader was to shrink from 3,500 lines to 1,500, and it grew to 3,650. The shapes take more lines than the guesses that they replace.
Each remaining part was switched off to see what it buys.

| Part | Lines, about | Without it |
|---|---|---|
| Opening CSV files and workbooks, with styles | 650 | Nothing is read |
| Numbers, failure kinds, statuses, addresses | 620 | Nothing is read |
| Questions, the mapping file, the balance, the result | 690 | Nothing is asked |
| Titles, headers and the layout of rows | 560 | Without the 25 lines that look at a column's cells, 13 more clear files ask. Without headers of two rows (35 lines), one does |
| Harmless columns and shapes | 390 | See the third option above |
| Names and repeats of controllers | 240 | Not tried |
| Rows, sheets and notes outside the table | 240 | Without titles and footers, 90 more clear files ask. Without totals (70 lines), 50 do, and one ordinary file asks seven questions |
| Split and merged groups | 160 | 12 files are misread |
| Formats of rows | 120 | 23 files are misread |

## Wrong guesses

- **Any name in a column of people is harmless.** "Contact: Stolen" passed among "J. Smith". The cells must now all be written alike. It costs one ordinary file a question.
- **A group's name may have one word of its own.** So may "Test Ring" and "Brookfield_2019". A number or a word such as "Ring" must now be in all names.
- **One list of words serves all columns.** "Location: Maintenance" and "Type: Power unit" passed on words that were meant for departments.
- **An answer may cover a pattern.** With `#` for any number, the answer 2 for "RTU-7 x2" would have held for "RTU-9 x3". A count now belongs to one exact text.
- **Zeros in a name say nothing.** Dropping them made "C0-1" and "C1-0" one controller in two groups. No file of the corpus showed it, but a script for rollouts did.
- **A table of every identifier's holders** took a workbook of 42,000 rows from 229 to 275 MiB. Counting first, and keeping only what repeats, brought it to 234 MiB.

## The corpus test

It noticed a dropped group only if no other group had a problem, and never a dropped group that should have had one. The tests that it replaced noticed both.
Each file now also lists the groups that 0.5.0 doubted, and none may vanish while another is clear. The gap had hidden no misreading.

## What remains open

A meaning inside a harmless shape: a short code, a listed maker's other products, and a group, a site, a person or a company whose one free word is a remark.
The checks for split and merged groups still look for signs of trouble, since a misspelt name has a harmless shape.

## A second blind set

Forty new files, written without sight of the code: none was misread, 16 of the 20 ordinary ones asked nothing, and none asked more than three questions. Thirty further
probes found two misreads, both through words that every row has, such as "(max 4 steps)" after each location. The guess had been that such words set no row apart, which is
true, but a phrase can speak of all rows. Now only one unlisted word, or a path with no spaces, may be shared. Refusing paths too made five ordinary SharePoint exports ask.

One answer was also wrong: a column "End date", answered as a status, was read as a start date. A date or a tick is now read only under a title that says which way it points.
