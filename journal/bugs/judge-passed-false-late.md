# The streams' judge passed a false `late`

- **Found by:** The design review of release 0.8.0.
- **How it showed:** With every delivery marked `late` after any `missed`, all tests passed.
- **Cause:** One `missed` turned off the check for every origin. Other excuses were nested conditions that nobody counted.
- **Fix:** That excuse is gone, and so are those for a second copy's versions, for an image's overtaking and for `replayed` among liars. `testbed/streams/judge/excuses.py` names the rest, and a sweep counts the seeds that use each.
- **Test:** `a_delivery_is_called_late_after_another_origins_gap` in `tests/controller/streams/test_judge.py`.
