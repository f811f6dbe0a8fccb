# With `--both separately`, a value on only some of a group's rows is lost

Status: fixed

Rank 1. Found by the testing of clients and connectors, on release 0.4.0.

**Promise.** A value given on only some rows of a group applies to the group.

**How it showed.** A group's rows name "3 crashes" and "2 liars", and `Uniform` is "yes" on another of its rows. With `--both separately`, which the
command advises, it is read as `byzantine:2 or crash:3`, with no problem and no note. A controller may then deliver alone and die. A `Count` on a row
with no kind is dropped in the same way.

**Cause.** `_GroupReader._read_faults` in `fleet/inventory.py` splits the rows by kind, drops those with no kind, and reads `uniform` and the counts in each
part alone.

**Fix.** A row with no kind goes with the kind above it. `Uniform` holds for each kind with crashes whose own rows do not say.

**Tests.**

- `test_a_row_with_no_kind_still_speaks_when_kinds_are_separate` in [test_columns.py](../../tests/fleet/inventory/test_corpus.py)
- `test_uniform_on_one_kinds_row_holds_for_the_others_that_do_not_say` in [test_columns.py](../../tests/fleet/inventory/test_corpus.py)

**Script.** `journal/bugs/scripts/clients/separately_drops_uniform.py` at 3b2959cd. Control: "yes" on each row that has a kind.
