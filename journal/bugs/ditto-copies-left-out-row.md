# A ditto mark under a total or a remark takes that row's blank

Status: fixed

Rank 1. Found by the testing of clients and connectors, on commit ff48d2e.

**Promise.** Ditto marks apply to each row that they span.

**How it showed.** A group has "ditto" under `Max liars`, below a subtotal row, and the group above that has 2. It is read as `crash:1`, with no problem.
Release 0.4.0 does not misread that file. Below a remark row, `Uniform` and `Max steps` are lost in the same way, in 0.4.0 too.

**Cause.** `sort_rows` in `fleet/listings.py` calls `_fill_from_above` before totals and remarks are left out. A ditto mark that copies a blank is no problem.

**Fix.** Ditto marks are filled after totals and remarks are left out, with the last value that the group above gave.

**Tests.**

- `test_a_ditto_mark_reaches_over_a_row_that_is_left_out` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)

**Script.** `journal/bugs/scripts/clients/ditto_copies_left_out_row.py` at 3b2959cd. Control: no row between the two groups.
