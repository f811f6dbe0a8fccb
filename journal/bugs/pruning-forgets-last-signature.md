# Pruning just after a skip forgets how far the stream went

Status: fixed

Rank 3. Found by the [simulator](../testing/controller-simulator.md) (changing seed 400116).

**How it showed.** A member stayed `behind` for good. Its peer had skipped five slots, and could show a signature only for the fourth, so it could not follow.

**Cause.** A skip keeps the origin's last signed value. If the history was pruned before that skip was on disk, `Log._remove` took an older value for the last one.

**Fix.** It goes by what is taken, and not by what is saved.

**Test.** `test_pruning_just_after_a_skip_keeps_the_signature_that_shows_how_far_it_went` in `tests/controller/test_lone_pruner.py` at b61f0fd.
