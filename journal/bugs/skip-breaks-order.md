# After a skip, older broadcasts come after newer ones

Status: fixed

Rank 1. Found by the testing of epochs and output.

**How it showed.** A member fetched an origin's old stream from a slow peer while it skipped the start of the next. About 1,500 lines came
after later ones, as `late` or `replayed`.

**Cause.** Only a stream's first value says which streams precede it, and the skip passed over that value. A skip also delivered values that
were waiting for another stream.

**Fix.** While a member lacks pruned values in some stream, it delivers that lane's streams in the order of their values' times
(`Order._older`). The wait ends, because a pruned range is always fetched or skipped. A stream skips only once all that it has taken is
delivered.

**Tried.** The rule needs more pruners of the older stream than there can be liars. If a liar claims to have pruned only the newer one, and
the older one's holder is silent for ten seconds, its values can still come `late`. That case was reasoned, not run.

**Test.** In [test_catching_up.py](../../tests/controller/test_catching_up.py): `test_a_skip_keeps_an_origins_streams_in_order`.
