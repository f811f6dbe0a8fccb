# A correct member never finishes handing over

Status: fixed

Rank 2: it is `behind` for good, so the change never counts as finished. Found by the [simulator](../testing/controller-simulator.md), in changing seed 3018350 and cunning seed 3018708.

| Cause | Fix |
|---|---|
| It told one peer that it had handed over, and lost power before that was saved. It then carried again, that peer ignored it, and with a silent liar its parcels were never decided. | It says so only once that is on its disk. |
| Under a uniform model it kept a vote behind a liar's value that waits for ever, and took that for a debt. | A vote is not owed while nothing of its flow can move. |

**Tests.** The last two in `tests/controller/test_handover.py` at b61f0fd.
