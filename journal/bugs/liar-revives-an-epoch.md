# One liar made `fleet status` say `outside model`

Status: fixed

Rank 3, in 0.6.0. Found by a reading of the limits.

**How it showed, and its cause.** The liar claimed an early epoch whose other members had left, so too few of that epoch's members could deny it.

**Fix.** An epoch is also over if more members than it lets lie are up in a later one, and are an honest set there.

**Test.** `test_a_liar_cannot_bring_back_an_epoch_whose_other_members_have_left` in `tests/fleet/rollout/test_statements.py`.
