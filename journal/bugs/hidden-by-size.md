# What a size of zero or a number format hid was read

Status: fixed

Rank 1. Found by the testing of unusual files.

**How it showed.** A column of width 0 gave its value, and a zero that showed "TBD" was no liars.

**Cause.** Only `hidden`, a row's own height and a format's first section were read.

**Fix.** Widths, the sheet's default sizes and the sections for zero and text are read too.

**Test.** `tests/fleet/inventory/test_shown.py`.
