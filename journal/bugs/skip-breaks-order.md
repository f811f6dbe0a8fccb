# After a skip, older broadcasts come after newer ones

Status: fixed

Rank 1. Found by the testing of epochs and output.

**How it showed.** A member fetched an origin's old stream from a slow peer while it skipped the start of the next. About 1,500 lines came
after later ones, as `late` or `replayed`.

**Cause.** Only a stream's first value says which streams precede it, and the skip passed over that value. A skip also delivered values that
were waiting for another stream.

**Fix.** Once a member lacks pruned values in some stream, it delivers that lane's streams in the order of their values' times (`Order._older`).
A stream skips only once all that it has taken is
delivered.

**Tried.** The rule first covered only what was pruned, which left [older-stream-after-skip](older-stream-after-skip.md).

**Test.** In `tests/controller/test_catching_up.py` at b61f0fd: `test_a_skip_keeps_an_origins_streams_in_order`.
