"""Which nodes are faulty, as SAT variables."""

from itertools import pairwise

from rbfoundry.recheck.reader import ranks
from rbfoundry.recheck.wiring import Wiring
from testbed.circuit import FALSE, Circuit


def choose_nodes(circuit: Circuit, wiring: Wiring, most: int) -> list[int]:
    """A literal for each node, of which at most `most` are true, and those come first in their class.

    Permuting a class of interchangeable nodes maps runs to runs, so every placement has a twin in which each
    class starts with its liars, followed by its crashers.
    """
    chosen = [FALSE] * wiring.n
    for members in wiring.classes:
        front = list(ranks(members))[:most]
        for node in front:
            chosen[node] = circuit.variable()
        for earlier, later in pairwise(front):
            circuit.require(chosen[earlier], -chosen[later])
    circuit.require(-circuit.at_least(chosen, most + 1))
    return chosen
