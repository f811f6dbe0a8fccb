# A leader that cannot start a thread rejects every larger command, and goes on leading

Status: fixed

Rank 2: one replica at its limit of tasks or memory stops all proofs and checks. Found by the testing of the core, under load with limits on memory.

**Promise.** The ledger works while two replicas fail, and one bad replica does not slow it. No role crashes, and no call gets an internal error.

**How it shows.** `journal/bugs/scripts/core/leader_without_threads.py` at 3b2959cd. A preloaded library fails `pthread_create` at the leader alone, before it has vetted a command.
A check of 700 characters gets 400, "internal error: RuntimeError("can't start new thread")". An easy request is still open after 70 s, and
`ledger status` says "5 of 5 replicas are current". In the control both end at once. Under load, with a low `RLIMIT_AS` on the replicas for a few
seconds, the active coordinator also exited with a traceback, when its report got this answer.

**Cause.** `Intake.vet` (replica/intake.py) gives each command over 512 bytes to `asyncio.to_thread`, whose threads start on demand. `_reply`
(net/transport.py) turns the error into a refusal, and `LedgerClient._call` takes every refusal for the application's final rejection. Small commands
still pass, so nothing unseats the leader. `Coordinator._report` (coordinator/process.py) survives only `Fenced`. By the code, `vet`
(ledger/state.py) also turns a `MemoryError` into a rejection, where `apply` treats it as the machine's failure.

**Fix.** A leader that cannot start a thread vets the command, or reads the snapshot, on its loop. A lack of memory while vetting ends its life, as it does
while applying, and the client tries the next leader.

**Tests.**

- `test_a_leader_that_cannot_start_a_thread_vets_all_the_same` in [test_vetting.py](../../tests/ledger/commands/test_vetting.py)
- `test_a_lack_of_memory_ends_the_leaders_life_and_rejects_no_command` in [test_vetting.py](../../tests/ledger/commands/test_vetting.py)
