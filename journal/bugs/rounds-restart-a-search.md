# Rounds keep a member from ever skipping

Status: fixed

Rank 2. Found by the simulator (hard seed 22507).

**How it showed.** Two new members delivered nothing of a correct origin, which used up its rounds.

**Cause.** Each silent source is given three seconds, twice. With several, that took longer than the ten seconds after which the origin asks for a round, and each round began the search anew.

**Fix.** A search that a change of epoch cuts short keeps its record of slow sources.

**Tests.** `test_changes_of_epoch_do_not_make_a_member_wait_for_the_same_silent_liars_for_ever` in `tests/controller/simulation/test_skipping.py`.

**What remains.** Until closing, removed liars are sources too. That seed has three, and the skip takes 80 s and seven rounds.
