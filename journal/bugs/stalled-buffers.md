# One liar makes a member hold ten times `payload_bytes`

Status: fixed

Rank 2. Found by the testing of controllers against liars.

**How it showed.** The liar served all but the last byte of each payload, and then opened a much lower slot. A member's memory grew by over
250 MiB. Values that had lost their slot also filled its disk.

**Cause.** A stalled transfer kept its bytes for the next source, and slots far ahead were passed over before those were freed. A value was
fetched even after another had taken the lock.

**Fix.** Only a running transfer holds memory, and none starts for a value that the member can no longer act on. Memory now grows by 14 MiB.

**Tests.** In `tests/controller/test_payload_shares.py` at b61f0fd:
`test_a_stalled_transfer_holds_no_memory_once_it_has_ended`, `test_payloads_are_not_fetched_for_values_that_have_lost_their_slot`.
