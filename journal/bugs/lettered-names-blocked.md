# Controllers named `sa` to `sd` were blocked

Status: fixed

Rank 3. Found by the check of upgrades from 0.5.0.

**How it showed.** That release rolled them out, and 0.6.0 asked about each.

**Cause.** Two letters were an unknown word.

**Fix.** A group's short codes that differ only in the last letter are plain.

**Test.** `tests/fleet/inventory/test_files.py::test_names_that_count_in_letters_roll_out`.
