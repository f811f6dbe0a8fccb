# A burst within the limits deposed the coordinator

Status: fixed

Rank 2. Known since 0.7.0, and measured by the testing of release 0.8.0 at full size.

**How it showed.** Saving 49,000 requests without networks took 60 to 73 s on 504 workers, and the lead changed. With two workers, reviews took 46 s of the coordinator's 56. The 770 parts were applied 1,402 times.

**Causes.**

- A review of a size assessed 128 requests, but walked all of them a dozen times. For each request that might follow a smaller size, it walked them all again.
- A part whose reply was 0.2 s late went to the other coordinator too. After 2 s it got 503, and was sent once more.
- Parts stood in the ledger's queue in front of the coordinator's own writes, by which it keeps the lead.
- The standby took the lead after half a second without a write, even from a coordinator that it could hear, and that the ledger was answering.

**Fix.** `sizes/waiters.py` files a size's requests by kind, and beyond 128 a search goes by one of each kind. A coordinator sees a part through with one command, in the batches' lane. A caller that has waited 2 s is told to ask the same coordinator again, and joins that command. The beacon says whether the ledger answers the coordinator's reads, and if so the standby waits 5 s for a write. On one machine the burst is now saved in 6 s, with no change of lead, and the coordinator peaks at 218 MiB.

**Cost.** A client that sends a part to a frozen coordinator turns to the other after 2.2 s, and not after 0.2 s.

**Tests.** `test_a_review_touches_few_of_a_sizes_thousands_of_requests` in [test_backlogs.py](../../tests/coordinator/sharing/test_backlogs.py), `test_a_part_that_is_sent_again_while_it_waits_is_one_command_and_parts_have_a_bound` in [test_overload.py](../../tests/coordinator/faults/test_overload.py), and `test_a_part_that_is_still_being_saved_goes_to_no_other_coordinator` in [test_client_faults.py](../../tests/web/test_client_faults.py).
