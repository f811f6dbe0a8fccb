# An upgrade from 0.7.0 waited for `attest` if its first leader lost its disk

**Found by** an independent test of the ledger's storage, with `storage/upgrade_spreads_damage`, once [damage no longer spread](refill-spreads-damage.md).

**How it showed.** The leader's state was rotten, so no follower could copy it, and it set its disk aside. Four sound disks then waited for a fifth.

**Cause.** The seats are written in the log, a follower takes no entry before it has copied the leader's state, and without seats a start needs all five folders.

**Fix.** The leader sends its roster with its runs. A follower that has yet to copy, and whose log has no roster, saves that one in `meta`, with the view. A cold start uses it if that view is later than the one in which the winner's log ends. So the seats are as they would be if the follower had taken the leader's first entry, and its log ranks as before.

| Option | Why not |
|---|---|
| Count a disk that has joined a run as seated | Three folders that a move had left could start a second ledger |
| Let the follower take the leader's first entry | It could win a cold start against a state that has already answered queries |

The simulator then showed a second wait. The next start compares the logs again, and two logs that had each agreed with the lost one could be too short to compare with each other. Logs that one earlier first start has listed, or that have followed its winner, now agree. And a log that lost its unsynced end between its report and its vote was not the one that the new start had listed, so a sound disk was set aside. It is now admitted if a longer log of the earlier list is in the new one.

The start still needs all five if the winner is lost before any follower has heard from it.

**Tests.** `tests/upgrade/test_lost_first_leader.py`, `tests/ledger/membership/test_second_first_start.py`, and a third of the seeds of the simulator's `decay`.
