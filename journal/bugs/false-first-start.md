# `--first-start` after a lost disk delivered broadcasts twice

Status: fixed; no fix is possible while no peer that has met the member is in reach

Rank 2. Found by a reading of the manual's limits, on release 0.4.0.

**How it showed.** The folder was empty, so the member took itself for new.

**Cause.** Nothing checked the operator's word.

**Fix.** Each connection begins with the peer's last mark of this member, which only the member can have made. It then records the doubt and stops. A
peer keeps a mark on its disk, so its own restart does not matter. A new epoch voids the marks, but a first start there gets all of the earlier epochs as `replayed`
anyway, and its positions [jump](position-after-another-reader.md). A first start fetches nothing of its own epoch until every peer has connected or two
seconds have passed, so a peer that never met the member cannot win the race.

**What stays, and why.** Under `crash:3`, let c have lost its own disk, and never have reached d since. In one run d has delivered a line from a, and lost its disk. In
the other d has never run. Then a and b crash, and d starts with `--first-start` beside c. Both have the same bytes in both runs. In the second, the line must come, as two
crashes are within the model. It must be a `delivery`, too: the manual lets a true first start replay only earlier epochs, and a program runs a pulse only on a `delivery`. So it is one in
the first run as well. It stops as soon as a or b is back. Leaving the option out is always safe.

**Tried.** Replaying all that is older than the start, until every peer has answered, would close this. It was rejected, since every group that first starts with a member
down would then lose its earliest pulses at the members that start later, which release 0.4.0 delivers. That harms the documented use to cover a forbidden one.

**Cost.** With a peer down, a first start gets what was sent before it up to two seconds later.

**Test.** `test_a_first_start_after_a_lost_disk_is_refused_before_anything_is_delivered_again` and the three after it in
`tests/controller/test_blame.py` at b61f0fd. The last is those two runs' first, and is expected to fail.
