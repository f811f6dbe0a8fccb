"""What a group's proof still covers. A set of members is a mask over the roster."""

from collections.abc import Container

from rbfoundry.controller.certificates.certificate import Certificate, Chain
from rbfoundry.core.adversary import Placement
from rbfoundry.core.families import Family, cheapest, family_of, holding_all, subsets
from rbfoundry.core.pairs import Pairs, touching
from rbfoundry.core.protocol import mask

OUTSIDE = "more members or links are down than the proof allows: members may deliver different sets"
UNCOVERED = "part of a site or unit is down, so the proof does not cover the rest of it: "
OF_THE_MARGIN = OUTSIDE, UNCOVERED  # how the warnings begin that are normal for a moment at a start


def cover(links: set[tuple[int, int]], most: int) -> int:
    """A mask of the fewest members that touch every one of `links`. It need not be the least past `most`."""
    if not links:
        return 0
    ends = [end for link in sorted(links) for end in link]
    busiest = max(ends, key=ends.count)
    neighbours = {end for link in links if busiest in link for end in link} - {busiest}
    # Either it is among them, or all its neighbours are.
    best = 1 << busiest | cover({link for link in links if busiest not in link}, most - 1)
    if 1 < len(neighbours) < min(best.bit_count(), most + 1):
        rest = {link for link in links if neighbours.isdisjoint(link)}
        other = sum(1 << end for end in neighbours) | cover(rest, most - len(neighbours))
        best = min(best, other, key=int.bit_count)
    return best


def allows_cut(placement: Placement, cut: Pairs) -> bool:
    """No message to or from a faulty member need arrive, so its links may be down too."""
    return not (cut and cut & ~placement.cut & ~touching(placement.faulty))


def left_before_closing(chain: Chain, closed: int, running: int, down: Container[str]) -> dict[str, int]:
    """For each member whose key is gone, the faults that are left in the open epochs which have that key."""
    gone, left = chain.gone(running), dict[str, int]()
    for epoch in (each for each in chain.after(closed - 1) if each.number < running):
        if names := [member.name for member in epoch.members if member.key in gone]:
            up = mask(at for at, name in enumerate(epoch.names) if name not in names and name not in down)
            count = Margin(epoch).faults_left(up)
            left |= {name: min(count, left.get(name, count)) for name in names}
    return left


class Margin:
    """Counts only the fault models, or the placements, in which the known `liars` lie.

    A placement must also allow for the pairs that are known to be `cut`.
    """

    def __init__(self, certificate: Certificate, liars: int = 0, cut: Pairs = 0) -> None:
        self.certificate, self.liars, self._n = certificate, liars, certificate.n
        self.cut = cut
        self._everyone = (1 << self._n) - 1
        lying = liars if self._n > 2 else 0  # a pair runs a liar as a crasher
        allowed = [model.f for model in certificate.models if model.liars >= lying.bit_count()]
        self._most_faults = min(max(allowed, default=lying.bit_count() - 1), self._n - 1)
        self._placements: Family = 0
        if certificate.layout:
            placements = (one for one in certificate.adversary.placements if not lying & ~one.liars)
            faulty = (one.faulty for one in placements if allows_cut(one, cut))
            self._placements = family_of(faulty, self._n)
        self._may_fail = subsets(self._placements, self._n) if self._placements else 0

    def faults_left(self, up: int) -> int:
        """How many more members may fail, whichever they are. It is negative if too many have."""
        up &= ~self.liars
        if not self._placements:
            return self._most_faults - (self._everyone & ~up).bit_count()
        too_many = holding_all(self._everyone & ~up, self._n) & ~self._may_fail
        return int(cheapest(too_many, [up >> at & 1 for at in range(self._n)])[0]) - 1

    def uncovered(self, up: int) -> int:
        """The fewest members that are up, and yet must count as faulty for the faults to be a placement."""
        if not self._placements:
            return 0
        up &= ~self.liars
        return up & cheapest(holding_all(self._everyone & ~up, self._n) & self._placements, [1] * self._n)[1]
