# A command that is sent during a plain restart can come as `replayed`

Found by rerunning the case of [the new command that came as replayed](new-command-came-as-replayed.md) after its fix, on real processes.

**How it showed.** Under `crash:3`, a confirmed command was sent while a member was down. In some runs on a loaded machine, that member's program then got it as `replayed`.

**Cause.** Both ends dial after a start, and one connection may end before its first word. The votes of an open slot have then gone to a process that nobody can name, so no peer can testify that the command is new.

**Fix.** A quorum saves a receipt before a command is handed over, so it no longer matters what was sent to whom. See [the design](../controller/receipts.md). The same run on real processes then gave a `delivery` six times of six.

**Test.** `a_command_is_new_though_connections_have_lingered_or_ended_before_their_first_word` and `a_command_that_was_sent_during_a_restart_is_new_beside_faults`.
