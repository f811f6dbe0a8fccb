# Two runs take one number, and a confirmed broadcast is a `delivery` twice

Status: fixed

Rank 1. Found by the simulator (hard seed 600314878).

**How it showed.** An origin whose clock was behind lost two folders in a row. A peer on an old image took the second run's word for the first run's broadcast.

**Cause.** Both runs took one more than the highest claim that they were shown.

**Fix.** A run passes a number by a random step of up to 65,536 microseconds. Two such runs now collide once in 65,536 times. A larger step would put numbers ahead of the clocks.

**Test.** `test_two_runs_from_one_image_take_different_numbers_though_the_clock_is_behind` in `tests/controller/simulation/test_verdicts.py`.
