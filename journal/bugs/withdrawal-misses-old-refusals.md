# A withdrawal leaves the refusals of release 0.8.0 standing

Status: fixed

Rank 3. Found by the testing of upgrades after release 0.8.0.

**How it showed.** An `impossible` that 0.8.0 saved outlasted the withdrawal of its build, and was not listed.

**Cause.** Those records name no build.

**Fix.** Their bounds fall with any checker's build that is withdrawn after the upgrade. That may void a sound refusal, which costs one more question. A withdrawal's listing now reads all requests from before the upgrade.

**Tests.** `test_a_refusal_that_names_no_build_stands_until_a_checker_is_withdrawn` in [test_regions.py](../../tests/upgrade/test_regions.py).
