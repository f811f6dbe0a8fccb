# A member stays behind in a lane that its peers have given up

Status: fixed

Rank 3. Found by the simulator, in seed 350003986.

**How it showed.** After a flood of forks, two members had given the lane up. They showed the third as `behind` for good.

**Cause.** The third had a hole in that lane. The others reported no gap there, so it took them to be ahead.

**Fix.** A status lists a lane that has been given up among those with gaps.

**Test.** That seed, in `tests/controller/simulation/test_seeds.py`.
