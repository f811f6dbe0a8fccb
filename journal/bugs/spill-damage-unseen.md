# Damage to a stand-in's files gave a pass with a wrong count of states

Status: fixed

Rank 3. Found by an independent test of [workers that stand in for missing ones](too-large-check-never-ends.md).

**How it showed.** Two workers stood in for a third, and one page of an index file was zeroed. The saved verdict was `verified` with 11,050,070 states, of 11,049,787. With pages of states zeroed too, the check ended `inconclusive`.

**Cause.** The mapped files were trusted like memory. A state whose slot is lost is stored and expanded twice, so the accounts balance.

**Fix.** Checksums of a stand-in's states stay in memory, and are tested whenever states are expanded, saved or unpacked. Before the shard sends its counters, it tallies all its states again in a new store, a chunk at a time. If either test fails, the worker logs an error and drops the shard, which then counts as lost.

The final tally alone would not do. By then the successors of a damaged state are in other ranges, which keep them when the damaged range is computed again. Checksums alone would not do either, since an index changes in place.

**Cost.** A stand-in inserts each state once more at the end, which takes disk for one more range. It keeps 4 bytes for each 16 KiB of states. Other shards do neither.

**Tests.** `test_a_pass_never_rests_on_damaged_files` and `test_damage_to_packed_states_is_noticed` in [test_spills.py](../../tests/worker/test_spills.py)
