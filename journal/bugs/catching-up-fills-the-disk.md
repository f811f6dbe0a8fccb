# A member fills its disk as it catches up, and never starts again

Status: fixed

Rank 2. Found by the testing of controllers under faults.

**How it showed.** With default settings on a disk of 400 MiB, a member had cut its history short. It was stopped while 160 MB were broadcast. Its next start filled the disk and failed, and later starts could not open the folder
(`journal/bugs/scripts/nodes/catching_up_fills_the_disk.py` at 3b2959cd). Links of 3 MiB a second make no difference.

**Promise.** A member keeps less history rather than leave under 32 MiB free. A group recovers by itself.

**Cause.** From reading the code: a member stages up to a share in each lane before it delivers, and `Pruning.make_room` looks again only once the log has grown. A start must write before it can prune.

Two other things use up the same reserve (`journal/bugs/scripts/nodes/stalled_readers_fill_the_disk.py` at 3b2959cd):

- `Spool` keeps stalled readers' events in the folder, without a bound. 32 readers took all the free space, and 60 stopped the member in two runs of three.
- Free pages inside `history.db` count as spare, but its log cannot use them, and the file never shrinks. Beside a file that grew by 3 MiB at a time, the member stopped with a database of 89 MiB, although its shares needed 8 (`--logs`).

**Fix.** Pruning runs whenever the spare space falls within the reserve, and waits for no reader once half of that is gone. The first alone was not enough. The spool leaves 128 MiB free, and otherwise cuts off stalled readers. SQLite's log takes 16 MiB while the disk still has them.

**Test.** `test_a_member_makes_room_on_its_disk_for_what_it_fetches` in `tests/controller/simulation/test_bounds.py`, and `tests/controller/node/test_cramped.py`.
