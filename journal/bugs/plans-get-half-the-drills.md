# Plans were confirmed with half of the drills

**Found by** a tester of live runs, on release 0.6.0.

**How it showed.** The manual's example on a network ran 4,461 drills, where 8,000 are promised.

**Cause.** The code for networks did not repeat the block of all placements.

**Fix.** One function sizes both halves, with or without a network. A run with fewer drills is `unfinished`.

**Test.** `test_plans_get_as_many_drills_as_protocols` in tests/live/test_confirmed.py.

**Cost.** Runs of plans have up to twice the drills.
