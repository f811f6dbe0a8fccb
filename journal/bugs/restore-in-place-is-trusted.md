# A folder restored with `cp -a` passes for sound, and a later setting is outranked

Status: fixed for the outranked setting; a backup from within the lost run still passes for sound

Rank 1. Found in the testing of the fixes to controllers' starts and clients, by reading the code, and shown on real processes. Release 0.6.0 has it too, and even confirms the later setting.

**How it showed.** In a group of three, a sends `limit=old`, which only b gets. Its folder is restored with `cp -a backup/. a`, and it starts an hour behind with only c in reach.
It shows `up`, and accepts the ordinary `limit=new`. When b returns, that is reported as `unconfirmed`, and all three keep `limit=old`.
After `cp -r` it waits, and the later setting wins. The manual says that such a copy looks like a disk image.

**Cause.** `seal.fingerprint` uses the seal's `st_mtime_ns`, which `cp -a` restores. It used `st_ctime_ns`, which shows this copy, but which a harmless `chown` changes too.

**Fix.** The seal gets a new name at each start, so a restore in place leaves two. A backup from within the lost run still looks like an image, but it has that run's number, so its versions are right.

**What is left.** Such a restore leaves what a crash at the time of the backup and a `chown -R` would leave, and that folder must send. Renaming the seal while the member runs would show it, but would make live backups fail.

**Test.** `tests/controller/runtime/test_restore_in_place.py`, in which that case is expected to fail.
