# `status` advised an `attest` of fenced disks, which lost 20 of 20 saved requests

Status: fixed

Rank 1. Found by the testing of the operator's tools, on release 0.4.0.

**How it showed.** Two fenced disks came back beside one current one. `ledger status` printed `attest --current 1,2,3`, and running it fenced the good
disks. The console's Health page showed such a command too, where starting a replica would have done.

**Cause.** Any mix of eras was taken for an attestation that was cut short, and `attest` compared only origins.

**Fix.** `meta` records where the log ended when the disk was attested. A disk that has logged anything since proves that earlier eras are fenced, and
`attest` refuses those. `status` never prints `attest`: its command is one that is safe whatever the unreachable replicas hold.

**Tests.**

- `test_fenced_disks_are_neither_offered_nor_taken` in [test_attesting.py](../../tests/ledger/membership/test_attesting.py)
- `test_with_two_stopped_and_one_restarted_the_command_starts_a_replica` in [test_attesting.py](../../tests/ledger/membership/test_attesting.py)

**Costs and choices.** An operator who must attest reads the manual and types the command. A disk that 0.4.0 attested counts as having logged
something, so an attestation that 0.4.0 left unfinished must be finished before the upgrade.
