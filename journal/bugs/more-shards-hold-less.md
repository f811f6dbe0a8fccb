# A check that passed on one small shard was inconclusive on two or three

Status: fixed

Rank 3. Found by the testing of the operator's tools.

**How it showed.** Bracha at n=12 under `byzantine:2`, with `--reduce order` and 16 to 32 MiB a shard, was verified on one shard and hit the memory limit on two or three. So "add workers" made it worse.

**Cause.** A finished range was compressed only if it had 131,072 states. More shards have more ranges, and all of them fell below that. Packing was also put off after a late arrival, however full the shard was.

**Fix.** A shard that is three quarters full packs every finished range that has a thin border, at once. That check now passes in 16 MiB on one to three shards.

**Cost.** Such a shard may pack one range several times.

**What is left.** Within a few MiB of the least that a check needs, the order of arrivals still decides: a late batch unpacks all its ranges at once. Below the 16 MiB that a worker may be given, that check passed in 10 MiB on three shards and not in 12.

**Test.** `test_a_check_that_fits_one_shard_fits_several` in [test_sharing.py](../../tests/shard/test_sharing.py)
