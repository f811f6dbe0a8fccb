# A restored node broadcasts the second half of a line from a named pipe

Status: fixed

Rank 1. Found by the testing of the fixes for inputs, on real processes (`journal/bugs/scripts/wills/fifo_piece_is_broadcast.py` at 3b2959cd).

**How it showed.** A buffered writer keeps a FIFO open, and each reader opens it with `< fifo`. The node is killed inside a line, and restored from a backup. A peer gets `it=1500` as a `delivery`.
The same happens with a sound folder if `rbfoundry send` reads after a node, or a node after `send`.

**Promise.** A node refuses the rest of a line that it was reading when it stopped, and `send` refuses pieces in the same way.

**Cause.** A FIFO that is opened anew has no tag. `Input._open_mark` doubts a wide pipe only if the mark is empty, so it believes an old one. And `send` and the node each know only their own capacity.

**Fix.** Every reader doubts a pipe that another has widened. Only a node's own latest mark clears that doubt, and the mark's time of birth tells it from a copy.

**Test.** `test_a_begun_line_is_known_whichever_reader_left_it`.
