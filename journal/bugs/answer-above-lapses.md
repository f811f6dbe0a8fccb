# The answer `above` lapses when another group leaves the file

Status: fixed

Rank 1. Found by the testing of the fixes for inventories. Commit 2488c30d never asks the question, and reads the weaker requirement from the start.

**How it showed.** "Uniform" and "Max steps" are blank for Quarry, below Harbour's `yes` and `3`. Both questions are answered `above`, and Quarry is rolled out as `crash:1,uniform` in 3 steps.
Then Pier leaves the file, and it was the only group that said `no` and `none`. Quarry's rows and the mapping file are the same, but it is now `crash:1` with no limit. It is clear, and the dry run proposes that change.

**Promise.** The answer says that "a blank repeats the value above it", and answers hold for the next export.

**Cause.** `Values._merged` looks for the answer only if `Table.may_span` finds a sign of merging in today's file. By reading, the same happens when the last blank of a merged region goes.

**Script.** `journal/bugs/scripts/fleet3/answer_above_lapses.py` at 3b2959cd.

**Fix.** An answer is a sign of merged cells too.

**Test.** `tests/fleet/inventory/test_spans_and_dates.py`.
