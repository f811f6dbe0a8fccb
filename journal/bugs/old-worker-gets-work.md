# A worker of 0.6.0 gets work, and a request on a network hangs on it

Status: open

Rank 2. Found by the testing of the fixes for requests.

**How it showed.** One of two workers still runs 0.6.0. `status` shows it as an ordinary worker, with no warning. It stays at `price`, and that request was still open after 60 s, with no `delay`, while the upgraded worker was idle.

**Cause.** `PriceJob` has a `question` in place of its `limits`, but `Poll` is still tagged `Poll3`, so the coordinator cannot tell the releases apart.
