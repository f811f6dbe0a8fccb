# A restarted `rbfoundry send` broadcasts the second half of a line

Status: fixed

Rank 1. Found by the testing of the operator's tools and connectors, on real processes (`journal/bugs/scripts/tools/send_takes_half_a_line.py` at 3b2959cd).

**How it showed.** A program writes whole lines through a buffer to `until rbfoundry send a.socket --confirm; do sleep 0.5; done`. The node is stopped cleanly and started again, which ends the first `send`.
The second broadcasts `0303.limit=1500`, the end of `set feeder00303.limit=1500`, and exits with 0. A peer gets it as a `delivery`. An open file as the input does the same (`--file`).

**Promise.** A piece of a line is refused, and nothing is delivered that no program sent. The changelog sends users of the rollout's named pipe to `send`, which ends at each restart of its node.

**Cause.** `NodeClient.send_lines` reads blocks, and drops the unended rest when the node goes. It has none of the guards that [the node's input](half-a-line-after-a-stop.md) has. It does not finish a begun line as it ends, keeps no mark, and does not look at the byte before a file's offset.

**Fix.** `send` and the node read through one class. It tags the open pipe itself, so the tag needs no folder and lasts as long as the pipe. On a named pipe, which may be opened anew, `send` uses the capacity as the tag.

**Test.** `test_a_second_send_refuses_only_the_rest_of_a_begun_line`.
