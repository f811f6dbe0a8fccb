# One liar keeps restarted members `recovering`

Status: fixed

Rank 3. Found by the testing of controllers against liars.

**How it showed.** The liar's stream waited for something that never came, and grew by one value every 2 s. Three restarted members stayed
`recovering`, with a false alarm.

**Cause.** Recovery ended when the stream was delivered or had stopped growing.

**Fix.** It ends when the member has taken what its peers had. Only its own streams must also be delivered.

**Test.** In `tests/controller/test_payload_shares.py` at b61f0fd:
`test_a_stream_that_waits_for_ever_and_grows_keeps_nobody_recovering`.
