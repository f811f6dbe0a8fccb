# SIGHUP to a node that is exiting takes its exit code away

Status: fixed

Rank 3. Found by the testing of the controllers' signals, on real processes (script (`journal/bugs/scripts/programs/reload_takes_the_exit_code.py` at 3b2959cd)).

**How it showed.** A removed member that got SIGHUP every 5 ms died of it in 10 runs of 10, and did not exit with 3. So did a node that had got SIGTERM, in 15 of 20. Nothing was lost.
Files are reloaded at the very time when a removed member leaves, and a supervisor restarts one that does not exit with 3.

**Promise.** The exit code is 0 after SIGTERM or SIGINT, and 3 once the member has been removed.

**Cause.** The [fix for SIGTERM and SIGINT](late-signal-takes-the-exit-code.md) left SIGHUP with the event loop, which puts the default handler back when it closes. `Daemon.finish` does not ignore it.

**Fix.** The three signals share one handler, and all are ignored once the node is exiting.

**Test.** `test_a_signal_to_a_node_that_is_exiting_leaves_it_its_exit_code`.
