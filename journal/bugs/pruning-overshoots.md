# A full history loses far more than it must

Status: fixed

Rank 1. Found by the written case `a_slow_member_is_waited_for_after_it_has_been_away`, while the origin's wait was rewritten.

**How it showed.** A member that was 27 batches behind missed 19, in a history that had room for 48.

**Cause.** Each deletion took up to 64 old batches, whatever they weighed. With large batches that cut a lane down to its share, below the lag that its origin allows.

**Fix.** The deletion stops once the history fits.

**Test.** `a_full_history_deletes_only_what_it_must` in `testbed/streams/cases/slow_members.py`, with its mutant.
