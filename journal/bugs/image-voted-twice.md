# An image voted twice for a liar

- **Found by:** The review of the controller's listed choices, on real processes.
- **How it showed:** With eight members under `byzantine:1,crash:1`, one liar and one restored disk made correct members deliver opposite commands.
- **Cause:** An image votes once a quorum has answered, and its lost vote may have reached nobody in that quorum.
- **Fix:** In such groups, a quorum saves each vote before it leaves. Networks stay open. See [the design](../controller/images-vote-twice.md).
- **Test:** `an_image_does_not_help_a_liar_to_split_a_large_group`.
