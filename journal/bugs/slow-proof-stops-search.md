# With one worker, a slow proof that nobody needs stops every search

Status: open

Rank 2: a hang by plain use. Found by the testing of the fixes to jobs. Release 0.4.0 has it too.

**Promise.** `--time T` searches for T seconds. A request that has a protocol allows another's proof 10 s of computing. At least half of the workers search.

**How it shows.** `scripts/jobs/slow_proof_stops_search.py`, with one worker. After a request at n=32 for `byzantine:7,crash:4`, the worker
proves an oversized find in the background. A second request for that cell, with `--time 1` and a protocol that fits, stays `queued` with no search
until the owed proofs have ended: once for over 135 s. A request at n=7 for `crash:2` waits behind it, and `status` has no warning. In the
control that one takes 0.3 s. Which proofs are slow depends on the search.

**Cause.** `Searches.jobs` (coordinator/searches.py) gives an owner to every proof of a cell that has a request. `Cell.is_passed_over` takes it away only
when a request is closing. While there is an owner, `Scheduler.plan` (coordinator/scheduler.py) lets `(1 + 0) // 2` workers search. So the request's
clock never starts, it never closes, and its allowance never applies.

**Beside it, with any number of workers.** The new owner makes `Placing._unwanted` start the proof again from nothing. `Candidate.computed` keeps
the furthest try, so the allowance starts only once the new try has passed the old one. With two workers, `--time 1` took 28 s after 18 s of background proof.
