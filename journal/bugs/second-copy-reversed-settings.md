# A second copy of a key reversed two confirmed settings

- **Found by:** The review of the controller's listed choices, on real processes.
- **How it showed:** Under `crash:3`, the later setting was confirmed with the lower version, beside two lost folders.
- **Cause:** Six of seven ranked a stream, and those may share only lost folders with a quorum.
- **Fix:** A strong set has over 2f members, and a new start's counts confirm nothing. See [the design](../controller/trusting-no-start.md).
- **Test:** `a_second_copy_and_an_image_do_not_reverse_two_confirmed_broadcasts`, and `lost_folders_confirm_nothing_until_a_strong_set_has_answered_them`.
