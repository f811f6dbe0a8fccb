# The controllers on separate machines, with power losses

## The question

Every fault test of the controllers has run on one machine, where a killed process leaves its unsynced writes in the page cache, and all members share a kernel and a clock.
The rules assume that nothing leaves a member before it is on its disk. Does that hold when whole machines lose their unsynced writes, several or all at once, while real links between them are cut?

Seven machines are the fewest that give each member of a `crash:3` or `byzantine:2` group its own.

A second run asks whether the fix for what the first one found holds under the same faults.
