# A group whose re-checker's build was withdrawn was `unchanged`

Status: fixed

Rank 1. Found by the testing of fleets and rollouts.

**How it showed.** After `withdraw` of the re-checker, the answer listed the key as retracted, and the rollout said that nothing was to be done.

**Cause.** Only the standings `disputed`, `withdrawn` and `failed` cast doubt, and a key that the ledger lacked was taken as sound.

**Fix.** Any key that is not `verified` and rests on a withdrawn build is doubted. One that the ledger merely lacks, as after a restore, is proved
again on the spot, so a restore does not re-key a fleet. The ledger is asked about each new protocol after the proofs and just before the signing, and
only `verified` is signed.
If no worker is left to search, `fleet` cancels its requests and goes on, so that it still names the groups that are hit.

**Test.** `tests/fleet/rollout/test_rollout.py::test_a_withdrawn_recheck_casts_doubt`, `test_a_protocol_that_the_ledger_lacks_is_proved_again` and
`test_a_winner_that_the_ledger_no_longer_vouches_for_is_not_signed`.

**Cost.** One more read of the ledger for each group, and one proof for each protocol that the ledger lacks.
