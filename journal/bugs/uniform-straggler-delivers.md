# Under `uniform`, a straggler delivered what the next epoch never got

- **Found by:** Seed 74001205 of `--upheaval --commands 0.3`.
- **How it showed:** A member that was being removed delivered its own broadcast, and was then restored from an image. No member of the next epoch ever got it.
- **Cause:** The others had entered the next epoch and drained, and still voted in the old one. Their counts made the slot stable for the straggler, which alone owed it.
- **Fix:** A `uniform` delivery counts only peers that are still in the member's epoch, as a confirmation does. The straggler delivers once it has entered the next epoch, and that has the batch.
- **Test:** `a_straggler_delivers_nothing_uniform_that_only_it_would_owe`.
