# A false `--discard` leaves a group that can neither change nor restart

Status: fixed

Rank 2. Found by an independent test as a new operator, on real processes. It came with [the fix for a discarded fault model](discarded-model-binds.md), and no release has it.

**How it showed.** A member had been given the mistake. After the manual's steps, no file had the certificate that the group ran, and health showed the expected epoch.

**Cause.** The replacement had the mistake's number, and the command said to delete the mistake.

**Fix.** Fewer mistakes are replaced, the next number differs, and `keys` keeps the mistake. See [the decision](../controller/last-gaps-in-changes.md#a-discarded-certificate). A second round of that test followed the advice when only one member had the mistake, and the others then had a rival with the same number. So that signing also takes a higher number, and the advice says when it applies.

**Test.** `test_a_group_goes_on_from_a_replaced_epoch_that_it_had_been_given_after_all` and the next in tests/controller/certificates/test_discarding.py.
