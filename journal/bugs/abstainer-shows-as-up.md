# A member that may not vote shows as `up`, and an alarm then waits ten seconds

Status: open

Rank 3. Found by the testing of the fixes for controllers, on real processes ([script](scripts/programs2/abstainer_shows_as_up.py)). It came with [the fix for a second vote](second-vote-after-a-lost-folder.md): at commit 2488c30d each alarm takes 0.1 s.

**How it showed.** Of seven under `byzantine:2`, one is dead and another loses its folder. Once all six show each other as `up`, a further member stops, which the model allows.
An alarm then takes up to 6 s if the round is still to come, and 10 s from the ninth loss on. Health has no warning, and `faults_left` is one too high.
Among four, with one dead, every alarm that follows the fifth or a later move of an intact folder takes 10 s.

**Promise.** A member "counts as one fault until it and its peers show each other as `up`", and an urgent broadcast does not wait.

**Cause.** `Watch` and the level that a member tells its peers look only at `context.suspect`, which ends while `Abstaining.is_unsure` holds. A member on an empty folder also does not know that its peers refuse it further rounds.
