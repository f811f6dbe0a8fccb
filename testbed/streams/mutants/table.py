"""The table of mutants, and the classes whose methods they patch."""

from typing import NamedTuple


class Mutant(NamedTuple):
    case: str  # empty if no run is known to catch it
    patches: tuple[tuple[str, str, str], ...]  # the method, the piece, and what replaces it


MUTANTS = {}


def add(name, case, *patches):
    MUTANTS[name] = Mutant(case, tuple(zip(patches[::3], patches[1::3], patches[2::3], strict=True)))


OPENING, LISTING, SIGNING = "starting.opening:Opening.", "listing:Listing.", "signing:Signing."
VOTING, VOUCHING, CONFIRMING = "votes.voting:Voting.", "vouching:Vouching.", "confirming:Confirming."
FORGETTING, PULLING, CHANGING = "forgetting:Forgetting.", "bodies.pulling:Pulling.", "changing:Changing."
CONTEXT, SKIPPING, BACKLOGS = "context:Context.", "bodies.skipping:Skipping.", "backlogs:Backlogs."
PAST = "starting.past:Past."
RECEIPTS, KEEPING = "reading.receipts:Receipts.", "reading.keeping:Keeping."
SALVAGING = "salvaging:Salvaging."
