# Delays of 1,205 and 1,300 ms are read as 2 ms

Status: fixed

Rank 1. Found by a review of the fixes to studies and the reader of links.

**How it showed.** A study gave a delay of 6 ms over two such links, with no question.

**Cause.** If every delay had a sign before three digits, they were taken for the output of `ping`. A first fix kept that for a point, so a column with only the likes of `1.205` was still misread.

**Fix.** Such a column is asked about, unless another cell shows what the point means or commas separate the cells. Programs that write thousands with a point mostly separate cells with semicolons, but not all do. So in that last case a note says how the column was read, and names the setting. Asking there too would stop every file of pinged delays between 1 and 10 ms, which is ordinary input. A file with commas, links that all take over a second, and points for thousands is still misread if the note is passed over.

**Test.** `test_links_that_all_take_over_a_second_are_not_read_as_quick` and the next in tests/fleet/inventory/test_circuits_and_figures.py.
