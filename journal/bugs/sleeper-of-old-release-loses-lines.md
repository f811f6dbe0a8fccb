# What a member of 0.3.0 confirmed alone in an earlier life never reaches a group with liars

Status: fixed

Rank 1: a split, after a rare sequence. Found by the testing of the fix of [restored-member-is-mute](restored-member-is-mute.md), on real processes.

**How it showed.** `journal/bugs/scripts/core3/sleeper_of_old_release_loses_lines.py` at b61f0fd7. Under `crash:3` on release 0.3.0, d delivers a line alone, restarts, and is switched off. The others upgrade and move
to `byzantine:1`. When d returns, that line reaches nobody, and all show as `up`.

**Cause.** `Stranded` sends again only what was stable, and a converted stream of an earlier life is not known to be.

**Fix.** In a converted stream, all that was not still unconfirmed counts.

**Test.** `test_what_it_confirmed_alone_in_any_life_of_release_3_reaches_a_group_with_liars` in `tests/controller/test_stranded.py` at b61f0fd.
