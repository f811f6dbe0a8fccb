# Struck-out controllers were counted

Status: fixed

Rank 1. Found by the testing of unusual files.

**How it showed.** CR LF, a phonetic guide or fonts with a fallback hid the format.

**Cause.** Formats were found by comparing two readers' spellings of a text, and a missing font was plain.

**Fix.** They are found by the text's index. Alternatives are resolved first, and a missing style is asked about.

**Test.** `tests/fleet/inventory/test_shown.py`.
