# Advice that is the cheapest

## The problem

The search of [release 0.8.0](studies.md#the-cheapest-purchase) grew a set that was ruled out by each offer that seemed harmless, and weighed each offer by itself. Both were wrong. A fibre may be weaker than the route that it replaces,
and a route's cost depends on which spans carry other routes. Nothing had compared the search with trying all sets on networks that have routes.

## What is minimized

| Option | Result |
|---|---|
| The lowest rent of all | It would add every offer that is cheaper than a present link, though the group does not need it, and though it may be slower |
| No saving counts | Release 0.8.0. It chose 900 over 100 |
| **The lowest rent among the sets with no link to spare** | Chosen. Each pair of sites takes one option, and an outside span costs its rent while a route takes it. A set that passes is tested for a part that passes without a link that only saves rent |

## Growing a set

| Option | Result |
|---|---|
| Call a fibre harmless if it has as many circuits as the route's weakest span | Not built. Another purchase may strengthen that span, so the answer depends on the rest of the set |
| Never grow by a link that replaces a route | Not built. On a chain with a route between every two sites, most offers do, and the solver would propose the sets one by one |
| **Grow by an ideal span, with the most circuits and the least delay of all the pair's options** | Chosen. If the theorems rule that out too, no choice at the pair can help. It needs no notion of a harmless offer |

A further controller is not always harmless either. It may lack a link that a network file gives its neighbour alone, or be too far from it within the site. Sets are not grown by controllers then.

## Numbers

On 578 drawn groups with up to nine items, of which 300 needed a purchase, the search agreed with trying every set each time. The old search, given the same offers and its own sum of rents, failed four of the test's eight batches of ten.

| Group | Old, CPU-seconds | New |
|---|--:|--:|
| Five sites of two on a ring; 3 crash, 2 lie or a site is lost | 0.1 | 0.1 |
| The same, by controllers | 3.5 | 4.5 |
| Eight sites of two on a chain | 11.6 | 11.0 |
| Six sites of two on a ring, within 15 ms | 5.7 | 9.6 |
| Eight sites on a chain, with 21 routes and 28 quotes; a cut fibre | 0.4 | 0.4 |

Each was run once, on a busy machine, and both searches gave purchases of one size. A row says when the search gave up, or when a cheaper set was searched without a plan or a theorem.
