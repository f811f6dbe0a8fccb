# `--accept` writes a guessed delay, and leaves the offer open

Status: fixed

Rank 3. Found by a review of the fixes to studies and the reader of links.

**How it showed.** An offer with a rent but no delay got a second row, with no warning.

**Cause.** The offer was found by equality, which the assumed figures spoil.

**Fix.** A link matches the offer that it completes. The blank is filled in, and named as a guess.

**Tests.** tests/study/test_edited_rows.py.
