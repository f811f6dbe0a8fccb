# Each leader in turn stopped for the upgrade's conversion, and was deposed

**Found by** an independent test of the ledger's storage, with `storage/long_upgrade_deposes_every_leader`.

**How it showed.** A ledger of 0.7.0 with 2,000 requests on networks gave no answer for 60 s after the upgrade, and changed its leader 11 times. `status` called busy replicas unreachable, and advised empty folders.

**Cause.** The leader converted all rows in memory, on its event loop, to answer the first query. That outlasted its followers' patience. The next leader did the same, and no result was ever used again.

**Fix.** Once a replica has applied the last entry of an earlier release, another process converts a hard-linked copy of its state, and the copy is installed as a snapshot would be. Meanwhile the replica replicates and leads as usual, but applies no command and answers no query, and `status` says so.
The conversion depends only on the rows, so it does not matter whether a replica does it then or with the first command, as a restore still does. Queries no longer convert anything.

| Option | Why not |
|---|---|
| Keep the converted rows in memory until the next command | The first conversion still stops the loop, and so does the write |
| Convert on a thread | The one large write, and the garbage collector, would still stop the loop |
| Convert a page with each log entry | Old and new rows share their keys, so every step of the conversion would need a cursor, and entries of 0.8.0 expect it whole |

**Cost.** A conversion needs room on the disk, so a replica whose disk is full answers no query until it has some.

**Test.** `tests/upgrade/test_long_conversion.py` holds the conversion for as long as it likes, also across a kill of all five.
