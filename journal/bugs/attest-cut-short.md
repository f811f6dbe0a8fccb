# An attestation that is cut short strands a replica, and two can share an era

Status: fixed

Rank 2. Found by the testing of the operator's tools.

**Promise.** All five replicas catch up, `status` says truly whether writes wait, and a disk that an attestation leaves out is fenced for good.

**How it shows.** `journal/bugs/scripts/operator/attest_cut_short.py` at 3b2959cd. Replicas 1 and 2 are paused and 3 has restarted. `attest --current 3,4,5` reaches 3,
and is cut short because 4 restarts.

| Then | What happens |
|---|---|
| 1 and 2 return | The ledger saves writes on 1, 2, 4 and 5. Replica 3 never rejoins. `ledger status` says "no quorum, so writes wait: 1 of 5" and advises an `attest` of the running ledger. `ledger backup` exits 1 |
| With `--twice`: 3 goes away, 1, 2, 4 and 5 are attested, and 3 returns | Its disk is not fenced, because both attestations made era 1. No loss was seen |

Each repeated 2 of 2. With `--control` there is no first attestation, and both pass.

**Cause.** `admin.attest` (replica/admin.py) moves the disks one by one to `era + 1`, which it draws from the running replicas alone.
`Machine._follow_identity` (ledger/machine.py) does nothing when three others agree on an earlier era. `main_identity` (ledger/health.py) takes the
highest era of any one disk, even when a leader and a quorum are at work in a lower one.

**Fix.** Each attestation draws a random number beside its era, and a disk is fenced by three that agree on another of that era. An attested disk that
has logged nothing is set aside once three recovered others have gone on without it for 6 s. Doing that at once was tried, and late reports then set
good disks aside in the simulator. `status` goes by the identity of three recovered replicas.

**Tests.**

- `test_a_disk_that_an_unfinished_attestation_took_is_fenced_by_the_next` in [test_attesting.py](../../tests/ledger/membership/test_attesting.py)
- `test_a_disk_whose_attestation_the_ledger_passed_over_rejoins` in [test_attesting.py](../../tests/ledger/membership/test_attesting.py)
- `test_an_attestation_that_was_cut_short_can_be_run_again` in [test_attesting.py](../../tests/ledger/membership/test_attesting.py)
