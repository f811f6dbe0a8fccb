# A damaged page of a controller's database ended in SQLite's own error

Status: fixed

Rank 3. Found by the testing of the fix for [flipped bits](rot-forges-delivery.md).

**How it showed.** With a page's header damaged, the member stopped with a traceback or "database disk image is malformed", and named no remedy.

**Cause.** Only the opening of the database caught SQLite's errors, and only a row's checksum led to the advice.

**Fix.** Every use of the database turns SQLite's errors into the `OSError` that the rest of the disk raises. Those that mean damage carry the advice.

**Test.** `test_a_damaged_page_is_named_with_the_remedy` in `tests/controller/test_damage.py` at b61f0fd.
