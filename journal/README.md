# Journal

Each file records one design decision: the problem, the options with their numbers, what failed, and the reason for the choice. An entry
describes the code as it was when the entry was written. The [manual](../docs/README.md) describes today's product.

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

[bugs](bugs) has a note on each bug that was found, under a name that describes it. The scripts that showed them are no longer in the tree: a note cites its script with the last commit that has it, and `git show COMMIT:PATH` prints it. [What 0.11.0 leaves open](open-in-0.11.md) lists unfinished work, leads, and tests that nobody has read a second time. [The list for 0.8.0](open-in-0.8.md) has the goals for speed and size, which are still not reached. [Why the source has 108,000 lines](size-of-the-source.md) says what each package is for, and what a smaller one would cost.

## Requests

- [Lower bounds, and carrying a protocol to another size](requests/bounds-and-resizing.md)
- [What a burst of 200 requests cannot do without](requests/burst-roofline.md)
- [Where a fleet's time goes](requests/where-the-time-goes.md)
- [A fleet on one machine](requests/a-fleet-on-one-machine.md)
- [What a burst waits for](requests/bursts.md)
- [What the ledger decides](requests/catalog.md)
- [A request closes when it is decided](requests/closing-requests.md)
- [Which search on a network gets the CPU time](requests/effort-on-networks.md)
- [500 machines, three times](requests/five-hundred-machines.md)
- [Do 500 workers answer ten times sooner than 32?](requests/fleet-on-500-workers.md)
- [A fleet on 500 workers](requests/fleet-on-many-workers.md)
- [Which requests are refused at once](requests/impossible-requests.md)
- [An incremental scheduler](requests/incremental-scheduler.md)
- [Whose fault a failed job is](requests/job-retries.md)
- [Bounding the work of a key](requests/key-work.md)
- [Requests that the ledger answers](requests/ledger-hits.md)
- [From 50 worker machines to 462](requests/many-workers.md)
- [Which new search goes first](requests/new-searches.md)
- [One search for a family, and a stretch that follows the gain](requests/one-search-a-family.md)
- [What a request waits for](requests/request-path.md)
- [Who gets the workers](requests/scheduling.md)
- [Listing and cancelling all that workers do](requests/tasks.md)
- [What it costs that trouble never becomes an answer](requests/trouble-costs-time.md)
- [What a request waits for once its search is over](requests/waiting-for-proofs.md)
- [What one group costs the parts that there is only one of](requests/serial-costs.md)
- [The scheduler's finer rules, and their reasons](requests/scheduler-rules.md)
- [Why a fleet's writes queued, and everybody behind them](requests/write-queue.md)
- [The coordinator under 4,000 requests and 500 workers](requests/coordinator-at-full-size.md)
- [What a request costs the state machine](requests/state-machine-costs.md)
- [What each request pays for, besides its search](requests/what-each-request-pays.md)
- [One pipeline for sizes and networks](requests/one-pipeline.md)
- [Handing out whole groups as tasks](requests/whole-groups.md)
- [When and where a winner is run](requests/winners-live-run.md)
- [Who owns what in a search on a network](requests/owners-and-states.md)

## Search

- [The tail of single requests](search/tail-of-single-requests.md)
- [Annealing who hears whom](search/annealing-wirings.md)
- [A library of proven shapes](search/shapes.md)
- [Plans under dense fault models](search/committees.md)
- [A plan wherever the links allow one](search/construction.md)
- [The search's figures before the crowds and the annealer](search/figures-before-the-crowds.md)
- [Runs that end late, and checks that come too soon](search/late-runs.md)
- [A learned policy for the search on networks](search/policy-on-networks.md)
- [Polishing by annealing over the lines](search/polishing.md)
- [The search against its prototype and the last release](search/search-against-peers.md)
- [Getting the walk out of its usual basins](search/search-basins.md)
- [Requests drawn at random: large faults, and what saved traces can teach](search/search-drawn-requests.md)
- [Small groups first, and edits that change several things](search/search-growth.md)
- [Making counterexamples and verdicts pay](search/search-learning.md)
- [Learning from the ledger's protocols](search/search-library.md)
- [Long searches: step limits, and where to go back to](search/search-long-runs.md)
- [The search on a real network](search/search-on-networks.md)
- [Replacing the role search by a search over crowds](search/search-over-crowds.md)
- [The search over per-node protocols](search/search-per-node.md)
- [The search's policy](search/search-policy.md)
- [What the ledger teaches the per-node search](search/search-races.md)
- [Does the role search still need all its parts?](search/search-roles-ablation.md)
- [Screens that make up their own attacks](search/search-screens.md)
- [Tight groups: doubled signals, following, and an archive of outlines](search/search-tight-groups.md)
- [A high price on relays in tight groups](search/search-few-relays.md)
- [A learned policy for the threshold searches](search/threshold-policy.md)
- [Making per-node protocols readable](search/tidying-protocols.md)
- [Training the policy in a cluster](search/training-in-a-cluster.md)
- [What 30 minutes of training give a real cluster](search/trained-cluster.md)
- [Learning shapes in a running cluster](search/shapes-in-a-cluster.md)
- [Finer points of the search](search/finer-points.md)
- [Forgetting a verdict without reading the whole ledger](search/learner-forgetting.md)
- [Requests that may rely on the origin's signature](search/signed-requests.md)
- [Origins that are dearer than in 0.7.0](search/dearer-than-0.7.md)

## Proof

- [The canonical form and the cost function](proof/canonical-form.md)
- [Checking protocols with one role a node](proof/checker-one-role-a-node.md)
- [Proofs with many liars, and of dense plans](proof/checker-orders-for-many-liars.md)
- [Testing the checker by breaking it](proof/checker-planted-bugs.md)
- [What a state of the checker is](proof/checker-states.md)
- [Sweeping a state's open sends](proof/checker-sweep.md)
- [The visited set, its accounts, and traces without parents](proof/checker-visited-set.md)
- [Making the differential run mean something](proof/differential-run.md)
- [Evidence that a reviewer can finish](proof/evidence-cnf.md)
- [The order in which a check looks for a violation](proof/finding-violations.md)
- [The re-check as a logic program](proof/recheck-answer-sets.md)
- [A branch and bound in front of the re-check's SAT solver](proof/recheck-branch-and-bound.md)
- [The re-checker under cut links and the origin's signature](proof/recheck-cuts-and-signatures.md)
- [The re-checker's encoding](proof/recheck-encoding.md)
- [A false pass, and why the re-check left clingo](proof/recheck-lost-solutions.md)
- [The re-checker on a network](proof/recheck-on-networks.md)
- [How shards share the work](proof/shard-exchange.md)
- [Sharded checks, as measured on release 0.3.0](proof/shard-figures.md)
- [Recovering a lost shard](proof/shard-recovery.md)
- [Checkpoints for sharded checks](proof/shard-checkpoints.md)
- [Checking protocols that rest on the origin's signature](proof/signed-protocols.md)
- [Rules and traces for another implementation](proof/portable-rules-and-traces.md)
- [Proofs of the lower bounds](proof/bounds.md)
- [Why a check is complete](proof/why-a-check-is-complete.md)
- [The re-checker's methods, and how the two checkers are compared](proof/recheck-methods.md)

## Networks

- [Deploying plans](networks/deployment.md)
- [The differential run on networks](networks/differential-run.md)
- [Live runs of plans](networks/live-runs.md)
- [Which placements the checker tries on a network](networks/placements.md)
- [One value for the group, its faults and its links](networks/problem-value.md)
- [Routed paths and cut links](networks/cut-links.md)
- [Requests on networks, in one scheduler and one ledger](networks/requests.md)
- [Lower bounds and refusals on a network](networks/theorems.md)
- [Studies, advice, and the approver's page](networks/studies.md)
- [Regions take their routes](networks/regions.md)
- [Advice that is the cheapest](networks/cheapest-purchase.md)
- [Accepting a variant without losing an edit](networks/accepting.md)

## Ledger

- [Followers serve the workers, and the leader logs groups](ledger/followers-serve-workers.md)
- [Nothing that the ledger does grows with what it holds](ledger/bounded-replies.md)
- [A year of verdicts: files, memory and copies](ledger/a-year-of-verdicts.md)
- [The bytes of a verdict](ledger/bytes-of-a-verdict.md)
- [A slow leader hands over](ledger/slow-leader.md)
- [Damage that nobody reads](ledger/continuous-scrub.md)
- [Followers answer the costly queries](ledger/follower-reads.md)
- [Keeping batches off the leader](ledger/ledger-bulk.md)
- [Failed syncs, rot that only a copy shows, and attesting](ledger/ledger-disk-faults.md)
- [Identity is drawn and written down](ledger/ledger-identity.md)
- [The index of keys](ledger/ledger-index.md)
- [What the ledger still needs for bulk](ledger/ledger-less-bulk.md)
- [Verdicts travel in parcels](ledger/ledger-parcels.md)
- [Recovering when a disk may be old](ledger/ledger-recovery-protocol.md)
- [Followers that apply slowly](ledger/ledger-slow-followers.md)
- [A log of our own beside RocksDB](ledger/ledger-storage.md)
- [The slowest saves](ledger/ledger-tail.md)
- [Where a verdict's time goes in the ledger](ledger/ledger-throughput.md)
- [Moving a replica](ledger/moving-a-replica.md)
- [One converter for earlier formats](ledger/one-converter.md)
- [Plain code where the ledger had speed to spare](ledger/plain-ledger.md)
- [Tokens after a restore](ledger/tokens-after-a-restore.md)
- [Vetting a pass without parsing it](ledger/vetting-passes.md)
- [Rot in the simulator](ledger/rot-in-the-simulator.md)
- [Why a restart beside two lost machines stops the ledger](ledger/no-restart-beside-two-lost.md)

## Controller

- [Who may say what a group is](controller/certificates.md)
- [Winning back most of an alarm's delay, and not the highest rate](controller/controller-alarm-delay.md)
- [Bounding a flood without dropping honest messages](controller/controller-bounds.md)
- [Ending an epoch, and handing over what it has left](controller/controller-epochs.md)
- [What fresh seeds still found, and which limits are true](controller/controller-fresh-seeds.md)
- [A liar and a judge for the controller](controller/controller-liar.md)
- [A controller that agrees against liars in everything it adds](controller/controller-redesign.md)
- [Restarts, old disks and order](controller/controller-restarts.md)
- [Making a Python controller fast enough](controller/controller-speed.md)
- [What the fixes of 0.7.0 cost in speed](controller/cost-of-learning-the-past.md)
- [Looking for a rule that makes every count of `missed` exact](controller/exact-counts.md)
- [A controller on signed hash chains](controller/hash-chains.md)
- [The controller's last five known issues](controller/last-known-issues.md)
- [Readers have names, and each batch is labelled once](controller/named-readers.md)
- [The operator's scenarios, before and after certificates](controller/ported-operator-scenarios.md)
- [The scenarios of processes, pipes and disks, before and after the rebuild](controller/ported-runtime-scenarios.md)
- [The old controller's tests, and where each went](controller/ported-scenarios.md)
- [What a controller takes from callers, and shows them](controller/ports-and-pipes.md)
- [Curing the rare failures](controller/rare-failures.md)
- [What 100,000 fresh seeds still find](controller/remaining-failures.md)
- [The speed of the rebuilt controller](controller/shell-speed.md)
- [The shell round the state machine](controller/shell.md)
- [Why starved members fell behind](controller/slow-members.md)
- [A simulator and a judge for the machine of streams](controller/streams-judge.md)
- [A second reading of the machine with streams](controller/streams-review.md)
- [The controllers on separate machines, with power losses](controller/separate-machines.md)
- [The machine with streams](controller/streams-machine.md)
- [Closing the last holes in the stream rules](controller/streams-holes.md)
- [A pair beside a liar](controller/streams-pairs.md)
- [The holes of the last long sweep, and seeds that look for their like](controller/streams-sweeps.md)
- [A second reading of the pair's rules, the judges and the limits](controller/streams-second-reading.md)
- [Retiring a key in a pair beside a liar](controller/streams-retiring.md)
- [Signed marks, and a broadcast that outlives its epoch](controller/streams-last-holes.md)
- [Which of the controller's choices can break a promise](controller/streams-choices.md)
- [Refuting the last changes to the rules, and the limits](controller/refuting.md)
- [Moving data folders to the machine with streams](controller/streams-migration.md)
- [The operator's side of the machine with streams](controller/streams-operator.md)
- [An exhaustive model of the stream rules](controller/streams-model.md)
- [The real runtime on the machine with streams, and the switch](controller/streams-runtime.md)
- [The speed of the machine with streams, and large bodies on slow links](controller/streams-speed.md)
- [Trusting no start](controller/trusting-no-start.md)
- [Telling a new command from a replayed one](controller/new-or-replayed.md)
- [Receipts for commands](controller/receipts.md)
- [An image votes twice](controller/images-vote-twice.md)
- [What a peer's word may cost, and when a member skips](controller/bare-words.md)
- [Handing on after a forced closing](controller/salvaging.md)
- [When a program has handled an event](controller/handing-over.md)
- [The order of one process's calls](controller/order-of-calls.md)
- [The archive's seal](controller/archive-seal.md)
- [The last gaps in changes](controller/last-gaps-in-changes.md)
- [Pacing a burst](controller/pacing-a-burst.md)
- [Waits that stay](controller/waits-that-stay.md)

## Live

- [One signed page for the assessor](live/dossier.md)
- [Grey rows, misfiled rows, and a quicker rollout](live/fleet-grey-and-misfiled.md)
- [Rollouts, and rows that may be out of service](live/fleet-rollout.md)
- [Asking a fleet how it is](live/fleet-status.md)
- [A status that is not understood, and members that leave together](live/fleet-unknown-status.md)
- [Accounting for every row and column](live/inventory-accounting.md)
- [Reading inventories by a closed rule](live/inventory-closed-rule.md)
- [Confirming what an inventory cannot show](live/inventory-confirming.md)
- [Closing the list of harmless text](live/inventory-harmless-shapes.md)
- [Networks from a sheet of links](live/inventory-links.md)
- [Reading an inventory without guessing](live/inventory-reading.md)
- [Every question about an inventory, and every harmless shape](live/inventory-questions.md)
- [What a live run does, in detail](live/what-a-live-run-does.md)
- [Drills side by side, one to a bit](live/live-drills-side-by-side.md)
- [Keeping a live run's processes](live/kept-processes.md)
- [What a live run costs](live/live-run-cost.md)
- [A run that loses a node during the drills](live/live-run-lost-drills.md)
- [Live runs on a controller that mends wrong protocols](live/live-runs-on-hash-chains.md)
- [Live runs on the machine with streams](live/live-runs-on-streams.md)
- [Live runs that can fail, and do not flake](live/live-runs.md)
- [A passphrase for every key in a rollout](live/locked-keys.md)
- [One storm for each fault model](live/one-storm-for-each-model.md)
- [Propose, then apply](live/proposals.md)
- [The guard on a rollout's changes](live/guard-on-changes.md)

## Serving

- [Finer points of the interfaces](serving/finer-points.md)
- [Where a command's time goes](serving/command-latency.md)
- [Who holds a waiting call, and what a first answer loads](serving/held-by-the-ledger.md)
- [The HTTP API, tokens and the console](serving/http-api.md)
- [HTTP by libraries, and a gate before every port](serving/http-libraries.md)
- [The coordinator's HTTP server](serving/http-server.md)
- [Why six modules are in C](serving/native-modules.md)
- [Shortening the import chains](serving/import-chains.md)
- [A plain start, and one way to fork](serving/plain-start.md)
- [Starting forty processes for a tenth of a second of search](serving/start-up.md)
- [A study is a job](serving/studies-as-jobs.md)

## Testing

- [The second reading of the tests that changed in 0.10](testing/second-reading-of-0.10.md)
- [The baseline](testing/baseline.md)
- [Judging the bulk path, access and upgrades](testing/chaos-bulk.md)
- [Judging the scheduler](testing/chaos-bursts.md)
- [Liars in the controllers' fault test](testing/chaos-liars.md)
- [Judging the main job under faults](testing/chaos-main-job.md)
- [Faults that are held, and the gaps of the judge](testing/chaos-partial-cuts.md)
- [Testing the promises from outside](testing/chaos.md)
- [The cluster's promises, checked from outside](testing/cluster-promises.md)
- [Testing the rebuilt controller's promises from outside](testing/controller-promises.md)
- [The controllers' simulator, widened](testing/controller-simulator.md)
- [Liars that falsify what follows pruning and changes](testing/cunning-liars.md)
- [Faults that missed their mark](testing/faults-that-missed.md)
- [A fifth reading of the controller: wrong clocks, rights, and upgrades under load](testing/fifth-reading-of-the-controller.md)
- [Figures of releases 0.4.0 to 0.7.0](testing/figures-of-earlier-releases.md)
- [A fourth reading of the controller's tests, and of its status query](testing/fourth-reading-of-the-controller.md)
- [The last check of 0.8.0](testing/last-check-of-0.8.md)
- [The promises of 0.8.0, and what checks each under faults](testing/promises-of-0.8.md)
- [The last check of the controllers after the round of fixes](testing/last-check-of-the-controllers.md)
- [The last check of the promises before 0.6.0](testing/last-check-of-the-promises.md)
- [Scripts of the ledger's known bugs that needed a port](testing/ledger-ported-scripts.md)
- [A second reading of moves, probes and restarts](testing/operations-review.md)
- [Scripts of the known bugs that needed a port](testing/ported-scripts.md)
- [The main job on each Python](testing/pythons.md)
- [Recording the controller with streams on real processes](testing/recording-the-streams.md)
- [0.3.0 against 0.4.0, side by side](testing/release-timing.md), 0.5.0 against 0.6.0, and 0.8.0 against 0.7.0 and the baseline
- [A second reading of the tests that changed after 0.4.0](testing/review-of-changed-tests.md)
- [A review of loosened tests, unexplained failures and ports that were made from names](testing/review-of-loosened-tests.md)
- [A review of the checker's new orders, the shortcuts for speed, and changed tests](testing/review-of-orders-and-shortcuts.md)
- [A second reading of the tests that were ported or loosened for 0.6.0](testing/review-of-ported-tests.md)
- [A second reading of the last changes to the tests of 0.8.0](testing/review-of-the-last-changes.md)
- [A second reading of the tests that changed with the machine of streams](testing/review-of-the-switch.md)
- [A second review of the judges and the changed tests](testing/second-review-of-the-judges.md)
- [A simulator and a judge for the controller on hash chains](testing/simulator-for-hash-chains.md)
- [A third reading of the tests for 0.6.0](testing/third-reading-of-the-tests.md)
- [Fault tests that script their cases](testing/no-luck.md)
- [Upgrades of running groups](testing/upgrades-of-running-groups.md)
- [Pages that disagreed, and weakened promises](testing/weakened-promises.md)
