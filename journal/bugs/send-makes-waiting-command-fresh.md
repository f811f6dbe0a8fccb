# A command that waits for a restarted `rbfoundry send` looks fresh

Status: fixed

Rank 1. Found by the testing of the operator's tools and connectors, on real processes (`journal/bugs/scripts/tools/send_makes_waiting_command_fresh.py` at 3b2959cd).

**How it showed.** A program writes to `until rbfoundry send a.socket --expire 2; do sleep 0.5; done`. While the node is down, it writes `PULSE breaker7`. A peer gets that as a `delivery` 8.5 s later.
If the node is paused for as long, the peer gets `expired`.

**Promise.** "Waiting in the pipe never makes a command look fresh", and a line of unknown age is refused. The manual says that `send` dates its input in the same way, "from its own start on".

**Cause.** `NodeClient.send_lines` gives `Arrivals` the present time as one before which nothing was written, even if the pipe already holds lines. The node uses the time at which the pipe was made, or refuses the line.

**Fix.** `send` and the node read through one class. It tags the open pipe itself, so the tag needs no folder and lasts as long as the pipe. An unread pipe's lines are as old as the pipe.

**Cost.** With `--expire`, `send` refuses lines that already wait in a named pipe, or in an input that an earlier run has read.

**Test.** `test_a_command_that_has_waited_for_a_second_send_is_not_fresh`.
