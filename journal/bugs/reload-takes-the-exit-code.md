# SIGHUP to a node that is exiting takes its exit code away

Status: open

Rank 3. Found by the testing of the controllers' signals, on real processes ([script](scripts/programs/reload_takes_the_exit_code.py)).

**How it showed.** A removed member that got SIGHUP every 5 ms died of it in 10 runs of 10, and did not exit with 3. So did a node that had got SIGTERM, in 15 of 20. Nothing was lost.
Files are reloaded at the very time when a removed member leaves, and a supervisor restarts one that does not exit with 3.

**Promise.** The exit code is 0 after SIGTERM or SIGINT, and 3 once the member has been removed.

**Cause.** The [fix for SIGTERM and SIGINT](late-signal-takes-the-exit-code.md) left SIGHUP with the event loop, which puts the default handler back when it closes. `Daemon.finish` does not ignore it.
