# A change after the upgrade hides the earlier release's history from new members

Status: fixed

Rank 1. Found by the testing of the controller's fixes, on real processes (`journal/bugs/scripts/holes/growth_after_an_upgrade_hides_history.py` at 3b2959cd, with 0.5.0 as `OLD_RBF`).

**How it showed.** A pair with 20 broadcasts is upgraded as it is. The next epoch makes it seven under `byzantine:2`, and nothing fails. All five new members are `up` with none of the 20, no `missed` and no alarm.
With four under `byzantine:1`, and one old folder lost during the change, three of four lack them in the same way. If the members are first added under `crash:1`, all seven get all 20.

**Promise.** All healthy members deliver the same broadcasts, or report them as `missed`. A member that joins later gets the old history from its peers. `keys` refuses a change that could lose a confirmed broadcast.

**Cause.** `check_change` demands that enough members stay to outvote the liars only in the upgrade itself, or after a closing. The old history stays unsigned in every later epoch, and a member says nothing if too few list it.

**Fix.** `make_group` applies that check to every later change of an upgraded group, which must add members first and allow more liars afterwards.

**Tests.** [The archive](../controller/streams-migration.md) has since replaced this fix and its tests. See `tests/controller/migration`.
