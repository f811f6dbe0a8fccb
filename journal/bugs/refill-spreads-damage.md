# A refill copied a lender's rotten block over sound disks

**Found by** an independent test of the ledger's storage, on real processes, with two scripts: `storage/refill_spreads_damage` and `storage/upgrade_spreads_damage`.

**How it showed.** One byte rotted past the first 96 MiB of one replica's state. Replicas that were behind copied that state, deleted their own, and were set aside when their scrubs met the byte. Two bad disks then lost a saved record.
At an upgrade every follower copies the leader's state, so one byte destroyed all five.

**Cause.** A copy was tested as a replica's own state is at a start: the first 96 MiB, with the rest left to the scrub. That is enough for a disk that already counts as one of five, but not for one that is about to be multiplied.

**Fix.** `Refill._verify` reads every row of the copy while it is still a draft. If that fails, the draft is discarded and the next try goes to another replica. If the draft shared files with the replica's own state, the next tries share none,
since the damage may be its own. A replica of another basis now also takes turns among the current followers, and one that is itself of another basis lends nothing. Backups and restores read every row too.

**Options.**

| Design | Result |
|---|---|
| Read every row of the draft, in steps on the replica's loop | Chosen. 150,000 rows in 28 MB took 0.07 s, which is about 400 MB a second, against 150 for the transfer |
| Verify each file as it arrives, by having RocksDB "repair" a folder with that file alone | It took 0.05 to 0.07 s for the same file, and saw damage to the rows. It rests on repair moving a bad file away, which is not documented, and misses files that are reused |
| A checksum on the transfer, or one that the lender remembers | It cannot see damage from before the lender's first pass |

**A wrong guess.** Reading the rows does not visit the Bloom filters, and the first fix took that for harmless, since RocksDB does without a filter that fails its checksum. An independent test with 1.4 GB showed otherwise.
That holds only for the 16 files that are opened with the table. Any other file reads its whole filter when it is first needed, and fails. So a flipped bit that a verification had not met still spread.
A table that is opened to be verified now pins its filters, which makes RocksDB read them all, in refills, scrubs, backups and restores. Such tables share a cache of no size, since with the default one a sound copy's filter hid a damaged one's.
A second independent test found that this covered only five files: a reading that does not fill the cache opens the later ones without their filters. The first test had one file, and the new one has 24.

**Cost.** A refill takes about a third longer. A second, shorter copy after one that outlasted the log is read whole again, so the log must last as long as that reading: 4 GiB is kept.

**Tests.** `tests/ledger/storage/test_rotten_lenders.py`. All four cases on real replicas failed without the fix.

At an upgrade from 0.7.0 or earlier, the four sound disks then kept their states, but [waited for `attest`](upgrade-loses-its-first-leader.md).
