# All are up while a removed member alone holds confirmed broadcasts

Status: fixed

Rank 1. Found by the simulator, in hard seed 40203.

**How it showed.** One of a pair lost its folder, and the other was replaced while it was cut off. The new pair showed all as `up`, the operator closed, and the confirmed broadcasts were gone.

**Cause.** A member was level once it had what the present members had. Nothing asked whether a removed one might have more.

**Fix.** Each member saves, and tells its peers, whether it has lost its folder and which removed members have handed over (`machine/holdings.py`). It is not level while the others and those that have forgotten could be a lasting set.

**What failed.** At first only the members that had heard a removed one knew that it had handed over. Once they were replaced too, the rest waited for ever. Members now pass that on, and so does a member that leaves.

**What stays.** A member that runs on an old image which nothing reveals looks like one that has restarted beside a dead peer. The manual therefore says to close only once the removed members have stopped.

**Cost.** If such a removed member is really dead, the member stays `behind` until the operator attests it or closes. So it does if too few are left of those that heard the handover (hard seed 351000122, expected to fail). There are two new messages.

**Tests.** Those from `test_all_are_not_up_while_a_removed_member_may_be_the_last_holder` on, in `tests/controller/simulation/test_removal.py`.
