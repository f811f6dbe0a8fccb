# A blind or undecided live run confirmed wrong protocols

**Found by** the campaign of near misses in benchmarks/live_campaign.py.

**How it showed.** Three of 200 wrong protocols were `confirmed`.

**Cause.** Attacks are samples, and finding nothing was enough.

**Fix.** `confirmed` also needs a checker's `verified`. A blind run asks for it after its attacks. A cluster, which holds the proof, passes `proven=True`.

**Test.** `test_a_wrong_protocol_that_the_blind_attacks_miss_is_not_confirmed` in tests/live/test_confirmed.py.

**Cost.** A clean blind run also takes the time of a check, and a protocol that no checker decides in time is `unfinished`.
