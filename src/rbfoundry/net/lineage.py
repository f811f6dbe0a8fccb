"""Which ledger a list of addresses stands for, when the replicas on it name several.

That happens after a restore, if machines of the ledger before it come back or a replica starts on its earlier
folder. Pure: `directory.py` does the asking.
"""

from collections.abc import Mapping, Sequence

from rbfoundry.ledger.disk import QUORUM, birth_of
from rbfoundry.net.layout import Address
from rbfoundry.net.ledger_wire import Whereabouts


def choose(listed: Sequence[Address], said: Mapping[int, Whereabouts], used: Whereabouts | None) -> str:
    """The youngest ledger that has not lost three of its addresses to others. Empty if there is none.

    `said` has the answers from the listed addresses. The ledger that a process has `used` so far yields only
    to one that accounts for three replicas, so a stray disk or two cannot take the process away from it.
    """
    known = [*said.values(), *filter(None, [used])]

    def answering(ledger: str) -> set[int]:
        return {index for index, one in said.items() if one.ledger == ledger}

    def accounted(ledger: str) -> set[int]:
        moves = (move for one in known if one.ledger == ledger for move in one.moves)
        return answering(ledger) | {m.index for m in moves if m.leads(listed[m.index]) != listed[m.index]}

    left = {one.ledger for one in known if len(said.keys() - accounted(one.ledger)) < QUORUM}
    own = used.ledger if used else None
    if own in left:
        left = {ledger for ledger in left if ledger == own or len(accounted(ledger)) >= QUORUM}
    return max(left, key=lambda one: (birth_of(one), one == own, len(answering(one)), one), default="")
