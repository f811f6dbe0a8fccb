# A sharded check stays with a director that nobody can reach, and ends inconclusive beside healthy workers

Status: open

Rank 2: a fault of one worker costs an answer. Found by the testing of the core.

**Promise.** Cutting off any process costs time, and never makes a check inconclusive. A check survives the loss of its director.

**How it shows.** `scripts/core/unreachable_director.py`. One worker reaches everybody, but its advertised shard address takes no connections. It gets
a check of Bracha at n=7 on three shards. Two healthy workers are there. After 185 s the check is `inconclusive`: "no worker has held a shard for 60 s".
The control is verified at once.

**Cause.** Offers go to the director's advertised address, so none arrives. `Prover._on_shards` (worker/proving.py) makes all three attempts on the
same worker, and then saves `lost` as the result. It never hands the job back, so `Retries` cannot choose another worker. Merely trying for longer
would turn this into a hang.
