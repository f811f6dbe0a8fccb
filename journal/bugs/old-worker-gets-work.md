# A worker of 0.6.0 gets work, and a request on a network hangs on it

Status: fixed

Rank 2. Found by the testing of the fixes for requests.

**How it showed.** One of two workers still runs 0.6.0. `status` shows it as an ordinary worker, with no warning. It stays at `price`, and that request was still open after 60 s, with no `delay`, while the upgraded worker was idle.

**Cause.** `PriceJob` has a `question` in place of its `limits`, but `Poll` is still tagged `Poll3`, so the coordinator cannot tell the releases apart.

**Fix.** The poll has a new tag, and `status` names a worker that sends the old one.

**Tests.** `test_a_worker_of_an_earlier_release_is_named_until_it_has_gone` in `tests/coordinator/faults/test_deposed.py`.
