# `fleet` exited 0 although a live run had not confirmed a protocol

Status: fixed

Rank 1. Found by the testing of fleets and rollouts.

**How it showed.** With workers that could not write their `live` folder, or with `--time 0`, only one column said so.

**Cause.** The exit code asked only whether each group had a protocol.

**Fix.** Exit 0 needs a confirmed live run for every group, and the output names each group that lacks one. While requests wait through a fault, the
progress line gives the reason.
A request now waits for its live run through a fault, so the script (`journal/bugs/scripts/clients/exit_0_without_live_run.py` at 3b2959cd) mends the fault while `fleet` runs.

**Test.** `tests/fleet/answers/test_command.py::test_only_confirmed_groups_exit_0` and `test_progress_says_what_holds_the_requests_up`.

**Cost.** `--time 0` exits 20 while a protocol has yet to be run live.
