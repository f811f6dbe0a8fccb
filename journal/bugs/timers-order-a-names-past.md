# A timer lets later broadcasts pass an old key's, or the history from before an upgrade

Status: partly fixed. No fix is possible where the holders may be dead within the model

Rank 1. Found by a reading of the controller, and shown in the simulator.

**How it showed.** One member of a pair refilled an empty folder, and was cut off for more than four seconds, or ten for the history from before 0.6.0. It delivered the later broadcasts first. So it did beside a connected holder that was slow.

**Cause.** One member of a pair is a quorum, so the time for an absent holder ran. And a slow source counted as an absent one.

**Fix.** The wait goes on while an honest set in reach has yet to hand over, serve or deny. A member that knows it has lost its folder counts itself as a fault. If the absent cannot all be dead too, it waits for them, unless the origin or a lasting set is in reach. Health names them, and attesting ends the wait.

**Tried.** Counting every folder that began empty as lost. New members then withheld confirmed broadcasts, in outage seeds 610000496 and 610000627.

**What stays.** Holders that may be dead still get only the time to dial again, because a correct origin's broadcasts must then be delivered.

**Still open: old history beside an origin that lacks it.** A member that has lost its folder does not wait for the holders of history from before 0.6.0 if the origin or a lasting set is in reach, even where the model says that a holder must return.
Waiting in ordinary lanes for history that only the absent had offered was tried. It mended the first two cases of `test_the_old_history_comes_first_if_its_holder_must_return_and_its_origin_lacks_it`, but a new member can also count as having lost its folder.
In relapse seed 129, one then withheld confirmed broadcasts for good beside a single dead member, so the change was undone. It needs proof of the loss, and would still miss holders that are away from the start. All three cases are expected to fail.

**Cost.** In a pair, a member that has lost its folder and then its partner holds that partner's broadcasts back until it is attested.

**Tests.** `tests/controller/simulation/test_first_deliveries.py`, and `test_in_a_pair_the_old_history_comes_first_however_long_its_holder_is_away`.
