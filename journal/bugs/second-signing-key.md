# One run without `--key` split a rollout's folder between two signing keys

Status: fixed

Rank 2. Found by the testing of fleets and rollouts.

**How it showed.** The run made `foundry.key` and signed a new group with it. After that each key blocked the other's groups.

**Cause.** The key was made before the folder was looked at.

**Fix.** Before any search, a folder with epochs refuses a key that is missing or signed none of them. `--renew` moves a group to the folder's other
key, which mends one that is already split. A `foundry.key.pub` that an interrupted first run left alone is replaced.

**Test.** `tests/fleet/rollout/test_rollout.py::test_a_folder_keeps_to_its_one_signing_key`, `test_renewing_moves_a_group_to_the_key_of_the_others` and
`test_half_a_key_from_a_first_run_stops_no_other`.

**Cost.** A wrong key is exit 2, and no longer 20.
