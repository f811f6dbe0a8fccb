# Scripts of the ledger's known bugs that needed a port

Since 0.8.0 [every process is told its ledger](../ledger/ledger-identity.md). [The patch](../bugs/scripts/ports.patch) changes only the steps that this affects, and loosens no verdict.

| Script | What the original does | The port |
|---|---|---|
| `foreign_moves`, `foreign_claims`, `old_moves_capture_restored_ledger`, `status_names_stale_survivor`, `new_ledger_revives_tokens`, `restore_turns_a_plan_into_none_found` | Starts a restored or new ledger with the old credentials folder | It copies the new `ledger.name` there. Old machines that return keep a folder with the old name |
| `worker_of_other_ledger` | Gives a worker the old replicas' addresses with the new credentials, so that it now never starts | That worker keeps the old name too, and so works for the old ledger as before |
| Those on `ledger_rig` and `oplib`, such as `cold_start_with_one_link_cut` and `attest_fenced_disks` | Kills and starts processes to force a cold start or an attestation | None is needed. The patch's deletion of a file under `/dev/shm` is from a design that was taken out, and does nothing |
| `status_of_cut_off_coordinator` | Prints the first warning, and there is none now that the cut-off coordinator answers 503 and the other serves | It prints one only if there is one |
