# An image sends without its past, because its partner was written off

Status: fixed

Found by the simulator's seed 86000024 with `--upheaval`.

**How it showed.** Half of a pair was written off, and the new epoch confirmed a setting of the other half. That member then started on an image from before, with the newest files. It accepted and delivered a later setting at once, ahead of the confirmed one.

**Cause.** The gone key's seat counted as having answered, so the image alone was a strong set of its old epoch. But the new epoch had confirmed without that seat too.

**Fix.** A seat counts as vacant only once the member has entered the epoch that calls its key gone. It then needs a strong set of that epoch as well.

**Test.** `an_image_from_before_a_write_off_waits_for_the_new_epoch` in `testbed/streams/cases/starts.py`, with its mutant, and the seed.
