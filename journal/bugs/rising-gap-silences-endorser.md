# A liar that keeps raising its gap at one endorser splits the set

Status: fixed

Rank 1. Found by a second reading of the fix of [gap-told-to-one](gap-told-to-one.md). Shown in simulated time only.

**How it showed.** Of seven members with two liars, one skipped a gap and delivered what followed it. The other four waited, with no warning, for as long as the liar kept sending.

**Cause.** A member told its peers nothing while a newer endorsement awaited its sync, and the liar caused one in every sync.

**Fix.** A member always tells the latest endorsement that is on its disk.

**Test.** `tests/controller/test_rising_gap.py` at b61f0fd
