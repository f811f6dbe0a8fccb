# Nine of thirty inventories that were written blind are misread, and eight ordinary ones refused

Status: superseded. It was partly fixed in a reader that has since been replaced

Rank 1. Found by the testing of the clients, with [thirty new files](../../tests/fleet/inventory/test_corpus.py).

| How it showed | Cause | Fix |
|---|---|---|
| A tick under "Crash (up to 3)" was `crash:1` | A title's number was ignored | A tick takes the title's number. A 1 among no other counts is a problem |
| A budget of 40 with a raised footnote mark was 401 | The reader of values drops styles | Raised digits stay raised |
| `C1-C5, C7` was two controllers | A range looked like a name | Ranges are spelled out, and `C1-5` is a problem |
| Rows whose "Valid to" had passed were counted | The title was not known | It reads as a date of removal |
| "Backup controller" and "Also in group" were only named as not read | Nothing looked for members in other columns | `fleet/unlisted.py` |
| "Showing 1 to 24 of 28" cut a group short | It was one more footer | The file is refused |
| Groups 1.1 and 1.10 were merged; "Nthgate" split "Northgate" | The names are saved alike; they are several letters apart | Both give a problem |
| "3 crashes and 2 hacked or forged" was two separate models (found while fixing) | Any "or" settled how kinds combine | One between synonyms does not |
| Exports of asset systems, databases and forms were refused | "Name", `ASSETNUM`, `u_` prefixes, questions, `t` and "(28 rows)" were not known, and "Support group" was taken for the group | They are read |

A [second script](../../tests/fleet/inventory/test_corpus.py) aimed at the first fix found six misreadings that it had added, such as "Name" taken for the
controller beside "RTUs on site", and more of each kind. They are fixed too. A second blind set of thirty then had three misread and two refused, and its
scripts (`journal/bugs/scripts/clients3` at 3b2959cd) showed three more misreadings, 17 needless refusals and two quadratic loops that these fixes had added. All are fixed, but
for one refusal that is fair. The lesson: a new spelling of a title must rank below the old ones, or it ties with them or beats them.

A [third set](../../tests/fleet/inventory/test_corpus.py) had all fifteen ordinary files right, none refused, and seven tricky ones misread:

| How it showed | Cause | Fix |
|---|---|---|
| The footer "must survive 2 liars" was ignored | A cell that is only a failure kind was taken for a legend's term | It is one only beside its explanation, or among other kinds |
| "Treat as Byzantine (f=2)" was ignored | No word asked for it | In a group's own remark or footnote, the model's name is enough |
| "Replaces RTU-003" was counted beside RTU-003; a footer added RTU-090 | Nothing looked for controllers' names in remarks | `fleet/mentions.py` |
| An orange row was counted, beside a legend | Legends were known by their words, and not beside the table | A sample of the colour makes one |
| "Backup controllers: 2" was only named as not read | The title was not known | It objects |
| Two dates in one export, or a row for each port, were added up | They are different names | Both give a problem |

[Files aimed at these fixes](../../tests/fleet/inventory/test_corpus.py) showed seven more misreadings of the same kinds, and 17 needless refusals that the fixes had added, such as
"RTU-003 moved to panel 4" and "Byzantine: N/A". All are fixed.

A [fourth set](../../tests/fleet/inventory/test_corpus.py) had no ordinary file misread, two refused, and six tricky ones misread: "Brayford (cont'd)" split a group, and "raise f to 3",
"Override", "Controllers at remote ends", "Dual (2 controllers)" and ticks under groups' names went unnoticed. Each gives a problem now, and `FAIL_KIND` is read. "n/a" for the number of liars
is still a problem, since it may mean "not available". The test of these fixes found two regressions: "even if there were 2 liars" was taken for a former model, and ports of controllers with no number were counted again. Both are fixed.

A [fifth set](../../tests/fleet/inventory/test_corpus.py) had no ordinary file misread and three refused, one tricky file misread, and ten refused. A column "Reassigned to" went unnoticed,
and gives a problem now. Rules that read the three ordinary files ("First Failure Kind", "Tag" under "Controller", a group's id beside its name)
each [misread other files](../../tests/fleet/inventory/test_corpus.py), such as two tables side by side, and were taken out again. `--column` settles those three.
The ten stay refused too, each with a message that names the row or the column: a table on its side, a column for each member, kinds as headings, and cells such as "7 (was 9)".
To read them would take new rules, and new rules have caused misreadings each time.

A [sixth set](../../tests/fleet/inventory/test_corpus.py) had no ordinary file misread and one refused, and two tricky ones misread and four refused. The two are not fixed: a column
"Added since survey", and the comment "Should be 12" on a size. So every blind set has found new ways to misread, and the next one probably would.

**Still open.** Three remarks that changed a requirement in unusual words gave no problem. Their phrasings are now known, but no list of phrasings is
complete. A problem for every remark would refuse most ordinary files, whose remarks are harmless.

**Test.** `tests/fleet/test_exports.py` and `test_mentions.py`
