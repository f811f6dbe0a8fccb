"""Lists where the faulty nodes can be. The accounts count the same placements by another method.

For a group size, two shortcuts are sound. Swapping two nodes that no set in the file tells apart maps runs to
runs, so only the numbers of Byzantine and crashing nodes in each such class matter. With `next`, every node
is its own class. And a violation involves at most two nodes: any other correct node can be called faulty and
go on as before, which only removes obligations. So when f is at most n - 2, only placements that use every
fault are tried.

On a network neither holds. Two nodes of one role may be in different sites, so faults on the first members of
each role may be no placement at all. And the node that is left out may be in the failing site, so a small
placement can show a violation that no larger one does. The checker therefore starts from the real placements.
Of those with the same `uniform` flag, the same cut pairs and the same numbers of each kind of faulty node in
each class, it keeps one, and it skips no other. A cut pair's ends are correct in all of those, so the swaps
that turn one into another need move no end. Each placement carries its own flag, since several fault models
share one search, and each cut pair has a weight in the accounts. `steps` and `delay` are worked out for every
placement with a correct origin, with no reduction.
"""

from array import array
from functools import lru_cache
from itertools import product
from typing import NamedTuple

from rbfoundry.core.accounts import tally_placements
from rbfoundry.core.adversary import Adversary, Placement
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import MAX_NODES, Model
from rbfoundry.core.pairs import ROW_BITS
from rbfoundry.core.protocol import ORIGIN, mask, ranks

MAX_PLACEMENTS = 1_000_000
_LIARS = (1 << MAX_NODES) - 1


class TooLargeError(InputError):
    """A check that is refused before it starts."""


@lru_cache(maxsize=64)
def placements(classes: tuple[int, ...], model: Model, *, only_full: bool) -> "array[int]":
    """Pairs of masks, liars then crashers: one for each way to share the faults among `classes`.

    With `only_full`, every fault that the model allows is used. The search starts from the end of the list,
    where the origin is correct and a counterexample is cheapest to find.
    """
    if (count := tally_placements(classes, model, only_full=only_full).states) > MAX_PLACEMENTS:
        raise TooLargeError(
            f"{model.fault} has {count:,} different placements here: the limit is {MAX_PLACEMENTS:,}"
        )
    # Each placement is one word, since a million tuples would take more memory than most searches.
    partial, room = array("Q", [0]), model.n
    for part in classes:
        members = ranks(part)
        firsts = [mask(members[:count]) for count in range(len(members) + 1)]
        room -= len(members)
        additions = {}  # by the numbers of liars and crashers that are placed so far
        for liars_left, crashes_left in product(range(model.liars + 1), range(model.crashes + 1)):
            fewest = liars_left + crashes_left - room if only_full else 0
            additions[model.liars - liars_left, model.crashes - crashes_left] = [
                firsts[lying] | (firsts[lying + crashing] ^ firsts[lying]) << MAX_NODES
                for lying in range(min(liars_left, len(members)) + 1)
                for crashing in range(max(0, fewest - lying), min(crashes_left, len(members) - lying) + 1)
            ]
        grown = array("Q")
        for placed in partial:
            for more in additions[(placed & _LIARS).bit_count(), (placed >> MAX_NODES).bit_count()]:
                grown.append(placed | more)
        partial = grown
    ordered, at_origin = array("Q"), ORIGIN | ORIGIN << MAX_NODES
    for origin in (ORIGIN, ORIGIN << MAX_NODES, 0):
        ordered.extend(placed for placed in partial if placed & at_origin == origin)
    return array("I", ordered.tobytes())


class Listed(NamedTuple):
    """Pairs of masks as above, how many of the first are uniform, and each one's cut, if any has one."""

    faulty: "array[int]"
    uniform: int
    cuts: bytes = b""


@lru_cache(maxsize=64)
def listed_placements(classes: tuple[int, ...], adversary: Adversary) -> Listed:
    """The adversary's own, but only one of those that a swap within `classes` turns into each other.

    They must have the same cut. Its ends are correct in both, so the swap need move none of them.
    None is left out for being smaller than another: journal/networks/placements.md says why.
    """
    groups = [part for part in classes if part & part - 1]
    alone = ~sum(groups)
    kept: dict[tuple[int, ...], Placement] = {}
    for placement in adversary.placements:
        liars, crashers, uniform, cut = placement
        shares = [(faulty & part).bit_count() for part in groups for faulty in (liars, crashers)]
        kept.setdefault((uniform, cut, liars & alone, crashers & alone, *shares), placement)
    ordered = sorted(kept.values(), key=_place_in_list)
    pairs = array("I", [nodes for each in ordered for nodes in (each.liars, each.crashers)])
    cuts = [each.cut.to_bytes(ROW_BITS**2 // 8, "little") for each in ordered] if adversary.cuts_links else []
    return Listed(pairs, sum(placement.uniform for placement in ordered), b"".join(cuts))


def _place_in_list(placement: Placement) -> tuple[int, ...]:
    """The search starts from the end, and a counterexample with few faults is the easiest to follow."""
    liars, crashers, uniform, cut = placement
    return -uniform, -(liars & ORIGIN), -(crashers & ORIGIN), -placement.faulty.bit_count(), -cut.bit_count()
