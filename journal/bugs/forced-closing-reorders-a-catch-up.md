# After a forced closing, a catch-up delivers confirmed broadcasts out of order

Status: fixed

Rank 1. Found by an independent test of the operator's procedures, on 539f5dcb.

**How it showed.** Under `byzantine:1`, long after a `--close` that had lost nothing, a member on an empty folder delivered one origin's settings as 1 to 64, 601 to 637, and then 65 onwards.

**Cause.** A batch never waited for its predecessor across a forced closing. The order held only once a lasting set had shown its counts, so it depended on how soon the last peer connected.

**Fix.** The batch waits if any member claims the predecessor. The wait has no limit while an honest set in reach serves the next slot. Otherwise it ends once the lane's closed epochs have stood still for 20 s, or for up to 9 minutes more while bodies are arriving or pledged. A first fix counted unheard peers toward the lasting set. It left out a lone holder, and could wait without end for a dead peer.

It costs time after a closing, since a lane's new broadcasts now wait for a lone holder to hand on its old ones. A holder that stays silent beyond the wait is still overtaken, as it cannot be told from a liar.

**Test.** `a_catch_up_long_after_a_forced_closing_keeps_the_order`, `a_slow_catch_up_after_a_forced_closing_keeps_the_order` and `a_lone_holders_batches_come_before_its_later_ones` in `testbed/streams/cases/salvaging.py`, with mutants, and a case of an emptied member in `forcing.py`.
