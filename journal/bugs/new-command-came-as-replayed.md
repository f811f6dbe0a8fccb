# A new command came as replayed

- **Found by:** The review of the controller's listed choices, on real processes. Seed 29108367 showed it too, and the test of the clients found the cut link.
- **How it showed:** After a plain restart, a named reader never carried out a confirmed command.
- **Cause:** Only the origin's word on a direct connection made a batch new, and later counts could overrule it.
- **Fix:** Batches name new processes, and peers testify for commands from before the start. Some of those still come as `replayed`. See [the design](../controller/new-or-replayed.md).
- **Test:** The cases from `a_command_is_new_though_an_honest_set_has_it_when_it_first_answers` on, in `testbed/streams/cases/reading.py`.
