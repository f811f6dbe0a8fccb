# A `chown` that changes nothing stops a member's ordinary broadcasts while three of seven are down

Status: open

Rank 2. Found in the testing of controllers' starts, by reading the code, and shown on real processes. Release 0.6.0 does not have it.

**How it showed.** A member's folder gets `chown -R` to the owner that it already has, or is backed up with `cp -al`. Later three of seven crash, and the member restarts on that sound folder.
After 40 seconds it is still `recovering`, and has accepted no ordinary broadcast. The manual excepts only a changed owner or mode.

**Cause.** `seal.fingerprint` includes the seal's `st_ctime_ns`, which both commands change, so the folder counts as a copy.
