# One value for the group, its faults and its links

## The problem

A request was a group size and a list of threshold models, and the ledger named it by a string that fourteen lines sliced apart. A request on a network adds
sites, links, domains and an origin. The value that replaces the string has to serve one search, one scheduler and one ledger. Alike origins must share a search,
a new tariff must need no new proof, and stored verdicts, keys and jobs of threshold requests must keep their bytes.

## What a proof depends on

A verdict needs the placements over ranks and nothing else. That is `Adversary`. It has to be stored in every verdict and sent in every shard's job.

| Option | `ring-15`, 321 placements | `crash:8` on 16 nodes, 39,203 | Why not, or why |
|---|---|---|---|
| The list of placements | 1,907 bytes of msgpack | 234,837 | Equal values would mean equal faults, but a verdict would grow with the placements. |
| The terms, with each unit as a mask | 76 | 51 | Chosen. Listing takes a millisecond, or 0.1 s at the limit, and is cached. Two spellings are unequal values, so keys and digests are taken over the list. |
| More fields on `Model` | | | Every stored record would change its bytes, and 39 files that read `liars` and `crashes` would take a plan for a threshold protocol. Not built. |

msgspec cannot decode a union of two dataclasses, but it can tell an object from an array. So `Adversary` is a named tuple, a field can have the type
`Model | Adversary`, and a `Model` is stored as before. `Verdict.model` became a property that raises for a plan. Code that knows only thresholds still
type-checks, and fails loudly if it ever meets one.

The 981 threshold checks of the known answers and records give the same JSON as release 0.5.0, the build's name aside: the same keys, accounts, traces and 122,151 states.
Three alternating runs took 1.03, 1.27 and 1.19 CPU seconds against 1.26, 1.37 and 1.11, on a busy machine.

## What a search depends on

`Problem` holds only text: the faults, the network file and the ranks. The re-checker must read the file itself, so the text has to travel anyway, and a parsed
copy beside it could only disagree with it.

Its digest is that of a canonical labelling of the links and placements with the origin fixed. The alternative was a search for a renaming between each pair of origins.
That finds alike origins within one request, but gives no name under which the ledger could find another group of the same design. With a digest, both are one comparison,
and the labelling gives the renaming. A second digest leaves the links out, and finds proofs across tariffs. A digest takes 3 to 5 ms for the example networks, and took 1.4 s for the
worst that was tried, a grid of sites and vendors with 25,689 placements.

The labelling is the one that keys already used, moved into `core`. Nodes that can swap places are first merged into one vertex, or a threshold model on one site would
have 15! equal labellings to rule out. Refining by counts over pairs of nodes would have been cheaper than refining by whole placements. It was dropped on paper: in a design such as
an affine plane every pair has the same counts, so nothing would ever be refined. That plane is now a test.

## Listing placements

Growing a set of placements by every subset of every unit takes 32,768² steps for `byzantine:2` over one unit of 15 nodes, nearly all of them repeats. A family of sets of
16 nodes is instead one integer of 65,536 bits, and one shift adds a node to every set. The liars' family and the crashers' are built that way, and only their product is listed,
which stops at the limit.

The standard TOML reader keeps every prefix of a dotted key, so by calculation one key of 30,000 parts, well inside the limit of 65,536 bytes, would take gigabytes. The reader refuses a key of over 100 parts first.
