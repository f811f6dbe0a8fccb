# A command that is sent during a plain restart can come as `replayed`

Status: open

Found by rerunning the case of [the new command that came as replayed](new-command-came-as-replayed.md) after its fix, on real processes.

**How it showed.** Under `crash:3`, a confirmed command was sent while a member was down. In some runs on a loaded machine, that member's program then got it as `replayed`.

**Cause.** Both ends dial after a start, and one connection may end before its first word. The votes of an open slot have then gone to a process that nobody can name, so no peer can testify that the command is new.

**Fix left to try.** Send no batch before a peer's first status. [The design](../controller/new-or-replayed.md) says how far that got.

**Test.** `test_a_command_in_an_open_slot_is_new_though_a_connection_has_ended_before_its_first_word` in `tests/controller/streams/test_known_issues.py` is expected to fail.
