# After the clock went back, a removed member's old line was a delivery

Status: fixed

Rank 3. Found by the [simulator](../testing/controller-simulator.md), in changing seed 103394 on 8a88368.

**How it showed.** A member sealed an epoch, was down for more than a minute, and started with its clock five minutes back. A removed member's line then came as a
`delivery`, and not as `replayed`.

**Cause.** Only the wall clock tells how long a member was down, and a seal that lay in the future counted as recent.

**Fix.** Such a seal counts as old. A clock that goes back by less than the member was down still makes the seal look younger by that much.

**Test.** `tests/controller/test_age_of_a_seal.py` at b61f0fd.
