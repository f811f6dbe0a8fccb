# A ledger that was made on a fast clock outranks a later one

Status: fixed in 0.8.0 by [the three rules of identity](../ledger/ledger-identity.md). The rest of this note is about the earlier design

Rank 1. Found by trying a lead from the testing of the ledger, on real processes.

**How it shows.** The script (`journal/bugs/scripts/operator7/fast_clock_outranks.py` at 3b2959cd). A ledger is formatted on a clock that is a year ahead. A second is formatted with the same list and credentials, and three of its replicas move. The first one's three machines return.
The two replicas that stayed set their disks aside and join the first ledger, and so does a coordinator that restarts. The second ledger's folders stay whole.

With `--restored`, both ledgers are restored from the first on right clocks. The coordinator then chose the earlier restore, and served nothing.

**Cause.** Where a list leads to two ledgers, the younger wins. A restored ledger is born a millisecond after its source at the earliest, so two restores of a source from the future had one birth.

**Fix.** Such a ledger's name also ends in the time of its restore, which settles the tie (`youth_of` in `ledger/disk.py`).

**Why the rest stays.** Ledger X answers at addresses 1 and 2 and has moved away from the others. Ledger Y answers at 3, 4 and 5, and has the later birth. Neither was made from the other.

1. The clocks were right. Y replaced X, and replicas 1 and 2 were started on their earlier folders. That is two bad disks, so Y must win.
2. Y's clock was ahead. X replaced Y, whose machines came back. X must win.

All folders and messages can be the same in both. The command that made the later ledger saw nothing of the earlier one, so it could not have written their order down. New credentials for a new ledger prevent it.

**What failed.** A birth that is in the future by the chooser's clock was ranked last. That picks the right ledger only until the false time has passed. It also picks the wrong one of two ledgers with true births, if the chooser's clock is a minute behind the later birth.

**Tests.** `test_of_two_restores_the_later_is_chosen_though_their_source_was_made_on_a_fast_clock` in `tests/ledger/membership/test_old_machines.py`. The one after it is expected to fail.
