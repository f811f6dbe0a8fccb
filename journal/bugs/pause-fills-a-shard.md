# One pause of one worker made a sharded check `inconclusive`

Status: fixed

Rank 2. Found by the testing of the operator's tools.

**How it showed.** In [the script](scripts/operator4/pause_fills_a_shard.py), a check fits four shards with a third of their memory spare. If one host was paused for 3 s, about one check in three ended with a full shard.

**Cause.** The first fill at full strength was the result, but a fill depends on timing. Ranges move to the faster shards, whatever they will need. And a late batch can unpack many finished ranges at once.

**Fix.** A check that fills a shard tries again with even shares and no moves. The fill is the result only once a try stops within a tenth of the states of an earlier one. `check --shards` does the same.

**Cost.** A check that really is too large takes at least twice as long to say so. After a fill, the slowest worker sets the pace.

**What is left.** A worker that is slow in the same way in two tries can still cause the same fill twice, in a check that is near the limit. Unpacking one range at a time would narrow that, but changes how shards store states.

**Tests.**

- [test_full_shards.py](../../tests/worker/test_full_shards.py)
- `test_even_shares_stay_as_they_are_however_slow_a_shard_is` in [test_sharing.py](../../tests/shard/test_sharing.py)
- `test_a_fill_is_tried_again_if_its_hosts_turn_out_to_be_all_that_are_left` in [test_proving.py](../../tests/worker/test_proving.py)
