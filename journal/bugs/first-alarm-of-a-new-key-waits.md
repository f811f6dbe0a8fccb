# The first alarm of a new key waits for a peer that has just died

- **Found by** the review of the last changes to the controller.
- **How it showed.** In a group of three, well after a change of key, one member died. The new key's first alarm took 4 seconds, and expired. See `journal/bugs/scripts/nodes/first_alarm_of_a_new_key_waits.py` at 3b2959cd.
- **Promise.** Urgent broadcasts stay prompt within the fault model.
- **Cause.** `_expects_handover` counts a peer as silent once its link is gone, although it has handed over in this epoch.
- **Fix.** A member remembers that, and does not wait for such a peer while it is away. The bug was in no release.
- **Test.** `test_a_new_keys_first_alarm_does_not_wait_for_a_peer_that_handed_over_before_it_died` in `tests/controller/simulation/test_starts.py`.
