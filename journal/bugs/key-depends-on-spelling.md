# Near the bound on a key's work, one spelling gets a key and another is refused

Status: fixed

Rank 3. Found by a reading of the project's own records.

**How it showed.** 27 roles of one node each form cycles of lengths 2 to 7. With the roles in one order the file got a key. In the reverse order it was refused
as bad input. No file got a wrong key.

**Cause.** One search found the symmetries and the least labelling together, trying tied roles in the file's order. The sooner it met a low certificate or
a symmetry, the more branches it could cut.

**Fix.** There are two searches, and each counts only what no spelling can change. The labelling that wins is the same, so no key changes.

| Search | What it follows | What it counts |
|---|---|---|
| For all symmetries | Of a node's children, the fewest that look alike. Nothing found elsewhere cuts a branch, except a symmetry | Each node once for all its mirror images. A node is no mirror image exactly if its first leaf is new |
| For the least labelling | The lowest certificate first, and one child of each orbit of the exact stabiliser | Every node that it makes. The old search had to make those too, in any spelling |

**What failed.** Trying the lowest certificate first among siblings only. Five spellings of that file took 4.9 to 5.0 million steps, all over the bound, and
ties still went by the file's order. A higher bound only moves the edge.

**Cost.** The first search refines every tied role, where the old one stopped after two in a long ring. It may count 16 million steps, and takes more than it counts.
Of 601 random files that were made to be hard, in three spellings each, none had two outcomes or another key than before. 40 that had been refused in some spelling
get a key. One that had got a key is refused: 403 rules over rings of 31 roles. Its saved key would stand, like [any older one](upgrade-audit-disputes.md), and `export` takes it. The slowest
took 4 s. A bound of 64 million would keep such rings, but a leader could then vet a verdict for longer than its sender waits. A file with no ties costs nothing more.

**Tests.** In [test_key_bound.py](../../tests/language/test_key_bound.py): `test_every_spelling_gets_a_key_if_one_does`,
`test_all_spellings_are_refused_below_the_same_bound` and `test_symmetric_files_keep_the_keys_of_0_4_0`.
