# A command is `replayed` because another member was removed

Status: fixed

Found by an independent test of the controllers, on real processes.

**How it showed.** A command was confirmed while b was down, and another member was then removed. b got it as `replayed`, so its program never carried it out.

**Cause.** b drained before it had fetched the command. For a closed epoch it then wanted a receipt from every member of that epoch, also the removed one.

**Fix.** The witnesses that have stayed will do, if each quorum of the closed epoch has more of them than may fail in the present one. Without liars, sure witnesses do as in an open epoch. That rule needs each whole receipt to speak for the closed epochs too. So a start that lacks their witnesses now says in its receipt that it may have handed over all their commands.

**Test.** `a_command_is_new_though_its_epoch_has_closed_without_one_member` and the case after it in `testbed/streams/cases/receipts.py`, with three mutants.
