# One pause of one worker made a sharded check `inconclusive`

Status: fixed

Rank 2. Found by the testing of the operator's tools.

**How it showed.** In the script (`journal/bugs/scripts/operator4/pause_fills_a_shard.py` at 3b2959cd), a check fits four shards with a third of their memory spare. If one host was paused for 3 s, about one check in three ended with a full shard.

**Cause.** The first fill at full strength was the result, but a fill depends on timing. Ranges move to the faster shards, whatever they will need. And a late batch can unpack many finished ranges at once.

**Fix.** A check that fills a shard tries again with even shares and no moves, and no shard may get more than an eighth ahead of the slowest that has work. The fill is the result only once a try stops within a tenth of the states of an earlier one. `check --shards` does the same.

**Cost.** A check that really is too large takes at least twice as long to say so. In such a try, the slowest worker sets the pace.

**What failed.** Even shares alone. In the simulator, with one of two shards 50 times slower, a check that fits in 0.9 MB a shard filled 1.7 MB. In step, it passes in 0.9 MB with one shard up to 200 times slower.
[At the very limit](more-shards-hold-less.md) the order of arrivals still decides, with or without a fault: four shards passed in 0.7 MB at every speed, and in 0.6 MB at one of four.

**Tests.**

- [test_full_shards.py](../../tests/worker/test_full_shards.py)
- `test_an_even_check_fits_the_same_memory_however_slow_one_shard_is` in [test_sharing.py](../../tests/shard/test_sharing.py)
- `test_a_fill_is_tried_again_if_its_hosts_turn_out_to_be_all_that_are_left` in [test_proving.py](../../tests/worker/test_proving.py)
