"""Which nodes are faulty, as choices in a logic program."""

from rbfoundry.recheck.program import FALSE, TRUE, Program
from rbfoundry.recheck.reader import ranks
from rbfoundry.recheck.wiring import Wiring


def choose_nodes(program: Program, wiring: Wiring, most: int) -> list[int]:
    """A literal for each node, of which at most `most` are true, and those come first in their class.

    Permuting a class of interchangeable nodes maps runs to runs, so every placement has a twin in which each
    class starts with its liars, followed by its crashers.
    """
    chosen = [FALSE] * wiring.n
    for members in wiring.classes:
        earlier = TRUE
        for node in list(ranks(members))[:most]:
            earlier = chosen[node] = program.choice(earlier)
    program.forbid(program.at_least(chosen, most + 1))
    return chosen


def nodes_in(solution: set[int], by_node: list[int]) -> int:
    """The set of nodes whose choice is true."""
    return sum(1 << node for node, choice in enumerate(by_node) if choice in solution)
