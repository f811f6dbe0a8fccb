# Evidence that a reviewer can finish

## The problem

The exported Spin model finished for 3 of 12 records, and for none of nine nodes or more. A reviewer needs a claim that
a stock tool decides, and a reason to believe that the claim is about the protocol.

## One formula, with no refinement

| Way to rule out sends that only justify each other | |
|---|---|
| Export the circles that a lazy solver forbade | Not built. A solution would not be a violation, the formula would depend on a solver's run, and finding the circles took up to 33 s. |
| Unroll as many rounds as a cycle has sends | Not built. It copies the formula once for each send. |
| **Order the sends of each cycle** | Exact, and at most about 81,000 clauses for a record with liars. |

I expected orders to be hard for a solver. Debian's CaDiCaL took at most 2 s on a record, probably because the dominance
arguments had already made the program small. Its weak spot is large irregular quorums: an all-vote protocol at n=16 took 13 s and
33 MB of proof. Transitivity is cubic, so cycles of more than 200 facts get no CNF.

The CNF is a generic translation of the re-checker's logic program, so there is one encoding and one argument, and each
export checks clingo's answer with a second solver. The price is that it is not a third reading of the definition.
(The re-check has [since moved to CaDiCaL](recheck-lost-solutions.md), and the two now share their clauses for counts.)

## Shipping the encoder

A bare `claim.cnf` cannot be tied to `protocol.rbp`, and editing the protocol would change nothing. So the folder holds
the encoder's six source files, which need only Python's own library, and the script encodes the text again.

## Proofs

Neither Debian nor conda-forge had a package named drat-trim, and a search of Debian's found no other DRAT checker. The
script therefore always runs `cadical --check`, which checks each learned clause and costs about three times the solving,
and it uses drat-trim if that is installed. drat-trim, built from its repository, accepted the proofs of all 32 records.

| Solver in python-sat | Hardest record | Proof | drat-trim |
|---|---|---|---|
| **CaDiCaL 1.9.5** | 3.5 s | 10 MB | 2.4 s |
| CaDiCaL 1.5.3 | 2.9 s | 11 MB | 2.2 s |
| Glucose 4 | 4.0 s | 12 MB | 4.5 s |

These are single runs, and the solvers are about equal. python-sat is used through its public classes only.
