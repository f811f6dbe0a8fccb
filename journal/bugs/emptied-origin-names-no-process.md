# A broadcast of an emptied origin came as `replayed`

- **Found by:** Seeds 70002212, 70002275 and 71001119, once the judge no longer exempted origins that had lost a folder.
- **How it showed:** A member that had run throughout called a new broadcast `replayed`.
- **Cause:** The origin opened its stream before that member had answered. Peers passed a process's id on only while they saw a connection lacking, and then only a batch named it, which the member could skip.
- **Fix:** Each status has the ids of all the processes that its sender has met, and a new stream names them.
- **Test:** `_judge_labels` in `testbed/streams/judge/readers.py`, and `test_a_member_that_skips_an_emptied_origins_first_batch_takes_the_next_for_new`.
