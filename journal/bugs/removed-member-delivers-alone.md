# A member that was written off while it ran delivers alone

Found by the review of the controller's listed choices, on real processes.

**How it showed.** Under `crash:3`, a member was cut off and named with `--gone`. It accepted a command, carried it out, and later exited. No other member got the command, and its writer got no `unconfirmed`.

**Cause.** Without `uniform`, an origin delivers before anyone else has the batch. The others have closed its epoch without it.

**Fix.** A command now waits until a quorum has the member's receipt, at its origin too, so a member that is cut off carries out none. Other broadcasts can still be delivered alone without `uniform`. That equals a crash just after a delivery, which the model allows and whose protocols are chosen for it, so it is [a limit](../../docs/internals/controller-limits.md).

**Test.** `a_member_that_is_written_off_while_it_runs_carries_out_no_command_alone`.
