# An image voted twice although a quorum saved its intents

- **Found by:** A review of the rule, and an independent test on real processes.
- **How it showed:** Under `byzantine:1,crash:1`, a Byzantine member mentioned a batch before the image was taken. The restored member then voted for its rival, and correct members delivered opposite commands.
- **Cause:** An intent named only a batch, and was made before any rule fired. An image that had the intent could not tell whether its lost run had gone on to vote. Two running copies could also both have their intents saved.
- **Fix:** Each vote is saved, and the answer lists the key's other votes in the slot. See [the design](../controller/images-vote-twice.md).
- **Test:** `an_image_does_not_help_a_liar_to_split_a_large_group` and `two_copies_do_not_help_a_liar_to_split_a_large_group`.
