# A new key's broadcast overtakes those that the old key left on the same folder

Status: fixed

Rank 1. Found in the testing of the changes to controllers' starts, by reading the code, and shown on real processes.

**How it showed.** Under `byzantine:1`, d accepts 21 broadcasts while it is cut off, and is stopped. Its key is replaced, and it starts on its old folder with all peers in reach. Its next broadcast is confirmed.
Every peer delivers that one first, and then the 21. Their versions are right. Under `crash:1` the order is right too.

**Promise.** Each origin's broadcasts come in its order. The known issue covers only an absent holder.

**Cause.** `succession._ends` waits only for what an honest set has named, and here only the successor has. The successor could hold its first batch back until its old key's heads are stable.

**Fix.** A new key signs its first batch in a lane only once a quorum vouches for the head that the old key left on its folder. Having the peers wait on the successor's word was not built, since a liar could then hold up its lane at one member only.

**Cost.** That first broadcast is accepted only once the old key's backlog in the same lane has been fetched.

**Test.** `test_a_new_keys_lines_come_after_those_that_only_its_folder_holds` in `tests/controller/simulation/test_starts.py`.

**Script.** `journal/bugs/scripts/nodes/present_holder_reverses_keys.py` at 3b2959cd.
