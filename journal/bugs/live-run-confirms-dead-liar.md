# A live run that had lost a faulty node was confirmed

**Found by** a tester of live runs, on release 0.6.0.

**How it showed.** A liar killed after the drills, or a node killed as it started again, left the run `confirmed` with all their faults named.

**Cause.** The stage ignored the loss of a faulty node, and only the drills looked for it.

**Fix.** Any loss that the run did not order begins it again. A crasher's log must show the death that was ordered.

**Test.** `test_a_run_that_loses_a_faulty_node_begins_again` in tests/live/test_confirmed.py.

**Cost.** Three such losses leave the run `unfinished`, and a cluster runs it again. Nodes' logs gain the events `injected` and `died`.
