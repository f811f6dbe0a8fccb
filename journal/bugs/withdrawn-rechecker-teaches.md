# A withdrawn re-checker's passes stayed in the learner

Status: fixed

Rank 3. Found by the testing of disputes and learning, on release 0.6.0.

**How it showed.** The library kept a protocol that the atlas had lost.

**Cause.** The feed looked only at the checker's build.

**Fix.** It also looks at the re-check that came with a pass.

**Test.** `test_a_pass_leaves_the_feed_with_its_rechecker` in `tests/coordinator/faults/test_what_falls.py`.

**Cost.** A later re-check does not bring the pass back, since the feed's pages may not change.
