# A node on an empty folder broadcasts the second half of a line from its earlier pipe

Status: fixed

Rank 1. Found by the testing of the operator's tools and connectors, on real processes (`journal/bugs/scripts/tools/lost_folder_takes_half_a_line.py` at 3b2959cd).

**How it showed.** A program writes whole lines through a buffer, and keeps its pipe across the node's restarts. The node is killed, and starts on an empty folder.
A peer gets `it=1500`, the end of a setting, as a `delivery`. On its own folder the node refuses that piece.

**Promise.** The node refuses the rest of a line that it was reading when it stopped. "After a lost or restored folder, just start the member."

**Cause.** `Input.open` keeps its mark in the data folder, and takes a pipe that the mark does not name for one that has never been read. By the code, it then also dates the waiting lines by the pipe's time of access.

**Fix.** `send` and the node read through one class. It tags the open pipe itself, so the tag needs no folder and lasts as long as the pipe.

**Cost.** A named pipe shows only that a node has had it, so after a lost folder its first line is refused even if it is whole.

**Test.** `test_a_node_on_another_folder_knows_a_begun_line`.
