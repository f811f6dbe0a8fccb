# A number in a currency format makes the text 1.200 a rent of 1.2

Status: fixed

Rank 1. Found by a review of the fixes to studies and the reader of links.

**How it showed.** A workbook with the number 416.5 shown as euros, and the text `1.200 €`, had a rent of 417.7.

**Cause.** The reader renders numbers with a point, and discounted that only in cells with no unit.

**Fix.** No figure of that form in a workbook shows the sign.

**Tests.** tests/fleet/inventory/test_circuits_and_figures.py.

**Cost.** A workbook whose texts are `5.4 ms` and `5.397 ms` is asked about once.
