# Bounding the work of a key

## The problem

A file of 897 bytes (`testbed/check/slow-key-n11.rbp`) took 53 CPU seconds to get its key. Its roles form cycles of lengths 1,
1, 1, 2, 2 and 3, and its types form cycles too. Colour refinement cannot tell cycles of different lengths apart, and the search
pruned only branches that mirror each other. That left 60 orders of the roles times 840 of the types.

Ledgers store keys, so the labelling that wins, the one with the least certificate, had to stay the same.

## Options

| Option | Why, or why not |
|---|---|
| A stronger refinement, or a library such as nauty | Either picks another labelling, and changes keys. |
| Label independent parts apart | Not built. One rule that joins the parts would defeat it. |
| A time limit | The leader and a worker could disagree about one file. |
| **Prune by the certificate's beginning, and count steps** | Kept. |

With some colours still tied, each rule is written at the lowest place that it could take. The sorted rules before the first one
that could still move begin every certificate below that node. If they already exceed the least certificate so far, the branch
cannot win. Only losers are cut, so no key changes.

## Results

| Check | Result |
|---|---|
| The file above | 0.08 s, with the same key |
| 3,000 random files of such cycles, with up to 10 roles and 7 types | The same keys as the release, and none refused |
| 60 more with up to 31 roles and 15 types | 49 get a key, and 11 are refused, each within 0.7 s |

That count of steps depended on how a file is spelled. [Two searches](../bugs/key-depends-on-spelling.md) now count the same for every spelling.

`floodable` had the same kind of fault: it solves a covering problem, which 13 liars and 8 overlapping tests make long. It got a
count of tries too.

## The limit on actions

A canonical form splits `at` sets by what each part sends, so 37 actions became over 128, which the cluster's parser refused. No
limit on files bounds that usefully: one rule can become 31. The limit is now 512, for protocols with one role a node and up to 32 nodes,
and `Canonical.readable` tells a worker when to save a failure with the engineer's own text instead.
