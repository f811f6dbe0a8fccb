# Listing and cancelling all that workers do

**Problem.** After `search --n 16 --fault byzantine:5 --budget 600 --time 15` had returned, a proof ran on for minutes on every worker. `status` said "0 jobs",
and `cancel` refused the only id in sight, which held slashes. The answer did not say that a cheaper find had been left out.

**Cause.** `status` counted the ledger's queue and the jobs that requests waited for. The scheduler derives other work in each plan, and none of that was counted:
proofs that outlast their request, resizing, shortening, spare live runs, idle searches and audits. `cancel` knew only requests, and an audit could not be ended at all.

**The rule.** The list is made from the workers' orders, and not from any queue, so a new kind of work cannot be missing from it. A seeded test does random things to the
scheduler, cancels whatever is listed, and requires that every worker ends up idle.

**What one cancel covers.**

| Option | Result |
|---|---|
| One job | Not built. A cell holds up to 32 finds, so the next proof would start at once, and the idle search would make more |
| One size and set of models | Built first. On four workers the example above then showed `n=25: 1 proving`, since its protocols were being resized to every size up to 32. That would take 16 more cancels |
| One set of models | Not built. A request for any size would restart a proof of days at another |
| One task for each size that was searched, and one for all other sizes | Kept. The example takes two cancels |

**Where a cancel is kept.** In the coordinator's memory it would need no change of format. But workers repeat their finds to each new coordinator, so a takeover would restart the
proof. It is a row in the ledger, which raised the format to 6. No stored row changed, so there is nothing to convert.

A cancelled cell keeps its finds. Dropping them looked simpler, but a worker that still holds the search reports no find twice, so the next request could have lost its only protocol.

**Shards outlived the cancel.** On four real workers, `status` showed no task after the cancel while the workers still used 294% of a core. Hosts take a silent director for a lost one, so they
worked on for 10 s and kept their memory for 60 s. The coordinator now tells them to drop a shard whose job has ended. A proof that is only put off for a closing request also leaves
the queue, and may hold hours of work, so the test is whether its find is still wanted. One second after a sharded check on three workers was cancelled, they went from 300% to 0.

**A standby's list was old.** It copies the active coordinator's view twice a second, so a test that asked one and then the other failed now and then. `status` now uses the answer that it fetches anyway.

**A listed task was unknown.** The id of background work is a digest, and a coordinator looked up its subject in the active one's memory. A recorded fault test got two 404s for
tasks that stayed listed: a standby that was cut off from the active coordinator knew no subjects. A coordinator that had just taken over would have known none either. Answering 503 in those
cases would have been true, but of no help, and an id that spells its subject would be up to 80 characters long. Every subject comes from the ledger's families, winners or jobs, so the ledger now
finds it, in pages. The tests' cancels all go through a standby that knows nothing, and 22 of the 31 failed before.

**The find that was left out.** The ledger already had the cost of each unproven find, in case its text was lost. A closed request now shows the cheapest as `unproven`. It is beside the answer,
like `cheaper`, since an answer never changes.

**Tests.** [test_tasks.py](../../tests/coordinator/sharing/test_tasks.py), `test_status_lists_a_check_and_cancel_ends_it` in [test_real_cluster.py](../../tests/web/test_real_cluster.py), and
`test_a_find_that_was_left_out_is_named_and_its_proof_can_be_stopped` in [test_console_truth.py](../../tests/web/test_console_truth.py).
