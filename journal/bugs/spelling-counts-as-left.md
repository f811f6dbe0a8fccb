# Lists that differ among the replicas bar every cold start after a refill

Status: fixed in 0.8.0 by [the three rules of identity](../ledger/ledger-identity.md). The rest of this note is about the earlier design

Rank 2. Found by the [last check of the cluster](../testing/last-check-of-the-cluster.md), with `testbed.recorders.cluster --seed 92101`. 2488c30d is not affected.

**How it showed.** Each replica reaches the others through its own proxies, so the five lists differ. No list ever changes. One replica is down while another is refilled, and all five then become current.
After a change of leader, all five are stopped and started. Nothing starts, at that try or the next: "The list has an earlier address for replica 4, so these folders may have been left behind. Start the ledger with its last list and folders."
Those are its last list and folders.

It takes three ways of writing one replica's address: its own, the earlier leader's and the candidate's. With one name among IP addresses the ledger started, since that replica's own disk overrules the claim.
[Recovery](../../docs/recovery.md) asks for one way on every machine, but says only that a list with another does not follow a move.

**Promise.** "Three or more replicas restarted: Start all five", in [recovery](../../docs/recovery.md). Within two bad disks all five catch up with no operator.

**Cause.** This is read from `ledger/places.py` and the folders' `meta`. In `_next`, the empty disk takes the leader's address for the replica that is down. When that replica answers with its own address, the leader's counts as left, and every disk hears of it.
The leader still lists it. In a cold start the replica is still recovering, so `_is_found` does not find it at a left address. The earlier leader then saves the candidate's address, with its own as left, and reports that replica as returned from then on.
In the recorder's run, replica 3 listed port 41317 for replica 1 and held `["45267", 0, false, ["41317"]]`. Replicas 4 and 5 also held 41317 as left.

**Script.** `journal/bugs/scripts/last/spelling_counts_as_left.py` at 3b2959cd.

It also failed `test_every_promise_holds_and_the_judge_would_see_each_broken`, whose links have proxies too.

**Fix.** A disk takes no addresses from a replica whose list differs from its own even for that replica. Behind such proxies, disks therefore do not pool their left addresses.

**Open.** Lists that agree for the leader, but write another replica's address in three ways, can still do this. A refilled disk cannot tell the leader's spelling from an address that is about to be left. Undoing the pooling would bring back [a rival ledger](refilled-disks-forget-left-addresses.md), which is worse.

**Tests.** `test_a_leaders_proxies_are_not_taken_for_left_addresses`, and the next, which is expected to fail.
