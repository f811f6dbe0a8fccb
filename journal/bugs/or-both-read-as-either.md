# `fleet` reads "and/or" and "or both" as the weaker "one kind or the other"

Status: fixed

Rank 1. Found by the testing of clients and connectors, on release 0.4.0.

**Promise.** Where a file names crashes and liars and does not settle whether they strike at once, the group gets a problem. Nothing is guessed.

**How it showed.** The failure kinds "3 crashes and/or 2 liars" and "3 crashes or 2 liars, or both" are read as `byzantine:2 or crash:3`,
with no problem and no note, even with `--both together`. So is "Crash and/or Byzantine" beside a count. The protocol is not proven
for a mixture, which the cell asks for.

**Cause.** `failure_kind` in `fleet/cells.py` takes any cell with "or" and without a word of "together" for `separately`. It ignores "and" and
"both", and `_classify` drops the slash.

**Fix.** "Or both" means at once. "And/or" is not settled until `--both` is given.

**Tests.**

- `test_and_or_is_not_the_weaker_or` in [test_columns.py](../../tests/fleet/inventory/test_corpus.py)

**Script.** [or_both_read_as_either.py](../../tests/fleet/inventory/test_corpus.py). Control: "3 crashes plus 2 liars" is read rightly.
