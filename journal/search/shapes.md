# A library of proven shapes

The learned tables on networks gave 1.2 to 2.2 times, and a cluster hardly improved them. So the search now keeps each proven plan as a shape, places shapes on a new network with a learned ranker,
and repairs the best few. [The manual](../../docs/internals/shapes.md) describes the design.
