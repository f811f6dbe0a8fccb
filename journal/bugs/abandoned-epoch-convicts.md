# An abandoned epoch made a member call a correct one a liar

Status: fixed, unless the member has entered the abandoned epoch

Rank 3. Found by the testing of changes of epoch, on release 0.4.0.

**How it showed.** It read its peers' votes of another epoch 2 by its own protocol.

**Cause.** Epochs were matched by number alone.

**Fix.** `group.json` lists the earlier epochs' key sets. A member drops an epoch that is not among them, or refuses the files if it has broadcasts of
it.

**Test.** `test_an_epoch_that_the_group_never_had_is_dropped` in `tests/controller/test_sealing.py` at b61f0fd,
`test_a_folder_with_broadcasts_of_another_line_of_epochs_is_refused` in `tests/controller/test_sealing.py` at b61f0fd.

**Since 0.6.0.** Nobody is called a liar, but the member refuses every later certificate and needs an empty folder. The report demanded that it follow on its own folder.

**Second fix.** A start whose files go further than its folder drops the stored certificates that they contradict, unless it has seen an epoch begin under one (`machine/discarding.py`). It takes a restart, because those certificates may have numbered keys and lanes.
A SIGHUP is refused with that advice. Files of the same number are still refused, since either may be the discarded one.

**Tests.** `tests/controller/machine/test_discarding.py`, and the first test of `tests/controller/runtime/test_floods.py`, which now restarts the member.
