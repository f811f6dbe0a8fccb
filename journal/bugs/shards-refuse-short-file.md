# With shards, a legal file of 17 KB was refused as too long

Status: fixed

Rank 3. Found by the testing of proofs, on release 0.4.0.

**How it showed.** `check --shards 2` exited with 2, and one process verified the file.

**Cause.** The text for the shards repeats a trigger for each action, and went through the limit on a file's length.

**Fix.** That text has short names, which keeps it under a megabyte, and is parsed with every limit but that one. The director tests that it reads back as the same rules.
A space that the checker refuses is now `too-large` on shards too, where it was `lost`.

**Tests.**

- `test_a_short_file_with_long_names_and_many_actions_a_line_is_not_too_long` in [test_shard_processes.py](../../tests/worker/test_shard_processes.py)
- `test_a_space_that_is_refused_is_too_large_and_not_lost` in [test_shard_processes.py](../../tests/worker/test_shard_processes.py)
