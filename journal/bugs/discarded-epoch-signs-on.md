# `keys` went on from an epoch that had been discarded

Status: open

Rank 3. Found by the testing of the operator's tools, on release 0.6.0.

**How it showed.** A mistaken epoch 2 was replaced with `--discard`. `keys --after` on the discarded folder then signed an epoch 3. With `--operator FILE` it refused.

**Cause.** The record of what a key has signed lies beside the key, and by default `keys` copies the key to each new folder. So each record knows only the epoch after its own.
