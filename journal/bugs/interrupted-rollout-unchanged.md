# After an interrupted rollout, changed groups were reported as `unchanged`

Status: fixed

Rank 1. Found by the testing of fleets and rollouts.

**How it showed.** Ctrl-C while 60 groups got a new epoch. The next run exited 0 and called 11 of them `unchanged`, so nobody would copy out their
keys.

**Cause.** An epoch was published at once, its news only at the end, and the next run compared with the latest folder.

**Fix.** An epoch is written with its reason in a file `.unreported`, which is removed once a run has saved its report and printed its list. Until
then every run reports the group as `new` or `changed`. A further change must be safe from each epoch that may be running. The states are in the
report and the tables too, and a lock keeps a second run out. A folder of 0.4.0 has no such files, so its epochs count as reported.

**Test.** `tests/fleet/rollout/test_rollout.py::test_what_a_run_wrote_before_it_was_cut_short_is_reported_by_the_next` and
`test_a_change_must_be_safe_from_the_epoch_that_was_last_reported`;
`tests/fleet/answers/test_command.py::test_a_rollout_whose_output_was_lost_is_reported_again`.

**Cost.** A run that is killed just after it printed is reported twice. The tables of a rollout have three more columns.
