# After a fork, `missed` counts too few

Status: partly fixed

Rank 1. Found by a reading of the controller, and by the simulator in seed 7102981.

**How it showed.** A member's deliveries and counts of `missed` added up to fewer broadcasts than its peers had delivered.

**Causes and fixes.**

- A member took all that it had delivered for ancestors of what it skipped. It now leaves out the broadcasts of later runs, which cannot be.
- A fork that only one member had delivered was believed by nobody. That member now shows the signed headers that share a place, which need no trust and are passed on (`machine/rivals.py`).
- A count was lost once too few of those who had made it were left. An honest set may now state it at second hand, if one member has counted it itself.

**What was considered.** Believing any count once a fork is proven. After one lost folder, a liar could then invent counts for a correct origin.

**Tried, and undone.** Believing an honest set although no member has counted the fork itself. The expected failure then passes, but a false count of 10^9 for a correct origin reaches new members after all who believed it have left. They hear the same in both runs.
`test_a_false_count_does_not_outlive_the_members_that_believed_it` had not noticed that, since its new members skipped nothing. It now does. Believing so only in a lane with a proven fork does not help, because the proof has been pruned.

**Still open.** Among liars, a fork is not counted if too few have delivered it and they had pruned the other side's headers, or beyond 256 headers. No bounded disk gives [exact counts](../controller/exact-counts.md) in every case.

The simulator shows that this can leave out confirmed broadcasts of an origin that has lost its folder. Both seeds are expected to fail in `test_seeds.py`.

- In hard seed 700056223, a new member delivers the lost folder's unconfirmed batch, and then skips two of the other branch. Their headers are pruned, so it takes its batch for the first of them. Only one member has counted the fork, and a liar could say the same of a chain without one.
- In outage seed 700069136, two members have counted the fork. They are an honest set, but the model changes within the ten seconds for which a count waits, and both may then lie.
  Keeping the waiting count across the change makes this seed pass. That was not kept, since liars of an earlier epoch could then raise a correct origin's count after the change that ends their majority.
  Not tried: a header whose total is no lower than that of one at a later place proves part of a fork by itself.

**Cost.** Up to 256 headers in each forked lane, on disk and at each connection. A false count from an epoch with too many liars can reach a new member while a present liar repeats it and those who believed it remain.

**Tests.** `test_a_later_runs_line_is_not_taken_for_one_of_those_that_are_skipped`, `test_a_fork_that_only_a_lagging_member_delivers_is_counted` and `test_a_forks_count_outlives_the_members_that_made_it`, in
`tests/controller/simulation/test_exact_outcomes.py`. `test_a_forks_count_outlives_the_last_member_that_made_it` is expected to fail.
