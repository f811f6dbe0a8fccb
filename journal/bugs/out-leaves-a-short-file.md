# `--out` left part of a protocol on a full disk

Status: fixed

Rank 3. Found by a reading of the code after 0.10.0, and reproduced by its test.

**How it showed.** `fetch --out` failed and left a short file, which a second try refused to replace. The first lines of a protocol can be another, valid protocol.

**Cause.** The file was written in place.

**Fix.** It is written as a draft, and gets its name once it is whole.

**Test.** `test_an_answer_that_does_not_fit_on_the_disk_leaves_no_file` in [test_slips.py](../../tests/cli/test_slips.py).
