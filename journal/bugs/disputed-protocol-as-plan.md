# A disputed protocol was still served as a plan

Status: fixed

Rank 1. Found by the testing of disputes and learning, on release 0.6.0.

**How it showed.** A new tariff was answered with the rules of a disputed key.

**Cause.** The plan has a key of its own, and nothing recorded that it has the same rules.

**Fix.** Indexing a plan ties it to the verified threshold keys of its rules, and a dispute passes along the ties. The keys are worked out from the
text, so it does not matter how the plan came.

**Test.** `test_a_plan_falls_with_the_protocol_that_it_was_made_from` in `tests/coordinator/faults/test_what_falls.py`.

**Cost.** Format 7. One dispute may raise several alarms. After an upgrade, the plans of stored answers are priced once more.
