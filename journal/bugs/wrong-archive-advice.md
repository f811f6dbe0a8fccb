# A refusal advises a `--discard` that a rollout lacks

Status: fixed

Rank 3. Found by reading the code of 0.10.0.

**How it showed.** A controller that refuses a signed archive named only `keys --discard`, which also refused the files of 0.5.0 or earlier.

**Cause.** The advice was written for groups that `keys` makes.

**Fix.** `keys` takes that option after such files. A rollout goes on from what `keys` has signed with its key, and the refusal points to those steps.

**Test.** `test_a_rollout_goes_on_from_an_archive_that_keys_has_signed_in_the_place_of_a_wrong_one` in tests/fleet/rollout/test_guards.py follows the steps.
