# A setting that the node has not yet read outranks a later urgent one

Status: fixed

Rank 1. Found by the testing of the controllers' programs, on real processes at ad3b774f.

**How it showed.** A program wrote 1,000 readings and `breaker=closed` on one connection, and then an urgent `breaker=open` on another. Every member kept `closed`. `NodeClient.send` did the same to a list that was under way.

**Cause.** A broadcast took its turn when the node read it, and the node read its connections in no order.

**Fix.** The node merges one process's connections by `time`, and keeps turns for what an alarm passes. See [the order of one process's calls](../controller/order-of-calls.md).

**Test.** tests/controller/node/test_order_of_calls.py.
