# With unequal histories, a returning member can neither fetch nor skip

Status: fixed

Rank 1. Found by the controller's simulator, and repeated on real processes.

**How it showed.** One of four members kept 1 MiB and the others more. With a third silent, the fourth returned to 12,000 values that had
one holder and one pruner. It stayed behind, and no later alarm was delivered.

**Cause.** A pruner stayed a witness only as far as its digests reached, which was about five histories.

**Fix.** When digests go, one hash of each block of 256 stays (`machine/summaries.py`). The holder lists the block's digests, and the
pruner's hash proves the list. The member now gets all 12,000. A holder that has itself skipped into a block cannot list it, so it says that
its values begin with the next block.

**Cost.** A new section on the wire, one more round trip for each such block, and about 60 bytes of disk for 256 pruned values. A stream
keeps 8,192 hashes, and four more for each value that it keeps. That covers any peer's history of up to 1 GiB, or a thousand times the
member's own. Past both, and for digests that an earlier release has already dropped, the member still waits for a silent peer, and warns.

**Tried.** A running hash of each stream would have no such bound, but a folder that is already pruned has none to go on from, and a member
that skips would have to adopt one. It was not built.

**Tests.** In `tests/controller/test_catching_up.py` at b61f0fd:
`test_one_holder_and_one_pruner_prove_values_whose_digests_are_gone`, `test_a_summary_proves_no_list_but_the_true_one`,
`test_a_holder_that_has_skipped_into_a_block_leaves_nobody_stuck_there`.
