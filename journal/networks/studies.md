# Studies, advice, and the approver's page

A trial with eight groups left four with no answer and no usable next step. A refusal offered links between single controllers, unpriced and untried, and each what-if question took a copied network file.
All times here are from a shared machine with three times more work than cores, so compare the CPU-seconds.

## No inversion

Two searches differ by luck, so a variant with one more link can come out dearer than the group as it is. A planner would then drop the wrong link.

| Option | Result |
|---|---|
| Ask each variant by itself | 65 inversions among 405 variants of 40 groups. The atlas prices only plans with the same placements, and only those that it had when a request began |
| Ask poorer variants first, and start richer ones from their plans | Not built. Each level of a chain waits for a whole search. It also leaves the opposite error, where a link seems to save money although no plan uses it |
| Pass the poorer plans as installed ones | Not built. An installed plan stays unless another is 5% cheaper, and there can be only one for each origin |
| Copy the poorer variant's figures | Not built. They would not have been proven for the row that shows them |
| **Ask all at once, then offer each variant the others' cheaper plans, until none is left** | No inversion in 4,057 variants. The offers took 59 jobs and 41 s, beside 2,001 s of search and proofs |

The last needs no order of variants. A plan is offered wherever it fits the links and its faults cover the other's, and the cluster proves it there. Prices only fall, so it ends.

## Asking less

`python -m benchmarks.study --workers 4 --seed 1` has 400 groups of 49 designs. It took 530 s, and 1,690 CPU-seconds, of which the workers had 1,400 and the command 116. So 32 cores could not need less than 53 s.

| Step | Variants left |
|---|--:|
| All, with the suggestions | 4,057 |
| Not ruled out by a theorem, which the command applies itself | 2,313 |
| Requests, once equal variants are asked once, with the offers and the tries for advice | about 380 |

Equal variants are found by a cheap order of the sites, and not by each origin's canonical digest, which takes milliseconds for each. A miss costs only a request, since the cluster still shares the search.
A study's requests have no live run. `fleet` makes one for the variant that is chosen. What that saves was not measured by itself.

The first version of the benchmark had mostly plain rings, where 53% of the variants were impossible and so cost nothing. Its networks are denser now, and 43% are.
The example of eight groups takes 8 s on three workers from an empty ledger, and 3.6 s again.

## The cheapest purchase

Trying sets of links in the order of their rent needs thousands of tests once five of 21 links are needed. A failing set is grown instead, until nothing more can be added, and a MaxSAT solver finds the cheapest set that lies within no such set.
Controllers go through the same search. A quoted link that replaces another may be the worse one, so it is never used to grow a set.

| Group | Tests | CPU-seconds | Answer |
|---|--:|--:|---|
| Five sites of two on a ring; 3 crash, 2 lie or a site is lost | 24 | 0.1 | 3 links |
| The same, by controllers | 608 | 5.5 | 5 controllers |
| Eight sites of two on a chain; the same faults | 481 | 9.2 | 5 links |
| Six sites of two on a ring, within 15 ms | 428 | 19.3 | 3 links |
| The same, by controllers | 1,030 | 18.4 | None |

What stands in the way is the theorems themselves, at 7 ms for each origin with no hot spot, and that the search for one kind of change runs in one process. Groups of one design each repeat it, since their rents differ.

## The strongest faults

The earlier search changed one term at a time. It suggested "crash:3 or crash:2", and never reached "byzantine:1 or crash:2" from "byzantine:2". Now a model that fails is replaced by all that are just milder, and covered ones are left out.
A wrong guess was that a covered model can be forgotten: `crash:3` covers the loss of a site of three, which was then lost when `crash:3` failed. A comparison with all subsets of six models showed that.

A refusal uses the same search. Its suggestions are stronger, and slower on the largest requests: 5.1 CPU-seconds in place of 1.6 with 15,000 placements, and 0.1 in place of under 0.05 for eight nodes.

## Writing a change back

| Option | Why not |
|---|---|
| A side file of accepted changes | The workbook would no longer describe the fleet |
| Load and save the workbook with openpyxl | It drops charts and the saved results of formulas, and the reader refuses a formula with no result |
| **Set the cells in the sheet's XML, and copy every other part** | Chosen, at about 50 lines |

No edit is trusted. The inventory is read again, and each accepted group must have the digests of the variant that was proven. That caught the first version, which wrote "-" for a new controller's limit on delay, and the reader takes that for no limit.

## Where a study runs

Over the API a study is a task in one coordinator's memory, with one batch in the ledger. Storing the study too would add a record, a format and a takeover, to save only the sending of it again.

## The approver's page

The page belongs to a proposal, and not to the dossier, since only before an apply is there a proposed plan beside an installed one. It is a command of its own, because the next stronger faults need a search and a dry run should stay quick.
That search is a study, so stronger faults that are impossible come with the changes that they would take. For the example of eight groups the page has 2,300 words outside the appendix, and prints as one sheet for each.
