# A signal to a node that was exiting took its exit code away

Status: fixed

Rank 3. Found by `test_events_in_a_file_outlast_a_power_cut`, which failed once.

**How it showed.** A node that had stopped on a disk error died of SIGTERM, and did not exit with 1. Nothing was lost.

**Cause.** The event loop put the default handlers back when it closed, before the process ended.

**Fix.** The node sets its own handlers, and ignores those signals once it has stopped.

**Test.** `test_a_signal_to_a_node_that_is_exiting_leaves_it_its_exit_code`.
