# In a pair, a cut reverses a member's own keys while it refills its folder

Status: fixed

Rank 1. Found by `journal/bugs/scripts/nodes/record_nodes.py` at 3b2959cd on a pair, and repeated by a script (`journal/bugs/scripts/programs/cut_reverses_own_keys.py` at 3b2959cd) on real processes.

**How it showed.** a confirms `breaker=open`, gets a new key, confirms `breaker=closed`, and loses its folder. While it fetches its history, the link is cut for eight seconds.
Its programs get `breaker=closed` first and `breaker=open` last. The versions are right in the recorded run, where a restart of the partner did the same. Without the cut the order is right.

**Promise.** Each member's broadcasts are delivered in its order, and after a lost folder that holds for the confirmed ones. The limits except holders that "may be dead".
Here a is the one fault, so b cannot be, which is the case that [an earlier fix](timers-order-a-names-past.md) was meant to cover.

**Cause.** From reading `succession.py`: `Turns._due_back` waits for nobody if `lane.own`, so that the origin's alarms are not held up. But that also frees the ordinary lane, and what the lost folder had sent in it.
The rules state the exception ("if the origin is absent"), and the user's pages do not.

**Fix.** A member's own lane waits like any other if it has a batch that another folder signed. The urgent lane stops waiting once this folder signs an alarm in it.

**Tried.** Waiting in every own ordinary lane. A new key that passed for lost then held back its own broadcasts beside a dead partner, in relapse seed 770000880.

**Cost.** During such a cut, the member delivers its own ordinary broadcasts only once a holder returns or it is attested. A new alarm still brings the key's earlier alarms ahead of the old key's.

**Tests.** `test_a_long_cut_does_not_reverse_a_members_own_keys` and the next, in `tests/controller/simulation/test_first_deliveries.py`.
