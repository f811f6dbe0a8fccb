# A rent of 416.625 is read as 416,625

Status: fixed

Rank 1. Found by the testing of studies in release 0.8.0.

**How it showed.** The advice passed over the cheapest link, with no question. Delays with three decimals, as `ping` prints them, were each asked about.

**Cause.** A sign before three digits always marked thousands in a rent.

**Fix.** The column's other cells decide. They may show a sign as a decimal one, or repeat it. A rent that ends in 0 beside whole amounts has thousands. A delay that does not end in 0 has a fraction if thousands would pass the limit, or would make every link take over a second. Otherwise one question settles the column. A workbook's numbers are no evidence, since their point is not their user's.

**Tests.** tests/fleet/inventory/test_circuits_and_figures.py.

**Cost.** A column of rents such as 1,200 and 1,500, with no other figure, is now asked about once.
