# One folder of a copy that was started outvotes the original ledger

Status: fixed, except for images of disks that ran at the same addresses or under `up`

Rank 1. Found by trying whether `up`, which saves no addresses, can lose anything.

**How it showed.** The five stopped folders are copied, and the copy is tried out with `up`. The original goes on. Later one folder of the copy replaces a lost disk, and all five start.
The four sound disks are set aside, and `status` advises a restore from the copy's folder. If both had been started as often, the folder instead joined unnoticed, with other entries in its state.

**Promise.** A saved record is safe while lost, empty, corrupt and old disks total at most two.

**Cause.** A copy keeps the ledger's name, and entries are compared by view and number. The copy's log was the latest, or had the same views. A copy at five other addresses did the same, so the missing addresses under `up` are not the cause.

**Script.** `scripts/places2/started_copy_put_back.py`.

**Fix.** Reports name the sender's last saved entry. A log that would win a cold start, but lacks those of three others, is set aside. A cold start on folders that may be copies skips a random number of views, so its entries differ from the original's.
`status` no longer advises deleting a folder that was set aside for differing entries.

**Cost.** A new, restored or copied ledger's view jumps by up to 100,000 at its first start.

**What remains.** Images of whole disks that run at the same addresses in another network, or under `up`, show no sign of being a copy. Skipping at every cold start would cover them, but a local cluster starts with each command, and `watermark` holds a billion views.
Two copies skip alike once in 20,000 times. A replica knows as saved only what it has applied or noted in `floor`, and cannot compare entries that its log has dropped.

**Tests.** `tests/ledger/test_forks.py`, where one is expected to fail.
