# A member that may not vote shows as `up`, and an alarm then waits ten seconds

Status: fixed, but a member that has used up its rounds stays `recovering`

Rank 3. Found by the testing of the fixes for controllers, on real processes (script (`journal/bugs/scripts/programs2/abstainer_shows_as_up.py` at 3b2959cd)). It came with [the fix for a second vote](second-vote-after-a-lost-folder.md): at commit 2488c30d each alarm takes 0.1 s.

**How it showed.** Of seven under `byzantine:2`, one is dead and another loses its folder. Once all six show each other as `up`, a further member stops, which the model allows.
An alarm then takes up to 6 s if the round is still to come, and 10 s from the ninth loss on. Health has no warning, and `faults_left` is one too high.
Among four, with one dead, every alarm that follows the fifth or a later move of an intact folder takes 10 s.

**Promise.** A member "counts as one fault until it and its peers show each other as `up`", and an urgent broadcast does not wait.

**Cause.** `Watch` and the level that a member tells its peers look only at `context.suspect`, which ends while `Abstaining.is_unsure` holds. A member on an empty folder also does not know that its peers refuse it further rounds.

**Fix.** A member that may not vote says that it has not caught up. It and its peers therefore show it as `recovering`, and `faults_left` counts it.
Its health names the peers that it waits for, whether or not it knows that its round is refused. `attest` ends the wait too.

**What stays.** While a peer is away, a fifth move or a ninth loss of one member's folder finds no round left. One is earned each day.
The member then counts as a fault until that peer returns, it is attested, an epoch begins, or a round is granted to it or to another member. The script's cases fail at that point, where they wait for `up`.
If the others are no quorum without it, an alarm waits ten seconds for its origin's round, and longer once the origin has none left either.

**Not done.** Rounds without a limit would let a liar feign lost folders. Voting after a timeout would bring the second vote back, and `test_abstaining.py` forbids it.

**Cost.** Among liars, a member that has lost its folder while a peer is away is `up` only after its round.

**Tests.** The last two of `tests/controller/simulation/test_abstaining.py`. The very last shows what stays, and is expected to fail.
