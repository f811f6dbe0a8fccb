# Two replicas on old folders lead a coordinator into the old ledger

Status: fixed

Found by the testing of the fixes to the ledger and to rollouts.

**How it shows.** A ledger that had moved three replicas to a second site is restored at home. Two replicas start on their old folders, and are never
set aside. The second site returns, and a coordinator restarts while the other three are paused for 8 s. It then stays in the old ledger: 10 of 10
acknowledged checks are not found, and new ones are saved there. Release 0.6.0 has it too.

**Cause.** A directory asks which ledger is its own only when a replica that it calls names another (`Directory.share`). The old moves lead it only
to replicas of the old ledger.

**Fix.** A replica asks the listed addresses again when another ledger's replica calls it, and probes them. Asking alone failed, since a replica that hears its old leader sent no probes. The two are then refilled, and their clients follow. Having clients watch the addresses that moves had left [let a drill capture them](drill-captures-clients.md), and was undone.

**Tests.** `test_two_earlier_folders_keep_neither_themselves_nor_a_client_in_the_earlier_ledger` in `tests/ledger/membership/test_old_machines.py`.
