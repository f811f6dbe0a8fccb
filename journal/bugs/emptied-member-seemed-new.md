# An emptied member took itself for new

- **Found by:** A written case among the known issues.
- **How it showed:** It was `up` without a broadcast that had been confirmed on its word.
- **Cause:** Only the origin and a liar had heard of its first folder, whose counts confirmed all the same.
- **Fix:** Counts confirm only once a quorum lists a stream of their sender. Without `--first-start`, a folder is `up` only when it has heard every peer.
- **Test:** `a_folder_that_only_the_origin_and_a_liar_knew_is_not_taken_for_a_new_members`.
