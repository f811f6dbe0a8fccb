# One alarm after a lost folder makes a member that catches up delete confirmed history

Status: fixed

Rank 1. Found in the testing of controllers' starts, by reading the code, and shown on real processes. Release 0.6.0 has it too, in one run of three.

**How it showed.** Five members under `crash:2`, with a share of 4 MiB and a history of 1,024 MiB. An origin has 30 MB confirmed, loses its folder, and sends one alarm while no holder is in reach.
A member that was cut off catches up. A program that then follows it from position 0 gets `missed` for 33 of the 60 confirmed broadcasts. A reader that kept up gets all, and the other members keep them.

**Cause.** The member delivers the alarm's branch first, as it ends in a later round. `Deliveries._deliver_one` then counts every batch of the earlier chain as a fork.
At four shares, `Pruning.advance` drops old batches, whatever the history's size and the readers' positions.

**Fix.** Old batches that have been delivered stop counting as forks, and stay until the history is full.

**Test.** `test_an_early_alarm_costs_a_later_member_none_of_the_history` in `tests/controller/simulation/test_starts.py`.
