# Journal

Each file records one design decision: the problem, the options with their numbers, what failed, and the reason for the choice. An entry
describes the code as it was when the entry was written. The [manual](../README.md#manual) describes today's product.

| Folder | Subject | Start with |
|---|---|---|
| [requests](requests) | How a request is scheduled, bounded and closed | [What a request waits for](requests/request-path.md) |
| [search](search) | Finding protocols, learning, and making them readable | [The search over per-node protocols](search/search-per-node.md) |
| [proof](proof) | The checker, the re-checker, shards and exported evidence | [What a state of the checker is](proof/checker-states.md) |
| [networks](networks) | Requests that describe sites, links and domains | [One value for the group, its faults and its links](networks/problem-value.md) |
| [ledger](ledger) | Replication, storage and recovery | [Recovering when a disk may be old](ledger/ledger-recovery-protocol.md) |
| [controller](controller) | The deployed runtime | [Signed hash chains](controller/hash-chains.md) |
| [live](live) | Live runs, inventories and rollouts | [Live runs that can fail, and do not flake](live/live-runs.md) |
| [serving](serving) | HTTP, commands and starting processes | [A plain start](serving/plain-start.md) |
| [testing](testing) | Fault tests, and timings of releases | [Testing the promises from outside](testing/chaos.md) |
