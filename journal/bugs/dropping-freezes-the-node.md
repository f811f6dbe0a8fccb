# Dropping what closed connections have left freezes the node

- **Found by** the review of the last changes to the controller.
- **How it showed.** A node that was cut off answered nobody for 25 to 44 seconds each time that it dropped broadcasts. See `journal/bugs/scripts/nodes/dropping_freezes_the_node.py` at 3b2959cd.
- **Promise.** An urgent broadcast does not wait behind ordinary ones, and health is answered.
- **Cause.** `Sending.withdraw` goes through all waiting broadcasts, twice for each dropped connection, and all in one turn.

Status: fixed

**Fix.** All are withdrawn in one pass.

**Test.** `test_the_oldest_of_too_many_left_broadcasts_are_dropped_in_one_pass_with_an_alarm`.
