# An origin that has lost its folder passes a repeat off as news

Status: fixed

Rank 1. Found by the simulator, in relapse seeds 600430245, 600431139 and 600422815.

**How it showed.** A member and an origin both went back to images. A broadcast that the member's lost folder had delivered came from a third member, as a `delivery` again.
In relapse seed 910000776 and outage seed 600412732, a new broadcast came as `replayed`.

**Cause.** An informed origin's word was a place alone, but it knows only its confirmed past. What a late peer showed raised that place for every run, and only if the folder had forgotten that peer. A member that was leaving dropped the word, although a new key may go on with its folder.

**Fix.** A word names its run. An informed batch of a lower run is never new. What any `Hello` shows to a suspect start is doubted, even a removed member's (relapse seeds 700035857 and 700039358), except the batches of runs that have spoken since. A leaving member keeps the word.

**Tried.** Doubting early batches of a lower run too. Those of a replaced device whose clock had gone back were then `replayed`, in outage seeds 770000503 and 332001028.

**What is left.** In relapse seed 770000873, a forgotten peer shows a batch of a later run that never spoke and has a lower number. It comes as `replayed`, since the lost folder may have had it. Seeds 700043166 and 780000397 are alike.

**Cost.** The positions store one word for each lane.

**Tests.** `tests/controller/simulation/test_repeats.py`.
