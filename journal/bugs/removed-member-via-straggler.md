# A removed member broadcast through one that was down

Status: partly open since 0.6.0

Rank 1. Found by the testing of controllers, on release 0.4.0.

**How it showed.** A member booted with its old files, met the removed one, got the new files, and spread the removed one's later command.

**Cause.** It took values before n - f members had answered, and kept the votes after the seal.

**Fix.** It takes nothing before that, and the seal drops the rest. A member that ran on, cut off and unaware, has delivered the command, so all must.
They get it as `replayed` from a minute after the seal.

**Test.** `test_what_a_removed_member_tells_one_that_boots_with_old_files_does_not_spread` in
`tests/controller/test_sealed_epochs.py` at b61f0fd,
`test_what_a_removed_member_made_one_cut_off_member_deliver_is_no_fresh_command_long_after` in
`tests/controller/test_sealed_epochs.py` at b61f0fd.

**Since 0.6.0.** The command comes as `replayed`, also at the member that was down. [straggler-old-keys.md](straggler-old-keys.md) has the cause and the test.
