# An answer denied a protocol that `show` called verified

Status: fixed

**How it showed.** After `check` of a 38-message record on a cluster, `search --budget 38 --time 0` said that the ledger held no proven protocol. The atlas page called its dearer
protocols the cheapest proven.

**Cause.** Answers choose from the atlas, and a checked file never enters it. Their sentences nevertheless spoke of the ledger, or of all that was proven or known.

**Fix.** Each now speaks of the atlas or of the answer itself. One sentence, `ATLAS` in `explain/answers.py`, says what the atlas holds, and `none-found` and both views of the atlas print it.

**What was not done.** Answering with checked files would have made the old sentences true. But an engineer who checks a draft has not offered it to every colleague's rollout, and a
check covers one model, where a request may have four. If engineers can one day offer a protocol, it enters the atlas, and only that one sentence changes.

**Since 0.7.0.** The manual promises that a checked file answers no search, so that stays. But an answer no longer hides one: the ledger indexes the passes of checks, and an answer without a network that such a file would beat has a warning with its key. That costs one look-up for each answer. The test is in [test_true_answers.py](../../tests/coordinator/faults/test_true_answers.py).

**Tests.** `test_no_answer_denies_a_protocol_that_was_checked` in [test_real_cluster.py](../../tests/web/test_real_cluster.py).
