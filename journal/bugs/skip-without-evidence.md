# A member skips history because its holders are away for seven seconds

Status: fixed

Rank 1. Found by the testing of plain use and of restarts on real nodes.

**How it showed.** A pair's member that was alone for 12 s reported 168 of 240 broadcasts as `missed`. Of three, two skipped a confirmed setting after one of them had lost its folder and the holder was cut off.

**Cause.** A search gave up once a quorum had answered and a timer had run. A member can be a quorum by itself, and two quorums can meet only in a member that has forgotten.

**Fix.** `machine/skipping.py` is the one test. An answer to a fetch now says whether the batch is gone or merely lacking, and an answer about one batch says nothing of another.

**Tests.** In `tests/controller/simulation/test_skipping.py`: the first three, and `test_a_liar_that_answers_only_one_member_cannot_let_it_skip_alone`.

**What failed.** Demanding enough denials under every earlier certificate left lanes waiting for a dead member although a holder had pruned the batch, in a scripted case and several seeds. The origin's word, and an honest set of that earlier roster, now count too. Counting every removed member as lacking the batch let members skip what one was still handing to a third (hard seed 508). Waiting for every removed member stopped a correct origin's lane for one that had left long before (hard seed 79).

**Cost.** A lane with a gap of over a share waits, later broadcasts included, while only absent members may hold the gap. Removing them and closing ends the wait. The wire changes.
