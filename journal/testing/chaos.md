# Testing the promises from outside

## The problem

Each part had its own simulator and planted bugs, and all passed. Nothing had put the whole cluster under load, struck every
role at once, and looked only at what a client gets. I wrote none of the code under test, and took the promises from the pages.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How to check reads | The ledger only grows, so a read is stale if its count is below one known when it began. One sort does it | A general linearizability search. It is exponential, and an append-only log does not need it |
| What the writers send | True verdicts on random protocols, about 1.1 ms and 390 bytes each, 9% of them passes | Made-up records. Audits would dispute them, and "no alarm that a client did not cause" could not be checked |
| Whom to ask | Each replica directly, beside the ordinary client | The client alone. It goes to the leader, so it would seldom meet a replica that answers too early |
| Cutting links | A relay for each caller and server, which holds bytes and delivers them late | Firewall rules. They need root, and the tests must run anywhere |
| Power loss, with root | An ext4 image for each process, shut down without a flush and mounted again, in about 25 ms | Teaching the model below about RocksDB and SQLite through a preloaded library. It would have to imitate renames and writes in place, and would share my guesses about them |
| Power loss, without | Note each `os.fsync` in a launcher, and cut files back to the noted length | `kill -9`, which keeps the page cache. A switch in the product, which could be left on |
| Planting bugs | One line replaced in a temporary copy | Flags in the product |
| Recorder and judge | Two programs that share a file | One. A run on other machines could not be judged, and I could not have judged old histories again after improving the judge |
| Controllers on separate machines | A recorder beside each, which dies with it and reads its own history to go on | One recorder that drives them all. It needs a way to run commands on other machines, and its own links would be cut |

These are reasons and not measurements: I built only the chosen ones.

## What it found

**A deposed director answered for its successor.** A worker that directed a sharded check was paused for just over 4 s, so its job went
to another. Its lease lasts 10 s. It woke, met its successor, gave way as it should, and then saved "inconclusive: another director has
taken this check over" as the engineer's final verdict. The shards' simulator saw a director that yields, and the catalog saw a
rightful write, so neither could have called it wrong. It broke 2 of the first 7 long runs, and none of the 11 after the fix. A displaced director now waits and tries again.

I found it by luck. My outages lasted 2 to 4 s or 12 s, and the window lies between. Outages now come from three bands, set by the
product's timeouts. Even aimed at the director, three short runs missed it, because the successor finishes a small check before the
other wakes. So it has a test of its own, which wakes the old director at the right moment and keeps new orders from it. That test
failed twice in two tries without the fix. I had also guessed that two equal checks would displace each other with no fault at all. They do not.

It was caught only because the judge counts `inconclusive` as a broken promise. It is a safe verdict, but a fault had cost a right answer.

**A clock behind a lost disk's.** I added clock jumps for the workers, expecting nothing, since leases and elections use no wall clock.
The fourth long run disputed two correct protocols. A worker's clock had jumped in the middle of a live run, in which a node came back
with an empty disk and delivered its own first alarm again. Tags begin with the time, and only the disk remembered the highest.
Aimed at controllers, the same fault showed worse: every member marked 24 to 90 *new* broadcasts as `late`, which programs are told to discard.
A replacement box that has not yet set its clock is enough. The same two seeds hold since the fix.

**A backup without four acknowledged verdicts.** The leader acknowledged them and was killed 1 ms later, and the backup was asked for 17 ms
after that. It copied the new leader's state before those entries were applied there. It showed once in the first nine runs that restored a
backup, and 12 backups in one run without the fix missed it, so the ledger has a test of its own. A backup now begins with a linearizable read.

**A dying assistant refused a write.** When a replica's vetting assistant had just ended, the next batch got "internal error". Two runs showed it.

Three more came from reading and from comparisons. `check --cluster` and `show` both stopped with an error on a disputed key. And a sharded check
could count 62,455 states where a local one counted 29,313, because the job carried the protocol as printed, with its rules regrouped. The clients
only ever sharded Bracha's, whose rules print in order. Random protocols showed it: the default reductions differed on 15 of 1,669.

None of these gave a wrong pass.

## Does the power loss bite?

A power loss that loses nothing would also pass. So I preloaded a library that turns `fdatasync` and `sync_file_range` into nothing, which silences
RocksDB and the controllers but leaves the ledger's log synced. With `--images`, all five replicas found their state damaged, and the controllers
lost accepted lines at the first power loss. I did not repeat this control on the separate machines, but the learner's unsynced checkpoint was damaged there in both runs.

## Where the test itself was too weak

| The first version | How I knew | Now |
|---|---|---|
| Said "held" for accounts although no sharded check had met a fault | Its own count of them was 0 in the first two runs | That is `untested`, and faults of workers wait for a running check |
| Compared only the learner's last weights | The planted double count passed one run in three. A later dispute or a lost checkpoint makes the learner read again, which erases the slip | Every published state is compared, disputes come early, and the run ends with a restart from a checkpoint |
| Never made a replica fetch a snapshot | None in the logs of a run with 58 faults of replicas: the log stayed under its 16 MiB | Large batches of repeats fill the log but not the ledger. The next long run installed at least 18 |
| Spared up to 600 unsynced bytes in every power loss | With fsync skipped, the small `floor` file survived, so the replicas refused their short logs and the run could only time out | One fault loses everything unsynced, and another tears |
| Waited for a lost request for ever | Acknowledging at two ended in a timeout with no final reading | A stuck stage is recorded, and the ledger is read all the same |
| Sharded only spaces that are trees | Their accounts showed no duplicate at all | A third of them have several duplicates for each state |
| Excused every late line of a disk that was later lost | It reported 168 breaches in a history with the clock bug, and the stricter rule finds 288 | Only a line from a later disk may overtake |

Twice the test was wrong and blamed the product. One run had no leader for five minutes, but the replicas were idle: the relays' loop spent all its
time asking psutil which worker had called, at 75 ms a process. That look-up now runs on a thread. And three controllers could not open their files after
a power loss, because another process had copied the machine's mounts and so kept the stopped file system alive. A script reproduced that at the first
try, and the images are now mounted in a namespace of their own.

## What remains untested

No drive has lied about a sync or torn a block. The judge shares both checkers with the product. [Judging the bulk path](chaos-bulk.md) covers batches, access, upgrades and withdrawals.
