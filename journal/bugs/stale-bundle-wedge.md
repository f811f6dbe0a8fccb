# Files that were read halfway through a copy locked a member out

Status: fixed

Rank 1. Found by the testing of controllers, on release 0.4.0.

**How it showed.** A member restarted with the new group file and keys and the old bundle. It then refused the right bundle for good.

**Cause.** Nothing tied the bundle to the group file, and an epoch's digest could never change.

**Fix.** `keys --bundle` and the rollout name the protocol in `group.json`, and another is refused. Without that, the same epoch may get another
protocol until the member has sealed into it or taken a value in it.

**Test.** `test_an_epoch_that_names_its_bundle_refuses_the_one_before` in `tests/controller/test_changes.py` at b61f0fd,
`test_a_member_that_read_its_files_too_early_takes_the_right_ones` in `tests/controller/test_sealing.py` at b61f0fd.

Allowing it whenever nothing had been taken let a slip of the bundle alone take a member out of an idle group.
