# One folder of a copy that was started outvotes the original ledger

Status: fixed in 0.8.0 by [the three rules of identity](../ledger/ledger-identity.md). The rest of this note is about the earlier design

Rank 1. Found by trying whether `up`, which saves no addresses, can lose anything.

**How it showed.** The five stopped folders are copied, and the copy is tried out with `up`. The original goes on. Later one folder of the copy replaces a lost disk, and all five start.
The four sound disks are set aside, and `status` advises a restore from the copy's folder. If both had been started as often, the folder instead joined unnoticed, with other entries in its state.

**Promise.** A saved record is safe while lost, empty, corrupt and old disks total at most two.

**Cause.** A copy keeps the ledger's name, and entries are compared by view and number. The copy's log was the latest, or had the same views. A copy at five other addresses did the same, so the missing addresses under `up` are not the cause.

**Script.** `journal/bugs/scripts/places2/started_copy_put_back.py` at 3b2959cd.

**Fix.** Reports name the sender's last saved entry. A log that would win a cold start, but lacks those of three others, is set aside.
`status` no longer advises deleting a folder that was set aside for differing entries.

**What failed.** A cold start on folders that might be copies skipped a random number of views, so that its entries differed from the original's. That made the copy's log the latest however long the original had run. It then lost records that had been safe,
with [two objectors](two-objectors-lose-to-a-copy.md) or a [busy copy](busy-copy-overwrites-the-original.md), and [barred a start](copys-old-addresses-bar-a-start.md). The views could also overflow `watermark`. It was undone.

**What remains.** A copy's folder with the same views as the original's joins unnoticed. One with later views still wins in those two cases. A copy would need its own identity, as a restored ledger has.

**Tests.** `tests/ledger/membership/test_forks.py`, where three are expected to fail.
