# With n - 1 faults, a blind run confirmed a plainly wrong protocol

Status: fixed

Rank 1. Found by the testing of requests.

**How it showed.** 10 of 10 runs confirmed a protocol that breaks totality.

**Cause.** Every drill had n - 1 faulty nodes, so no two correct ones could disagree.

**Fix.** The placements of n - 2 faults are drilled too.

**Test.** `tests/live/test_false_alarms.py::test_the_drills_leave_two_correct_nodes_to_disagree`.

**Cost.** `placements` is larger for such models.
