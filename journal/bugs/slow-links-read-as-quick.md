# Delays of 1,205 and 1,300 ms are read as 2 ms

Status: fixed

Rank 1. Found by a review of the fixes to studies and the reader of links.

**How it showed.** A study gave a delay of 6 ms over two such links, with no question.

**Cause.** If every delay had a sign before three digits, they were taken for the output of `ping`, even with a comma.

**Fix.** That holds only for a point. A table in which every link takes over a second, and is written as 1.205, cannot be told from `ping`'s output. It needs the answer `comma` in the mapping file.

**Tests.** tests/fleet/inventory/test_circuits_and_figures.py.
