# Old history that too few hold goes unreported if 0.6.0 began the group at epoch 1

Status: open

Rank 2. Found by a reading of the changed test in `test_levelling.py`, and shown on real processes of three releases (script (`journal/bugs/scripts/programs2/epoch_one_hides_old_history.py` at 3b2959cd)). Commit 2488c30d has it too.

**How it showed.** Release 0.6.0 starts four members under `byzantine:1` with a new first certificate, one of them on its folder of 0.5.0. On today's release, the other three lack the old broadcast, with no `missed`, and all are `up`.
If 0.6.0 is given `keys --after`, they report it.

**Promise.** "An empty folder reports the rest as `missed`."

**Cause.** [The fix](too-few-list-old-history.md) takes a group for upgraded only if its first certificate has a number above 1, and its test was narrowed to that case. But 0.6.0 converted folders under any first certificate.
Its manual told operators to use `--after`, but named no `epoch` for programs that call `make_group`. `make_group` assumes the same when it judges a later change.

**Why it is open.** To the other three, that group is a new one in which a liar claims to have old history. Reporting the claim would let a liar cause a `missed` in every new group, which `test_a_liar_causes_no_report_beside_enough_holders_or_without_an_upgrade` forbids.

**Test.** The earlier test for epoch 1 is back in `test_levelling.py`, expected to fail.
