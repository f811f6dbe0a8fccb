# `up` does not start when a replica's folder is a link to a lost disk, and does not say why

Status: fixed

Rank 3. Found by the testing of the operator's tools.

**Promise.** Any two of a local cluster's replica folders that are lost are filled again at the next start.

**How it shows.** `journal/bugs/scripts/operator/up_with_lost_link.py` at 3b2959cd. `replica-2` is a symbolic link to another disk, which is then lost. `up` waits 125 s,
stops the cluster and exits 1 with "`rbfoundry status` says why", when there is no cluster left to ask. It names no replica. It repeated 3 of 3.
With `--control` the link is deleted too, and `up` takes 1 s.

**Cause.** `prepare_ledger` (ledger/storage/folder.py) sets aside a file in a folder's place, but not a dangling link. `lock` then ends the replica at each
start, and a cold start needs all five. `_wait_until_ready` (cli/commands/cluster/up.py) reports neither the ledger's health nor the replica's error.

**Fix.** One or two links that lead nowhere are set aside, and those replicas are filled again. With more, every command names them at once.

**Tests.**

- `test_two_links_to_lost_disks_make_way_and_three_are_named` in [test_rejoining.py](../../tests/ledger/storage/test_rejoining.py)
