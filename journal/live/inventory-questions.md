# Every question about an inventory, and every harmless shape

[The manual](../../docs/inventory.md) gives the rule, and each question explains its own answers. This entry lists all the cases together, so that the rule can be reviewed as a whole.

## Questions

| Key | Asked when | Answers |
|---|---|---|
| `column."TITLE"` | The title is not known, a cell has no [harmless shape](#what-is-harmless), or a group spans several places | `values`, to be asked about each such text, now and later; `ignore`, for whatever the column ever holds; or its role |
| `column."TITLE"` | A column of sizes or requirements is hidden or struck out | Its role, such as `budget`, to read it all the same; `ignore` |
| `codes."TITLE"` | A column of places, makers, models or owners is not read, and differs within a group that has no size or network file. It may mark a retired unit, or a switch | `harmless`, to be asked only about text of an unusual shape; `values`, to be asked about each text |
| `value."TITLE"."TEXT"` | A size, failure kind, count or limit cannot be read | What to read in every such cell, such as `crash:3` or `90` |
| `value."TITLE"."TEXT"` | A status is not known or is contradicted, an end date is unsure, a `--meaning` may be for another column, or the column's answer is `values` | `count` or `skip` such rows |
| `groups."confirmed"` | A rollout with no proposal would sign for a new group | The groups in service, as in `Harbour \| Quarry` |
| `value."group"."NAME"` | A group's name may hold a remark, or is not among the confirmed ones | `count` or `skip` the group |
| `controller."NAME"` | A name may not be one controller, as with `RTU11:P1` beside `RTU11:P2` | How many controllers it names. If `#` stands for any number in the key, `1` or `0`, which holds only for names that are odd in their own group |
| `shared."NAME"` | A controller's name or identifier is in two groups | `each`, to count it in both |
| `names."groups"`, `names."controllers"`, `names."shared"` | Several names raise one of the last three questions | `values`, to be asked about each; `any`, to accept all such names, now and later |
| `repeat."TITLE"."OTHERS"` | Rows of a group share a name or an identifier under `TITLE`, and differ under `OTHERS`. Rows with different names may differ in anything | Count them `once`, or `each` |
| `inactive."TITLE"` | The column has a known status that is not in service | `count`, `skip` |
| `blank."TITLE"`, `future."TITLE"` | A status or a date of commissioning is blank, or may be unset or still to come | `count`, `skip`. After `skip`, each unsure date is a `value` question |
| `blank."TITLE"."GROUP"` | In a CSV file, an end date or a text that is skipped may have been merged over the rows below it | `count` or `skip` those of the group |
| `spans."TITLE"` | Several such cells raise the last question | `none`, if no cell is merged; `values`, to be asked about each group |
| `blank."TITLE"` | A row names no group | `above`, for the group above; `skip` |
| `blank."TITLE"` | In a CSV file, a requirement is blank below a value that may have been merged over it | `above`, for the value above; `none`, if there is no such requirement |
| `both."TEXT"` | Crashes and liars are both named | `separately`, `together` |
| `row."TEXT"` | A row is no part of the table and is not harmless. Adjacent rows of text share a question | `ignore`; `read` to take it as a row of the table |
| `sites."TITLE"` | This column puts controllers in other sites than their network file does. A site, location or building is always compared, even if it is ignored | `network`, if the files are right |
| `fields."TEXT"` | A row of a CSV file has more or fewer fields than its table. Or it ends with a separator, and is shorter than the header or than many other rows. Or a budget such as `1,200` may run into the next column | `read`, if its values stand in the right columns |
| `group."NAME"` | A group's rows stand in two runs, in two blocks that differ in letter case, on both sides of a heading or total, or on two sheets, so it may be two. So it may if it has four controllers on each side of an empty row, a rule or a repeated header. So it may if two values of a column such as Room each have four of them. Where most groups span rooms, each must also have as many as a whole group. That includes rows that each give its size, unless they only repeat within one part of a table. Rows in no order, and one or two added at the end, are no question | `one` |
| `absent."NAME"."SHEET"` | A group is missing from a table that is joined to its own | `none`, if that table has nothing to say of it |
| `rows."fields"`, `names."apart"`, `names."absent"` | Several rows or groups raise one of the last three questions | `values`, to be asked about each; `any`, to accept all such, now and later |
| `name."NAME"` | A group has requirements, but no table lists its controllers. You may also write this key yourself, to rename any group | The group's right name |
| `alike."NAME"."OTHER"` | Two names may mean one group | `OTHER` if they do, and `NAME` if not |
| `retired."NAME"` | A group's own row is not in service, but it has rows in another table, or rows that say they are. If the group has a current heading too, this is about the rows under the retired one | `count` or `skip` those rows |
| `former."NAME"."TITLE"."TEXT"` | Only a controller that is not in service gives a value, while others give the rest of the requirements | `read`, `ignore` |
| `merged."TEXT"` | A merged cell covers a value other than the one that it shows | `ignore`, to read what it shows |
| `format."LOOK"`, `comment."TEXT"` | A row of the table is hidden, is formatted unlike the others, or has a comment | `count`, `skip` |
| `formulas."TITLE"` | A column that is read has formulas, whose saved results may be out of date | `trust` |
| `sheet."NAME"` | A sheet is not read and is not harmless | `ignore`; `read` if it has a table |
| `comment`, `text`, `picture`, `chart`, `printed`, `prompt`, `rule`, `range`, `document`, `form`, `part` | The workbook has such a thing outside its table | `ignore` |

Text that is not understood may speak of any group, so a question about it touches all groups. A question about a status, a format, a repeat or a value touches only the groups concerned.

These options settle the same things without a mapping file:

| Option | Settles |
|---|---|
| `--column ROLE=NAME` | Which column has a role: a title, a column letter or `none`. With letters, the file needs no header. Each role may be given once |
| `--sheet NAME` | Which sheets' tables are read. A sheet with no table is still asked about. So is a sheet of links that is left out, since its groups would lose their networks |
| `--both separately`, `--both together` | Every `both` question. With `separately`, rows of one group may also give different kinds |
| `--inactive skip`, `--inactive count` | Rows with a known status that is not in service; hidden rows; rows whose name is struck out, or is in grey type in under a third of the rows. `skip` takes no row for its format if a column says that it is in service, and none for a fill or bold type |
| `--meaning "Class A=crash:3"` | A failure kind, or one word of it |
| `--meaning Offline=active`, `--meaning Offline=retired` | A status, a remark, a comment, a colour such as `red`, or `blank`. Rows that are `retired` then follow `--inactive`. It holds for one column of statuses, or else of remarks. The same text elsewhere is asked about |

## Questions about links

The rest of the sheet is read as any other, but its questions have keys that begin with `links`, as in `links."column"."Remarks"`. No answer about the controllers holds for links, and neither do `--column`, `--meaning` and `--inactive`.
A further sheet of links, a hidden one, one with a name such as "Old links", and a sheet named for links whose rows are no table raise a `sheet` question. These questions are about links alone:

| Key | Asked when | Answers |
|---|---|---|
| `links."link"."A to B"` | No group uses the link: an end is unknown, or the ends are in different groups | `ignore` |
| `links."names"."unused"` | Several links join different groups | `values`, to be asked about each; `any`, to ignore all such, now and later |
| `links."sites"."shared"` | Several groups have both ends of a link, and there is no column Group | `same`, if those are the same places |
| `links."group"."NAME"` | No link joins two of the group's sites, unless it is one site of at most 16 controllers | `none`, if it has no network and every controller reaches every other |
| `links."ids"."TITLE"` | In a column such as Circuit ID, two links with no `via` share an id, or one's id names a third site | `ignore`, if each is a fibre of its own |
| `links."parallel"."A to B"` | Rows join the same two sites and differ in a cell that gives no figure, unless each is one circuit with its own id | `several`, if they are independent circuits; `one` |
| `links."differ"."A to B"`, `links."names"."differ"` | Two groups' own rows give the same two sites other figures or another way | `separate`; for several such, `values` or `any` |
| `links."decimals"."TITLE"` | A delay or a rent has one sign before three digits, and its column does not show what that means | `point` or `comma`, for the sign of a fraction |
| `links."unit"."TITLE"` | Neither the title nor the cell gives the unit of a delay or a rent | `ms`; `monthly` |
| `links."blank"."TITLE"` | In a CSV file, a cell such as a `via` is blank below one that may have been merged over it | `none`, `above` |
| `blank."TITLE"` | A controller's site is blank | `above` |

## What is parsed

A column called just Count is the size only when no column gives the size or the controllers, and the kind has its own, smaller number. Two columns for one value must agree, and so must a group's rows.

| Status | Read as |
|---|---|
| Active, In service, In use, Operating, Operational, Installed, Commissioned, Live, Online, Running, Deployed, Enabled; yes or a past date under a title such as "Commissioned" | In service |
| Retired, Decommissioned, Removed, Deleted, Disposed, Scrapped, Inactive, Spare, Planned, In stock, On order, Out of service; no under "Active"; yes or a past date under "Retired" or "Valid to" | Not in service: one `inactive` question for the column |
| A blank, unless another column gives the row's status; a date that may be still to come; any other word | A question |
| An end date that is today, is no later than 2001-01-01 (systems write such dates for "none"), or depends on the order of its parts; "1" under "Retired", or a tick under "Spare", on a group's own row | A question |

| In the file | What happens |
|---|---|
| UTF-8, or UTF-16 with a byte order mark; commas, semicolons, tabs or bars; empty rows; repeated headers; another letter case; stray spaces | Read the same |
| `1,000`, `1 000`, `1.000`, `90.0`, `90 msgs` | Read as numbers. `90.000` is asked about, and so are `4.000` steps and a number with another column's unit |
| Merged cells, also after saving as CSV; ditto marks; a heading row for each group | Apply to each row that they span, and a workbook's to each column of sizes, requirements or statuses |
| An array formula; a row or column too small to be seen | A formula in each cell that it fills; hidden |
| A value on only some rows of a group, such as its first | Applies to the group. A group's own row that is not in service gives nothing if its table has a current one |
| A number format that adds words, zeros or a currency; dates of the 1904 system | Read as shown: `RTU-7`, `0007`, `$5,000` |
| A number format that scales the number, depends on it or shows words in its place; a cell of mixed formats | Shown in a question, as in `{struck out: 120} 100` |
| `C1/C2` in a cell; `C1-C4, C7` on a group's only row | Several controllers |
| A row that repeats another in every cell, and has an identifier or a name from a numbered series | Counted once. Any other repeat of a name or an identifier is a question |
| Several visible sheets with tables | Joined by group. A further sheet is asked about if its name is not a plain title ("Old", "2025"), or if it lists controllers of a group that already has some |

## What is harmless

Only the shapes below are harmless. Anything else is a question, even if it looks innocent. Places, makers, models and owners that differ within a group are confirmed once as well.

**A text is plain** if each of its words and signs is one of these:

- a number, a date, an amount, an address, or a code with one or two letters, such as `R12`;
- a word for a controller, a maker or a part of a grid, from the lists in [`shapes.py`](../../src/rbfoundry/fleet/inventory/shapes.py);
- a word from the name of its row's group, site or controller, or a short form of it;
- a single word, or a path without spaces, that every row of the column has.

| What | Harmless if |
|---|---|
| Maker, firmware, location, rack, owner, voltage, cost, network settings, dates of record-keeping. [`titles.py`](../../src/rbfoundry/fleet/inventory/titles.py) has the titles | Each cell is plain. Where three in four codes have the same letters, no other has new ones, as `Z9` has among `R12`. That holds for models too. A group with three or more controllers in each of two locations, buildings or owners may be two groups, and is asked about |
| Model, type, role, description | Each cell names a controller with listed words and its row's names |
| Identifiers: serial number, asset tag, ID, MAC address, IP address, host name | Each cell is one plain code, and no two controllers have the same |
| Site or region, beside the group | Each cell is plain or is a site of its group's network file, or each group has one place and each place has a name of one word |
| Engineer, contact, modified by | Each cell is a name with an initial, or all cells are names of the same number of words |
| Condition, criticality, priority | Each cell is a grade, such as good, poor or high |
| Row numbers; a quantity | The row numbers rise, and the quantity is 1 |
| A controller's name | It has the words and as many numbers as the other names, apart from words for a controller and for its own group; or all of its group's are short codes that differ in the last letter, such as `sa` to `sd` |
| A group's name | It has at most one word besides listed ones such as "Lane" or "North". A number or a word such as "Ring" beside it must be in all names |
| Titles, footers, cover sheets, printed headers, names of sheets | They hold only listed words for a document, dates, signatures and a company's name, such as "Kestrel Grid" |
| Totals | Each number counts or sums the named group, the rows since the last total, or the whole table. A requirement must be the sum of those rows, or one of theirs |
| Formats | A whole column has the same; each group's first row is bold; pale fills change with each row or group; or a status is coloured by its value. Typeface, size, alignment and plain borders say nothing |
| Conditional formatting | It makes bands, or colours by a value that is read |
| Other parts of a workbook | It is a picture above the header, a chart with a plain title, a sheet of pick lists called "Lists", or a setting |
