# A live run named faults that nobody made

**Found by** a tester of live runs, on release 0.6.0.

**How it showed.** A liar without a plan was said to fork and to send conflicting values. A single node was said to be cut off.

**Cause.** The script named a fixed list of faults before it gave the orders.

**Fix.** Nodes log each kind when it happens, and the report is made from their logs. The script names its own faults once its orders are answered.

**Test.** `test_a_liar_is_said_to_fork_only_if_it_has_a_plan` in tests/live/test_confirmed.py.

**Cost.** `faults` can differ between runs, and gains `kill`. With one origin's plan, only the drills have a lying origin.
