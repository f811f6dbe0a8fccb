# Two coordinators with one number swapped the lead a hundred times a second

Status: fixed

Rank 2. Found by the testing of release 0.4.0. The fix was tested on a made-up clock only.

**How it showed.** With a second process started under the active coordinator's number, the lead changed without end.

**Cause.** A coordinator that saw its own number as the leader's took that for its earlier life, and resumed at once. It also took any reply with its number
for its own victory.

**Fix.** A process resumes at once only until it has led. After that it waits for silence, as a standby does. A bid is won only if it made the next epoch.

**Test.** `test_of_two_processes_with_one_number_only_the_newer_takes_the_lead_at_once` in [test_succession.py](../../tests/coordinator/faults/test_succession.py).
