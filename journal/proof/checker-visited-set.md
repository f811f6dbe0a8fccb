# The visited set, its accounts, and traces without parents

## The problem

One successor function and one visited set serve a 0.3 ms check in a worker and a check of billions of states on
hundreds of machines. The target was 32 bytes a state, index included, and a pass must survive neither a hash
collision nor a lost state.

## Exact states

| Option | Bytes a state | Why not, or why |
|---|---|---|
| 64-bit fingerprints, as in TLC | 8 and slack | Collides about half the time at 5 billion states. Not built. |
| 128-bit fingerprints | 16 and slack | A shard must expand old states again after a loss, so it needs the states anyway. Not built. |
| [Tree compression](https://link.springer.com/article/10.1007/s11334-019-00341-7) (abstract read) | down to 4, by its authors | Exact, but several look-ups a state and more trusted code. Not built. |
| States in arrival order, and a 4-byte index | 18.6 to 25.5, measured | Chosen. The frontier is a suffix of the array, and a slice of it is a batch on the wire. |

The index keeps spare hash bits beside each position, so a miss seldom touches the array. It is rebuilt from the array
when it grows, so two tables are never in use at once.

The first layout took 22 bytes for Bracha at n=12, and up to 33 with the index. A lower bound on a channel's faulty
messages is needed only where a trigger can lean on another channel. With that and the second design of a state
([checker-states.md](checker-states.md)) it takes 17.

With every reduction the space is a tree, and the set finds no duplicate. A plain depth-first search would need no
memory at all. We kept the set: the earlier stages need it, the accounts are then the same everywhere, and a second
search loop would be one more thing to trust.

## States a second

The comparison with Spin needs millions of states, and Bracha now has 49, so it is made with reductions off. A tree
flatters the rate, since each state is generated once. The benchmark therefore also runs a stage with 7 transitions a
state, where Spin's model has 9.5. The states still differ: one of ours costs three fixed points.

That stage sometimes fell short of twice Spin's rate. A profile put a third of its time in the visited set, half of it in the
comparison of a duplicate, which waited on memory. The set now fetches the candidates of a whole batch ahead when most states
are duplicates, and successors are written once, by words. In alternate runs that gave 1.29 to 1.40 million states a second
against 1.02 to 1.20. The tree's rate did not change. Huge pages were our first guess, and on a busy machine they lost at n=8 (1.1
million against 1.5) and gained nothing certain at n=9.

## Accounts

The balancing function must not trust the checker's list of placements, and the ledger calls it for every pass.
Listing them again would be the same code twice, and slow with `next`. Instead a placement's checksum is a product of
one weight for each faulty node, so the sum over all placements factors, and a small recurrence over classes gives it.
The kernel tallies a placement when it *expands* its initial state, not when it makes it. None of the three bugs
planted in the listing and numbering of placements gave a wrong pass.

Both sides do use `Protocol.classes`. A bug there balances, and only the re-checker catches it.

## Traces

Parent pointers cost 4 to 8 bytes a state and die with a worker. A violating state says enough to rebuild its run,
so none are kept.

Shrinking by deleting a step and replaying takes a replay for each step, and a replay is already nearly half of a
failed check. We slice backwards from the violation instead. The first version was not short enough in two ways, both
found by a test that tries deleting each step. A run found as a totality failure could end in two different
deliveries, and was then told all the way to its final state. And nodes were helped early to do what they would have
done anyway. With both fixed, 260 of the 266 traces for known answers up to n=7 have no step to spare.
