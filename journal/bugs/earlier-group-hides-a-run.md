# A start that its whole earlier group answers ignores their clocks, and an earlier setting wins

Status: fixed, unless most of those clocks went back too

Rank 1. Found by the simulator (`--relapses`, seed 620000599).

**How it showed.** A member sent in a new group while the removed members were cut off. It went back to an image with its old files and its clock behind, and sent again among those. The earlier broadcast, which was never confirmed, had the higher version.

**Cause.** A start took its peers' time only if too few had answered. But a run can sign under a later certificate that none of them knows.

**Fix.** Every start takes the time that most of its peers have reached.

**What is left.** If the peers' time does not correct it, the earlier broadcast still wins, as [in a pair](lone-line-outranks-confirmed.md). In seed 600382569, which is expected to fail, a later run then adopts it and reports it as `confirmed`.
Asking whether the key had settled under that certificate would not help, since a run in between had. Claims would have to list each run that has settled, which was not built.

**Test.** `test_an_image_that_all_of_its_earlier_group_answers_still_takes_their_time` in `tests/controller/simulation/test_verdicts.py`.
