# A rollout hides a withdrawal, and signs what is no controller's address

Status: fixed

Rank 3. Found by the testing of the clients (`journal/bugs/scripts/clients4/problem_hides_withdrawal.py` at 913c479d and `not_an_address.py`).

| How it showed | Cause | Fix |
|---|---|---|
| A group with a problem in its row was not told that its protocol was withdrawn | The ledger was asked only about groups that could move | Blocked and unlisted groups are told too |
| A MAC address, `0x01` and a switch's port were signed | They have the form of a host's name and a port | The first two are no address. A port under 1024 needs `--column` |
| "Broadcast port" was not read | The title was not known | It is |
| A folder of 0.4.0 was `unchanged` with no word, and more liars with new members gave advice on renaming | Nothing looked at signers; the advice went by the names | The group is told to renew, and the advice goes by what is refused |

The testing of this fix (`journal/bugs/scripts/clients5/rollout_gaps.py` at 3b2959cd) found that the terminal left out an unlisted group's withdrawal, that a name with digits and no dot passed among IP
addresses, and that "Port No." was not read. Those are fixed too.

**Test.** `test_a_group_that_gets_no_epoch_is_still_told_of_a_withdrawal` and the two after it, in [test_rollout.py](../../tests/fleet/rollout/test_rollout.py).
