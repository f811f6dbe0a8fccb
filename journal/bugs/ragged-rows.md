# A CSV row of another width was read into the wrong columns

Status: fixed

Rank 1. Found by the testing of unusual files.

**How it showed.** With a field left out, two liars became two crashes.

**Cause.** Widths were never compared.

**Fix.** Such a row is a `fields` question. Several share one.

**Test.** `tests/fleet/inventory/test_layouts.py::test_a_row_of_another_width`, `tests/fleet/inventory/test_edits.py`.

**Cost.** A program that leaves out the last empty fields costs one answer. Two files of the corpus now ask.
