# Two living directors could stall a check for minutes

Status: fixed

Rank 3. Found by repeated runs of `test_the_successor_gives_the_verdict` in [test_deposed_director.py](../../tests/chaos/test_deposed_director.py).

**How it showed.** That test usually takes 11 to 21 s. Of 14 runs, one passed after 259 s and another was stopped after 200 s. In the first, the deposed director went on for 248 s, until five ranges had
changed hands 250 times. Its successor then verified the check in 9 s.

**Cause.** A director learned of a rival from its shards' reports. But a shard that cannot follow the rival's plan is dropped, and its host said only that it was gone. That happens when a range moves while the rival
gathers its offers. From then on the outranked director took each fresh shard, and the other cast it out at its next invitation. Neither saw a reason to stop, and every round cost ranges a tenure.

We traced this in the simulator, with two directors that both move ranges: in 1,000 seeds one of them lost up to 125 shards. It needs the two directors' invitations to come in a certain order, which the simulator's
usual timers never gave. About 30 traced runs of the real test did not stall, so the real stall is matched to this by its symptoms alone.

**Fix.** A host tells the epoch of the director that ended a shard. Any sign of a higher term now counts as meeting a rival, whether in a report, an offer or such an answer. In 1,500 seeds, no director
then lost more than a few shards beyond its number of hosts. Also, a displaced director waits until a coordinator lends it hosts again, so one that is cut off cannot displace its successor twice.

**What failed.** We first let a director stand down when an offer showed a new plan of a later one. The loser must win a race to get such an offer, and often never did.

**Tests.**

- `test_two_living_directors_do_not_take_shards_from_each_other_again_and_again` in [test_simulation.py](../../tests/shard/test_simulation.py)
- `test_a_displaced_director_that_hears_no_coordinator_does_not_displace_its_successor` in [test_proving.py](../../tests/worker/test_proving.py)
