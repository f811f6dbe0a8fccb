# A liar's id comes twice, with two versions

Status: open

Rank 2. Found by the testing of liars, on release 0.4.0.

**How it showed.** A liar sends one id in two streams with two times. A member that gets the lower first hands over the higher as `replayed`. Programs
that keep the highest version agree.

**Cause.** An id leaves out the time, because an origin that has lost its disk must give out ids before it knows how high its versions have been.

**What was tried.** Putting a raised time into the id would give a correct origin's broadcast another id than `accepted` did, and could make it two
deliveries. Letting the first win splits the versions for good. A fix that is left is to hold `accepted` back until n - f members have answered, which
stops a member from accepting alarms in a blackout.

**Test.** `test_a_liars_id_comes_once_with_one_version` in [test_open_limits.py](../../tests/controller/test_open_limits.py).
