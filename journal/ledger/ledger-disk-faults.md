# Failed syncs, rot that only a copy shows, and attesting

## A failed sync

One `fsync` of the log failed on each replica of a one-machine cluster. Each replica ended its life, as designed, and the next life opened the log, synced it
"because a killed process may have left it in the page cache", and counted all of it as durable. Linux marks pages clean when it reports that it could not write
them, so the second sync wrote nothing and succeeded. After a power loss all five logs had a hole, and all five disks were refused with 40 acknowledged requests on them.

| Option | Why not, or why |
|---|---|
| Exit on a sync error | The next process sees the same page cache |
| Leave a marker file that says a sync failed | It has to be written to the disk that is failing, and a kill can come between the error and the marker |
| Set the disk aside after any sync error | A local cluster's five replicas share a disk, so one error would lose the ledger |
| Cut the log back to `floor` | `floor` lags, so that drops acknowledged entries, on all five at once |
| Copy the tail to a new file, and rename it | Safe, but it needs room for a whole segment on a disk that may have failed for lack of room |
| **At every opening, write the entries above `floor` again in place, and sync** | Chosen. It needs no knowledge of the past, and the tail is usually a few entries |

The pages are dropped from the cache before they are written again, so that the file system maps them anew. That is a precaution: we had no device that fails
writes, and every test here uses a model of the page cache. `meta` is simply written anew at each opening, which also dirties the folder that names the log's files.
RocksDB needed nothing, as it starts a new manifest at each opening. A test now pins that.

`chaos` had noted syncs by length only, so a retried sync looked whole to it too. Its disks now remember the hole.

## The floor

A `floor` that failed its checksum was read as 0, which turns a damaged log into a short one. Calling it damage was not enough. The file began empty and was never
synced, so a power loss soon after formatting could leave it empty or full of zeros on all five disks, and the strict reading would then have refused the whole
ledger. It is now written and synced at creation, and only overwritten within one sector. Folders of earlier formats may still have an empty one.

## The manifest

A running RocksDB never reads its manifest again. A flipped bit there went into every snapshot, the borrower refused each one, and the lender's scrub found
nothing, since it read through the open database. Footers of table files hide in the same way, and so does any block that is in the cache.

| Option | Why not, or why |
|---|---|
| Have RocksDB start a new manifest at every flush | It heals this one file, in silence, and leaves footers and cached blocks |
| The borrower tells the lender | A new message, and a borrower's bad disk could accuse a good lender |
| **The lender scrubs a freshly opened copy of its state** | Chosen. It meets exactly what a borrower or a restart would, and the existing way to heal takes over |

Opening the copy stops the loop for 7 to 24 ms at 1.3 GB. The price is that a replica whose memory was still right gives up its disk. It was already one of the two bad ones.

One more case came from thinking about what a flip can do: RocksDB takes a record that runs past the end of the manifest for a torn write, and opens at an earlier state
with no error. The borrower had trusted the position that the lender stated. Both ends now compare it with the position in the opened copy.

## Attesting

The guard compared the named disks with what other replicas knew to be committed. A restarted replica knows only what its table had flushed: 24 entries of 57 in the
reproduction. Using `floor` would have been better and still wrong, because a power loss lowers it. The guard now compares the logs themselves. It may refuse because
of an entry that was never saved, which costs only naming one more replica.

That advice had a fault of its own. With the witness named beside three disks that were behind, those three were a quorum and could elect a leader without it. So at
most two disks that lack the latest log are attested.

## Restarts

A replica cannot count its own restarts on a disk that may be wiped, and a coordinator sees the replicas only when somebody asks for the status. Every life
probes all the others as it starts, so they count. A restart of the whole cluster then counts for nothing, which is right for a local cluster that starts with each command.

## The reserve

One threshold of 64 MiB stopped everything, including the write by which a coordinator takes the lead. There are now three. We meant to have the catalog class each command,
but size does as well without decoding anything: cancels, revocations and the lead are all under 4 KiB. A file of ballast to delete when the disk is full was not built,
because whatever filled the disk would take that room too.

## Restoring

The restore appends one command to the restored log, so all five replicas apply it before the first answer. A flag in `meta` would not have reached the catalog through
a snapshot. [tokens-after-a-restore.md](tokens-after-a-restore.md) says how old tokens are refused.

## Upgrading

Replicas stop at different entries, and an empty one replays the log from its start. If a release applies an old entry even slightly differently, they disagree for good, and
nothing would notice. Each state now records the entry at which it was upgraded, and a follower whose record is not the leader's takes a snapshot. That costs at most
one copy for each follower and upgrade.
