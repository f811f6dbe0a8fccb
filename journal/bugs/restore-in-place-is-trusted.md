# A folder restored with `cp -a` passes for sound, and a later setting is outranked

Status: fixed

Rank 1. Found in the testing of the fixes to controllers' starts and clients, by reading the code, and shown on real processes. Release 0.6.0 has it too, and even confirms the later setting.

**How it showed.** In a group of three, a sends `limit=old`, which only b gets. Its folder is restored with `cp -a backup/. a`, and it starts an hour behind with only c in reach.
It shows `up`, and accepts the ordinary `limit=new`. When b returns, that is reported as `unconfirmed`, and all three keep `limit=old`.
After `cp -r` it waits, and the later setting wins. The manual says that such a copy looks like a disk image.

**Cause.** `seal.fingerprint` uses the seal's `st_mtime_ns`, which `cp -a` restores. It used `st_ctime_ns`, which shows this copy, but which a harmless `chown` changes too.

**Fix.** The seal gets a new name at each start and at each clean stop, so a restore in place leaves two.

**A backup from within a run that was then killed** has the seal's last name. Counting a `chown` as a copy would show it, but a service manager that sets the owner at each start would then make every folder blank. Renaming the seal while the member runs would make live backups fail. So the empty seal now has one block set aside beyond its end. Writing the file anew frees that block, and a change of owner does not. This was tried on ext4. A file system that sets no block aside, or a tool that skips the unchanged seal and writes the database in place, leaves a disk image, which is within the promises.

**Test.** `tests/controller/runtime/test_restore_in_place.py`.
