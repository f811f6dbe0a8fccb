# What the peers pruned before an upgrade is never reported as missed

Status: fixed

Rank 2. Found in the testing of upgrades, by reading the code, and shown on real processes.

**How it showed.** Three members of 0.5.0 keep 64 MiB of history. While c is stopped, a and b deliver 1,500 broadcasts of 100 KB. All are then upgraded. c gets 665, no `missed` and no warning, and all are `up`.
That leaves out the manual's wait for all to be `up`. The result is the same if c never stops, and loses its folder after the upgrade. With a history that keeps everything, c gets all 1,500.

**Promise.** docs/promises.md: "What is older than the history ... is reported as `missed`". docs/controller-changes.md names a `missed` only for what the peers "have pruned since the upgrade", and does not say that the rest goes unreported.
A program that asks for the settings again on `missed` is never told to.

**Cause.** `Import.add` counts only the broadcasts that are still in the folder, so `imported_total`, which `HasImported` carries, leaves out those that the earlier release had pruned. The converted log knows their number, as its own first `Missed`.

**Script.** `journal/bugs/scripts/groups/upgrade_hides_pruned_history.py` at 3b2959cd, also with `--empty`.

**Fix.** A member also tells how many the earlier release had pruned, and the last such id of each lane. A peer that lacks one of those ids, or began empty, counts the difference. Counts alone would raise false reports, since repeats used up positions.

**Cost.** Two more fields on the wire. Release 0.1.0 kept no such ids, so its gaps are reported only to an empty folder. A folder that 0.6.0 converted has no count.

**Test.** `test_what_the_peers_had_pruned_before_the_upgrade_is_reported_once`.
