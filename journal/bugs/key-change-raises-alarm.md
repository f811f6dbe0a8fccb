# A planned change of key raises a false alarm

Status: fixed

Rank 3. Found by the check of the controller's promises.

**How it showed.** A member said that a connection in its own name was refused.

**Cause.** It dialled its own next key, at its own address.

**Fix.** It dials no key of its own name.

**Tests.** `test_a_planned_change_of_key_raises_no_alarm` in `tests/controller/runtime/test_leaving.py`.
