# Where a fleet's time goes

## The question for many machines

At full size, which is 4,000 groups on 500 workers, do the workers compute or wait, for what, and why are the last groups last?

One machine cannot say. Its 32 cores are always the limit, and stand-in workers neither search nor prove, so their writes and their tails are guesses.
The smallest cluster that answers it has 63 worker machines of 8 cores, five replicas, two coordinators, and one machine for the learner and the command.
It is asked once before the scheduler hands out whole groups, and once after.

## The method

`benchmarks.timeline.sampler` runs on every machine, and reads the kernel's accounts twice a second. `benchmarks.network_fleet --timeline` records when each
request was saved and answered, and proves every answer again. `benchmarks.timeline.table` joins those with the workers' logs. Each run starts from an empty ledger.
