# A rollout replaces a key while a cut link has used up the margin

Status: fixed

Rank 2. Found by trying a rollout's guards on a network.

**How it showed.** Under `cut:1 or crash:1`, with one link cut, a running controller's key was replaced. That is outside the model.

**Cause.** The controllers go round a cut link, so all were up, and the guard counted only links whose ends had lost each other.

**Fix.** The guard asks whether one placement has both the stopped controllers and those links.

**Test.** `test_no_key_is_replaced_while_a_cut_link_has_used_up_the_margin` in tests/fleet/rollout/test_cuts.py.
