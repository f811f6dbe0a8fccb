# Two circuits with their own ids are read as one

Status: fixed

Rank 1. Found by the testing of studies in release 0.8.0, and a comparison with other spreadsheet editors' bug reports.

**How it showed.** A group with two circuits was `impossible` under one cut, at half its rent.

**Cause.** Rows were merged by their figures alone.

**Fix.** Rows with their own circuit ids add up, and have the worst of their figures. Reading two where there is one would give a false proof, so any other difference raises a question: a row's id, a row for each direction, or rows that each count several circuits.

**Tests.** tests/fleet/inventory/test_circuits_and_figures.py.
