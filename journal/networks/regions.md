# Regions take their routes

The specification gave routes only to the domain `site`, so nobody could ask for the loss of a region with its routers. A unit now takes the routes through each site that it names. One that lists only nodes takes none.

A term already had a list of units that take routes, so the checker, the keys and the theorems needed no change. A certificate gains `regions` only if its faults name such a domain, so all others keep their bytes.
A unit may now name a site that has only routers. The reason for refusing that was the old rule.

A route that is quicker than its spans is refused only in a file that a user gives. Stored files must still open, and their meaning has not changed.

Both checkers and their twin without reductions agreed on all of 22,924 near misses with regions and routes, of which 8,272 were verified (`benchmarks.network_differential`).

## What 0.8.0 saved

A key covers the cut pairs, so a changed problem has new keys and a new id, and no old proof can answer a new request. But old records still name the file.

| Option | Why, or why not |
|---|---|
| Rewrite each stored file so that its units list nodes | It keeps every record true. But verdicts are never rewritten, and an engineer would be shown a file that they never sent |
| Convert all requests at the upgrade | One write would have to read the whole ledger, for a case that few ledgers have |
| **Test a record when it is read, and end only the open work at once** | Chosen. A replica reads the network of a request only if that is old and has a term with `@` |

So an old answer reads `none-found` and says to ask again, an open request is cancelled with the same reason, a check is made again, and an offered file is `undecided`. An `impossible` stands, since more faults make nothing possible.
The key's report says `unconfirmed`, the atlas leaves the network out, and an audit passes over the verdict, which it would otherwise dispute.

Some corners remain. If another file with units of nodes shares such a text, its key is verified for that file. But it is not audited, `export` takes it only with `--request`, it is not proved again by itself after a restore, and the atlas may leave that network out until it is asked for again.
A running group keeps its certificate and plans, which cover what they did. Its next rollout finds that other links may now be cut.
