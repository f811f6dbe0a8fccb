# Two runs take one number, and a confirmed broadcast is a `delivery` twice

Status: fixed, but for one in 65,536 such starts

Rank 1. Found by the simulator (hard seed 600314878).

**How it showed.** An origin whose clock was behind lost two folders in a row. A peer on an old image took the second run's word for the first run's broadcast.

**Cause.** Both runs took one more than the highest claim that they were shown.

**Fix.** A run passes a number by a random step of up to 65,536 microseconds. Two such runs now collide once in 65,536 times. A larger step would put numbers ahead of the clocks.

**Test.** `test_two_runs_from_one_image_take_different_numbers_though_the_clock_is_behind` in `tests/controller/simulation/test_verdicts.py`.

**If they still collide.** Only a start on a lost or restored folder can, with its clock behind an earlier number and no peer's clock to correct it. Other starts take the clock, or pass their own folder's number.
Once the second run is informed it has seen the first one's claim and takes a higher number, so its confirmed broadcasts are in order. With the step forced to 1, three things went wrong before that point:

- A third run took the first one's word that its early batches were sound for the second one's too, and confirmed a broadcast that was out of order. A head of the same number now counts as an early batch's rival.
- The second run took the first one's confirmed batch for its own, and answered `NotConfirmed`. It now also asks whether this folder signed the batch.
- A peer that has lost its folder too gets the first run's broadcast as a second `delivery`. This is open, at one in 65,536 such starts. It would take a run's nonce in every header.

The tests that use `twins` in `tests/controller/simulation/test_left_behind.py` show these. The last is expected to fail.
