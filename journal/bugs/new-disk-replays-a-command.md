# Under Byzantine faults, a command that is sent while a disk is replaced comes as `replayed`

Rank 3, since the bridge tells the sender. Found in an independent test of the rules for a start, on real processes.

**How it showed.** One of four members is stopped, a command is confirmed, and the member starts on an empty folder with every peer in reach. Six of six such commands came as `replayed`. With the folder kept, or under `crash:1`, each was a `delivery`.

**Promise.** Such a command is a `delivery` if the peers can show that no earlier run had it (docs/controller.md).

**Cause,** as read from the code. A blank folder makes each origin open a new stream, and witnesses testify only about a lane's highest one.

**Fix.** Receipts are kept by lane, and not by stream, and an empty folder can read them back with its key alone. See [the design](../controller/receipts.md).

**Test.** `a_command_that_was_sent_while_a_member_was_down_is_new`.
