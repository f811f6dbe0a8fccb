# A uniform delivery rested on a vote that nobody had heard

- **Found by:** The review of the controller's listed choices, on real processes.
- **How it showed:** A member delivered, was restored from an image, and three crashes then lost the broadcast.
- **Cause:** It delivered on a decision that counted its own vote. A later mend kept the image a fault for longer, but still let it deliver.
- **Fix:** Under `uniform`, only stable slots are delivered. See [the design](../controller/trusting-no-start.md).
- **Test:** `a_uniform_delivery_does_not_rest_on_a_vote_that_nobody_has_heard`.
