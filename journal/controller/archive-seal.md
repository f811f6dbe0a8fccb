# The archive's seal

## The problem

[The archive](streams-migration.md) was trusted as it came. Testing on real processes showed six ways to a wrong answer or a silent loss, each with at most one slip: another group's file, a flipped bit, a stale file, a second archive without the first, a broadcast that was left out, and a lane that every folder had pruned.

## The design

| Who checks | What | Where, under `controller/upgrade/` |
|---|---|---|
| Whoever opens the file | It ends with its own digest. | `archive_file.py` |
| Whoever signs it | It was made with the very group file that the new certificate follows. | `sealing.py` |
| Each folder, before it converts | The archive has or names all that the folder has, with the same payloads. | `taking.compare` |
| Each log, as it takes the file | What it will never get is reported as `missed`. | `taking.take` |

One rule binds an archive to its group, its epoch and its predecessor, because a certificate's digest covers all three. The last 8 bytes of the archive's digest are that *seal*, so `keys --archive DIGEST` can check it too. The other 24 bytes are of SHA-256.

## Options that lost

They were compared by reasoning, and none was built.

- **The group's id and the predecessor's digest in the header alone.** `keys --archive DIGEST` never sees the header. Members cannot check the predecessor in its place, since a certificate that was discarded looks just like one that was dropped by mistake.
- **Refuse every folder that has a broadcast which the archive lacks.** A member that was down often has what all others have pruned, and would cost the group a second archive and a restart. So a partial archive may lack what is older than its last of the lane. If it lacks the whole lane, the folder is refused, since that lane could as well be new.
- **Refuse to convert without the file.** That would break the promise that such a member runs and warns. It is compared when it gets the file, and health then says if it has more.
- **Add nothing that is older than a broadcast of its lane in the log.** A restored origin's broadcasts can come late, with lower versions, so this would have traded a repeat for a silent loss. The header lists the origins that any folder got out of order, and theirs are all added.
- **Each lane's last position in the archive,** so that `missed` could name the origin of a wholly pruned lane. It needs a reader of the rules' tables for each of six formats.

## What it costs

- A stale archive now keeps members down until a second one is signed.
- A second archive must be made again if any certificate is signed between its making and its signing.
- A member that lagged gets one more `missed`, with no origin, if any folder had pruned.
- A member that has everything still needs the file if the archive left something out, or lists an origin as out of order.
- A conversion reads the file up to eight times, and no longer four. That was not timed.

## What remains

- An archive of 0.8.0 has no checksum and no seal. It can still be signed as a first archive, if any of its origins is a member. Only the folders' comparison guards it.
- A wholly pruned lane and a conversion without the file were [settled later](last-gaps-in-changes.md).
