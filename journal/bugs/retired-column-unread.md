# A column that marks retired controllers is passed over

Status: fixed

Rank 1. Found by the testing of the inventory reader, on commit 6ae9ff3.

**Promise.** A row that is retired, spare or not yet in service gives its group a problem. `Commissioned` is a usual name for the status.

**How it shows.** Six live controllers and one other are read as n=7 with no problem, in release 0.4.0 too. The title is one of `Retired (Y/N)`, `Spare? (Y/N)`,
`RETIRED_DATE`, `IS_DELETED`, `IsRetired`, `Retirement date`, `Removal date`, `Date of decommissioning`, `Year retired`, `Active flag` and `In Svc`. Or
`Commissioned` or `In service date` holds dates, and one is "pending" or still to come.

**Cause.** In `fleet/inactive.py`, `_is_gone_title` matches the whole of `fold(title)`, not the words of `plain_name`, and knows no nouns. `_status_columns` takes
a `_WORKING_TITLE` column only if it holds a tick, and matches that title whole too.

**Fix.** `event` in `fleet/wording.py` reads a title by its words, less those such as "is", "date" and "flag". Only a tick or a date in the past is plain. A "Retirement date"
that lies ahead says nothing, and a date of commissioning that lies ahead is unclear.

**Test.** [test_wording.py](../../tests/fleet/inventory/test_corpus.py): `test_a_column`.

**Script.** [retired_column_unread.py](../../tests/fleet/inventory/test_corpus.py). Control: no row is marked.
