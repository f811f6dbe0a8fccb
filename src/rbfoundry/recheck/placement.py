"""Which nodes are faulty, as choices in a logic program or as a list."""

from itertools import combinations_with_replacement
from math import comb

from rbfoundry.recheck.program import FALSE, TRUE, Program
from rbfoundry.recheck.reader import Faults, Listed, Placement, ranks
from rbfoundry.recheck.wiring import Wiring

# A violation speaks of the origin and of at most two nodes' deliveries.
NODES_IN_A_VIOLATION = 3


def needs_every_fault(wiring: Wiring, faults: Faults) -> bool:
    """Whether it is enough to look at runs that use every allowed fault (step 10 of the proof)."""
    return wiring.n >= faults.total + NODES_IN_A_VIOLATION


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


def _with_more(wiring: Wiring, chosen: int, count: int) -> list[int]:
    """Each way to add `count` nodes to `chosen`, every one the first of its class that is not yet in it."""
    ways = []
    for classes in combinations_with_replacement(wiring.classes, count):
        nodes = chosen
        for members in classes:
            free = members & ~nodes
            nodes |= free & -free
        if nodes.bit_count() == chosen.bit_count() + count:
            ways.append(nodes)
    return ways


def _first_in_class(wiring: Wiring, one: Placement) -> Placement:
    """The placement's twin in which each class starts with its liars, followed by its crashers."""
    if one.cut and one.cut not in wiring.cuts:
        raise ValueError("the classes were formed without this placement's cut")
    liars = faulty = 0
    for members in wiring.classes:
        if one.faulty & members:
            nodes = [1 << node for node in ranks(members)]
            liars |= sum(nodes[: (one.liars & members).bit_count()])
            faulty |= sum(nodes[: (one.faulty & members).bit_count()])
    return one._replace(liars=liars, faulty=faulty)


def standing_for(wiring: Wiring, placements: tuple[Placement, ...]) -> list[Placement]:
    """The twins of all these placements (step 11 of the proof). A twin need not be a real placement."""
    return sorted({_first_in_class(wiring, one) for one in placements})


def full_placements(wiring: Wiring, faults: Faults | Listed, most: int) -> list[Placement] | None:
    """Those that use every fault, in the order within classes that `choose_nodes` keeps.

    It is None if they are not enough to look at, or might be more than `most`. A list is always enough.
    """
    if isinstance(faults, Listed):
        return standing_for(wiring, faults.placements)
    liars, crashes, classes = faults.liars, faults.crashes, len(wiring.classes)
    if not needs_every_fault(wiring, faults):
        return None
    if comb(classes + liars - 1, liars) * comb(classes + crashes - 1, crashes) > most:
        return None
    return [
        Placement.of(lying, faulty, faults.uniform)
        for lying in _with_more(wiring, 0, liars)
        for faulty in _with_more(wiring, lying, crashes)
    ]


def nodes_in(solution: set[int], by_node: list[int]) -> int:
    """The set of nodes whose choice is true."""
    return sum(1 << node for node, choice in enumerate(by_node) if choice in solution)
