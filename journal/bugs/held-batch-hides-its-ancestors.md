# A new member skips a confirmed broadcast without asking for it

Status: fixed

Rank 1. Found by the simulator, in relapse seed 600407237.

**How it showed.** A key had just been removed, and its first epoch was closed. Three holders were in reach, yet a new member reported its first broadcast as `missed`.

**Cause.** The fetching of a gap stopped at any batch that was held. But a held batch may lack its old ancestors, and a removed key's closed places are old.

**Fix.** In a gap, the walk stops only at a delivered batch.

**Test.** That seed in `tests/controller/simulation/test_holes.py`.
