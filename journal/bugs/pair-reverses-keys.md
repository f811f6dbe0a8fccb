# In a pair, a change of epoch reverses the keys at a member that catches up

Status: fixed

Rank 1. Found in the testing of the changes to controllers' starts, by a random walk on real processes.

**How it showed.** b has sent nine confirmed broadcasts under one key, and one under the next. a catches up on an empty folder, and the epoch changes meanwhile. It gets the last one first, though b is connected throughout. The versions are right.

**Promise.** Each origin's broadcasts come in its order. The known issue covers only an absent holder.

**Cause.** One member of a pair is a quorum, so `Context.is_handed_over` holds before the peer's handover has come, and `succession._ends` finds nothing to wait for.

**Fix.** Unless enough members have handed over, the first delivery also waits for the others, for the four seconds after which any holder counts as absent.

**Cost.** A new key's first delivery in a lane can be that much later beside a peer that fails during a change or a start.

**Test.** `test_a_change_of_epoch_does_not_reverse_the_keys_of_a_pair` in `tests/controller/simulation/test_starts.py`.

**Scripts.** `journal/bugs/scripts/nodes/pair_reverses_keys.py` at 3b2959cd. `walk_starts.py ab crash:1 42 130 --new-keys` met the same symptom with no change of certificate during the catching up.
