# A year of verdicts: files, memory and copies

## The problem

Every table file stayed open with its index and filter, and twice during a scrub. With 2,200 files and a limit of 4,096, no backup or refill could be made. With 9,000, each backup cost the leader its lead.
A copy that was interrupted began again, and one that outlasted 4 GiB of log could never end. And a takeover listed every lease that had ever ended, which took 5 s at 182,500 names.

## Files and memory

RocksDB has all that is needed: at most 512 open files, and partitioned indexes and filters in a cache of 256 MiB. That costs time for each new key:

| µs on the loop to apply a verdict, in batches of 240 at 3 million; side by side on a busy machine | |
|---|---|
| Whole filters, held for good, as before | 10.2, 11.0 |
| Partitions of 4 KiB in the cache | 14.2 |
| And those of level 0 pinned | 13.1 |
| **And partitions of 32 KiB** | 12.5 |
| And the clock cache | 12.5 |

Two microseconds remain, and only a flood notices them. The manifest and RocksDB's own diary also grew without a useful bound, and now start anew at 16 and 4 MiB.

**Why a replica grew from 46 to 207 MiB on 24 MB.** I suspected cursors that pinned memtables, and malloc's arenas. A probe in the soak showed the block cache: 76 MiB of it, on 3 MiB of table files, while malloc's free
space stayed under 10 MiB. A small state is rewritten whole every few seconds, and the blocks of the replaced files stayed until the cache was full, at 512 MiB. `uncache_aggressiveness` drops them with their file.
The soak's replica that is never killed went through 47, 75, 100, 121, 133, 146 and 158 MiB in 15 minutes before. In 10 minutes now it went through 47, 67, 74, 79, 84, 85 and 84, with at most 2 MiB in the cache.

**Why it was 220, 327 and 425 MiB at 1, 10 and 100 million.** The benchmark now shows what the memory holds. After 40,000 look-ups:

| MiB in the largest replica | 1 million | 10 million | 100 million |
|---|---|---|---|
| In all | 269 | 350 | 396 |
| The block cache, capped at 256 | 170 | 254 | 254 |
| Unflushed writes, which follow the run's length | 9 | 39 | 61 |
| The rest | 90 | 57 | 81 |

At 10 and 100 million the cache was full after the first 10,000, and then only the unflushed writes grew. The smallest ledger's cache does not fill. Open files were 61, 74 and 256, which is one for each table file until the cap:
ledgers of 1,501 and 2,201 files both held 544.

## Who lends

The plan was to make the snapshot on a thread. But the binding holds the interpreter's lock: at 9,000 files a checkpoint stopped every thread for 0.13 s, opening it for 0.3 s and listing the files for 0.03 s.
With bounded files the opening takes 0.06 s. The rest cannot be hidden, so a follower lends, and the leader names one, since only it knows which are current. The list of files is compared less often as it grows.
Three backups at 9,000 files now leave gaps of 0.06 to 0.08 s in the writes, where they left 0.5 to 1.2 s and three elections.

A loan used to pin its lender's log, which was the leader's. A follower could report its loan's position, but the leader might trim before it heard. So the leader simply keeps all of its log while a follower that is in touch
lacks its start, up to 4 GiB. A backup pins nothing now.

## Copies that go on

| Option | Why not, or why |
|---|---|
| Keep a loan for hours, and an offset into it | It does not survive the lender's restart, and does nothing about the log |
| Stream the log to the borrower beside the files | A second log that belongs to no state, with rules of its own for changes of view |
| Copy rows by ranges of keys, from any replica | It survives a change of lender. But each row goes through Python, and the ranges are of different moments |
| **Fetch only the table files that this disk lacks** | Chosen. One rule covers both ends' restarts, backups and a copy that outlasts the log, whose successor links the files that were just installed |

Its price is that replicas share no files, so a lender that is lost for good costs the whole copy. A backup's test of its checksums, a restore and a loan of rows still start from the beginning.
At 1, 10 and 100 million, a backup that was interrupted halfway took 1.9, 15 and 165 s, and a refill 2.6, 10 and 95 s. None moved the lead, and the slowest save took 0.49 s. There the five replicas start from hard links to one table, so any lender would have served after the interruption.
`tests/ledger/storage/test_large.py` covers replicas with files of their own. The ingested files of those ledgers had partitions of 4 KiB.

### How a file is known

| By | Outcome |
|---|---|
| Name, size and time | Two replicas wrote files that matched in all three. RocksDB then refused each copy for its wrong id, and the refill failed for ever |
| Those and the lender's inode | Rarer, and still a guess: a folder that is put back in place keeps all four. A change of times cost the whole copy |
| A checksum of the whole file | Not built. Both ends would read the whole ledger at each try |
| RocksDB's id for each file, listed in the loan | Not built. The binding does not give it, and a lender would read 30,000 files before each loan, even one that resumes nothing |
| **The file's last 4 KiB, which hold that id** | Chosen. The borrower fetches them only for files that it has by name and size. The loan lost its list of stamps |

## What the simulator found

With leaders that hand over often, one seed in 200 set a sound disk aside. A follower in view 10 asked a replica that had since entered view 11 for a snapshot. It installed an entry that view 11 had saved, and then met another
in the same place from the leader of view 10. That could always happen, since followers lent when the leader failed to, but the simulator had only ever borrowed from the leader. The view of the snapshot's last entry does
not tell, since a later view may save an earlier view's entry. So a loan names its lender's view, and one from a later view is refused.

## Leases

An ended lease is deleted. A new coordinator had used those to turn away a worker whose lease was over. It now gets the latest lease's epoch, and any lease up to that which is not listed has ended.
With 182,500 names, a check was done 2.0, 0.3 and 0.3 s after three kills on a machine with a load of 70, and the leader spent 0.1 CPU s where it had spent 2.

## Left as it was

A `Tip` has three checksums, which I had meant to fold into one. But each is known in different cases. A backup has no command in its log and so only the sessions, a log can be hashed at an earlier entry where the sessions cannot,
and two logs may hold different numbers of entries after their last command. One sum would differ wherever one side lacks a part, and would set sound disks aside at a first start.
