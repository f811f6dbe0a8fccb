# A greyed-out row is counted, if the grey is the theme's or the table has other greys

Status: fixed

Rank 1. Found by the testing of clients and connectors, on release 0.4.0.

**Promise.** A row that is greyed out while others of its group are not gives the group a problem.

**How it showed.** One of seven rows is greyed out, so the group has 6 controllers and cannot survive its 2 liars. It is read as n=7, with no problem and no note, if:

- the colour is "Gray, Accent 3" of Office's default theme from 2013 to 2022;
- every other row has a pale band, and the row has a dark fill in place of its band;
- all text is charcoal (#595959), and the row has a dark fill or pale text.

**Cause.** The reader knew three theme colours and did not read the workbook's theme. It kept one mark for a cell, with no shade, and let a grey
font hide the fill. So it saw rows that were all alike, or plain bands.

**Fix.** The theme is read, and a cell's text and fill are judged apart, each with its lightness. Only the lightest fill of a table or band, and its darkest
text, are a style.

**Tests.**

- `test_a_grey_row_among_other_greys` in [test_workbooks.py](../../tests/fleet/inventory/test_workbooks.py)

**Script.** `journal/bugs/scripts/clients/grey_rows_unseen.py` at 3b2959cd. Control: the same row in a table with no other grey.
