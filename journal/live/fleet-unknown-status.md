# A status that is not understood, and members that leave together

## The problem

`--inactive skip` first left out every row whose status was not a known word for "in service". Running spreadsheet variants of an
inventory with a status column showed what that costs: when "Active" became an unknown word, a group of four was read as a group of one. With
"Maintenance" or "Offline" on one row, a group of eight would have got a protocol for seven, with only a note. An engineer passes the
option once, for the retired rows, and then keeps it in a script while the inventory goes on changing.

A rollout had a related gap. Renaming controllers from `N1` to `N01` looks like four members leaving and four joining, and it wrote that
epoch, although a running group can lose only f members in one.

## Options

| For an unknown status under `skip` | Result |
|---|---|
| Leave the row out | Too small a group whenever the controller is only down. Such a controller is exactly what the protocol is there to tolerate |
| Count the row | Too large a group for a house word that means retired. The missing member then uses up a fault for ever |
| Stop that group until `--meaning` says which (chosen) | One more option for each house word, and no guess |

For the rollout, a warning was rejected, because the folders are copied out by scripts. The group is `blocked`, and its last epoch stays valid.

## Reading the marks of a large workbook

Hidden and struck rows are found by parsing the sheet's XML a second time. For 100,000 rows, reading took 8.6 to 11.2 CPU seconds on a busy
machine, against 3.4 to 5.5 for the same rows as CSV. A sheet is now parsed only if its bytes, or the workbook's styles, could hold a mark.
One run then took 5.4 s, against 3.4 for CSV. The first version of that test gained nothing, because `ht="0` also matches the page margin `right="0.75"`.
A workbook that does have a mark costs as much as before.
