# A restart while catching up reverses a name's keys

Status: fixed

Rank 1. Found in the testing of groups on networks, by two recorders on real processes.

**How it showed.** a confirms `breaker=open`, gets a new key, and confirms `breaker=closed`. A member loses its folder, and is restarted while it catches up. It gets `breaker=closed` first and `breaker=open` last,
although a holder is in reach. In the recorded runs the versions were right. Without the restart the order is right. There are two cases:

- Five members under `crash:2`, of which one is dead. The history is one share, and the old key's lane has been pruned.
- A pair on a link of 1 Mbit/s, after the old key's epoch has been closed. Without the closing the order is right.

**Promise.** Each origin's broadcasts come in its order. The rules except only the case in which no holder is in reach.

**Cause.** The wait took a holder for absent whenever the old key's lane had asked in vain, which a resumed delivery does before any peer has connected. It then gave up at once.

**Fix.** The wait goes on while an honest set of those that the lane awaits is [in reach](timers-order-a-names-past.md), and a batch that is on its way always gets the time to dial again. Both scripts pass. The pair's case went with the same change, and its own cause was not traced.

**Test.** `test_a_restart_while_it_catches_up_does_not_reverse_the_keys` in `tests/controller/simulation/test_first_deliveries.py`.

**Scripts.** `journal/bugs/scripts/groups/restart_reverses_keys.py` at 3b2959cd and `journal/bugs/scripts/groups/restart_reverses_keys_in_a_pair.py` at 3b2959cd.
