# An export could lack its CNF or its proof

Status: fixed

Found by a reading of the manual's limits.

**How it showed.** There was no CNF if over 200 sends and locks depended on each other, and no `proof.drat` after 30 s, whatever `--time` said.

**Cause.** A cycle was ordered pair by pair, which takes a third of its cube in clauses. The proof had a limit of its own.

**Fix.** A larger cycle gets binary places, so there is always a CNF. The proof gets all of `--time`. Some formulas have no short proof, so an export that runs out of that still says that it has none.

**Test.** tests/recheck/test_cnf.py has a cycle of 224, and compares both orders with the re-checker.

**Cost.** An export of a hard claim takes up to `--time`. Binary places for all cycles made the known answers six times slower, so small cycles keep their pairs.
