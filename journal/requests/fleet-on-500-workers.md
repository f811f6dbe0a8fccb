# Do 500 workers answer ten times sooner than 32?

## The question

A new tariff sends the whole fleet's requests at once. Do 500 workers answer the 400-group fleet, and the hardest budgets, at least ten times
sooner than 32? Earlier runs gave 3 to 12 times, on threshold budgets alone.

One machine cannot say. Stand-in workers show what the coordinator can schedule, but they do not search, prove or run live. So they cannot show
whether searches add up across machines, what real finds cost the ledger at that rate, or whether prices hold when a search is spread over many workers.

## The method

The smallest cluster that answers it has 63 worker machines of 8 cores. Five replicas, two coordinators and a machine for the learner and the client
are the same in both arms. The arm of 32 workers runs first on four worker machines, and the rest are added afterwards. Each run starts from an empty
ledger. `benchmarks.network_fleet --cluster` and `benchmarks.hardest` prove every answer again. One more run of the fleet has machines cut off and killed.
