# Live runs of sound plans on a network are `violated`

Status: fixed

Rank 1. Found by a second reading of [the fix to `up`](up-before-the-history.md), which had caused it. No release has it.

**How it showed.** On `ring-15`, no origin signed its alarm.

**Cause.** Each lane's start waited for a quorum's statuses. A live run waives the first wait for them, but did not get past this one.

**Fix.** Only a suspect start, or one whose epoch has changed under it, waits there. Waking the lanes on each status, in place of a timer, was not enough by itself.

**Test.** `test_each_origin_pays_its_price_on_the_links_that_exist` in `tests/live/test_plans.py`.
