# Two lost machines stop the ledger if their names are slow to look up

Status: fixed

Rank 1. Found by the testing of the operator's tools.

**Promise.** Writes go on with two replicas gone. `ledger status` needs no quorum and says what is true.

**How it shows.** `journal/bugs/scripts/operator/slow_names.py` at 3b2959cd. The replicas are listed by name, as docs/deploy.md has it. Machines 1 and 2 go,
and the name server does not answer for their names, so each look-up takes the C library's default 10 s. The other three names are in
`/etc/hosts`, and those replicas are healthy.

- Nothing is saved for the 90 s that the script waits, nor after the coordinator is restarted.
- `ledger status` says "0 of 5 replicas can vote". `ledger backup` and `token --revoke` exit 1.
- With `--one`, one machine is gone and there are two name servers (20 s a look-up). A follower that is then restarted does not rejoin.

Each repeated 2 of 2. With `--control` the names fail at once, and everything works.

**Cause.** `Channel._connect` (net/transport.py) gives the name to `asyncio.open_connection`. uvloop looks it up on libuv's pool, which
runs two look-ups at a time for the whole process. A connection's timeout does not stop its look-up, and each new attempt queues another.
So look-ups of healthy names wait behind those of dead ones until they time out too, and the queue only grows.

**Fix.** Each name is looked up on a thread of its own, with one look-up under way at most (`system/names.py`).

**Tests.**

- `test_names_that_hang_take_one_look_up_each_and_leave_the_others_free` in [test_names.py](../../tests/system/test_names.py)
