# One whole rent turns 416.250 into 416,250

Status: fixed

Rank 1. Found by a review of the fixes to studies and the reader of links.

**How it showed.** After the answer that a point marks a fraction, a new row with a rent of 50 raised a group's rent from 778 to 728,425.

**Cause.** A whole amount beside a figure that ends in 0 counted as proof of thousands, and the saved answer was consulted only if that guess failed.

**Fix.** An answer comes before any guess, and is asked for again if a cell contradicts it. The guess is kept only for figures such as 1,200 beside an amount in the hundreds. Taking the convention from the file's separator was dropped, since semicolons occur with either sign.

**Tests.** tests/fleet/inventory/test_circuits_and_figures.py.

**Cost.** Rents such as 12,000 beside 400 are now asked about once.
