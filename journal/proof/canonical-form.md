# The canonical form and the cost function

## The problem

Every exhaustive check pays for a key and a cost, and ledgers store keys for good. A key must survive a long list of
rewritings, and two files with one key must behave alike, or a saved pass would answer for a protocol that nobody checked.

## The key

| Option | Why not, or why |
|---|---|
| Rewrite the syntax until nothing applies | Needs a confluence proof for every pair of rewritings. Not built. |
| Expand to what each node may do, then regroup | Chosen. Splits, order, spelling and empty roles vanish in the expansion, so only repeats and names are left. |

Names need a canonical labelling of roles and types.

| Option | Why not, or why |
|---|---|
| Try every order | 30 one-node roles have 30! orders: a 2 KB file would hang a replica. Not built. |
| nauty or bliss through a library | Their labelling may change with the version, and stored keys would silently stop matching. Not built. |
| Our own refinement with automorphism pruning, 70 lines | Chosen. Median 0.26 ms over the 945 known answers on a busy machine. The widest legal file (31 roles, 16 types, 128 rules of 8 tests) first took 20 s, spent comparing nested tuples; numbering them in order first gives the same keys in 0.9 s. |

The canonical form is itself a protocol that prints and parses. That gave the strongest test: feed the same random
messages to each node of the original and of the form, and compare the steps they may take. A pinned digest of all known
answers' keys guards stored ledgers against drift. The 945 known answers have 908 keys.

## The cost

`steps` is a worst case over placements of silent nodes, and `next` leaves no symmetry: 576 placements at n=16, f=3,
each up to 15 rounds. One placement at a time is the obvious way, and it is kept as the test's plain twin. The product
runs all placements at once, one to a bit of a Python integer, with threshold tests as bit-sliced counters. Over the known
answers that takes 0.14 ms in the median and 1.1 ms at worst, so it needed none of the native budget.

A trap: it is tempting to try only placements of exactly f nodes. A silent node no longer has to deliver, so silencing the
slowest node can shorten the run. All sizes up to f are tried.
