# An answer about planned controllers drops ones that were installed long ago

Status: fixed

Rank 1. Found by the testing of upgrades and inventories (`journal/bugs/scripts/upgrades/future_answer_drops_old_dates.py` at 3b2959cd, with 0.6.0 as `RBF_OLD` or without). It is new since 0.6.0.

**How it showed.** One controller of five is planned for 2030. Release 0.6.0 asks about that date, gets `future."Install date" = "skip"`, and rolls out four.
With the same two files, today's dry run asks nothing and proposes `removed rtu-5`, although that row says `Active`. Its date is `31-05-15`, `1999-12-31` or `1970-01-01`, and `0000-00-00` is dropped too.
In a file of `dd-mm-yy` dates, every controller that was installed on the 28th to the 31st of a month goes. The changelog tells the operator that 0.6.0 had misread a group whose size changes.
A first reading by today's release loses the same row, since the question shows only the planned controller's date.

**Promise.** What users stored with a release opens whole in every later one. An answer settles only what its question showed, and a date that is unsure is asked about.

**Cause.** `cells.when` now returns None for a start that may be unset, or may have its year first. `statuses._status` makes every such start `ahead`, so it falls under the column's one `future` key.
An unsure end date is asked about by its own value instead. In both releases `1900-01-01` and `30/06/68` fall under that key too.

**Fix.** `skip` under `future` drops only dates that are surely ahead, and each unsure one is then asked about by its value. `count` still settles them all, which spares a file of `dd-mm-yy` dates hundreds of questions.

**Test.** `tests/fleet/inventory/test_spans_and_dates.py`. The script needs `RBF_OLD`, since the first rollout now waits for that question.
