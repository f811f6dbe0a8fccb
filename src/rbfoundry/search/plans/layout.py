"""A problem on a network, as the tables that its searches need. Sets of nodes are masks over its ranks."""

from collections import defaultdict
from functools import cached_property, reduce
from operator import and_, or_
from random import Random
from typing import Any

from rbfoundry.core.adversary import Adversary, Placement
from rbfoundry.core.model import Model
from rbfoundry.core.network import Link
from rbfoundry.core.pairs import Pairs, listed, rows, touching
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import ORIGIN, ranks
from rbfoundry.language.obstacles import obstacles
from rbfoundry.search.nodes.net import WIDTH, Net, renumbered
from rbfoundry.search.plans._native import lib

_MOST_HOPS = 40  # on the slowest link, that a run without a limit on delay can be timed for
_MANY_PLACEMENTS = 320
_NO_LINK = Link(0, 0)  # no gate reads over it


class Layout:
    def __init__(self, problem: Problem, max_delay: int | None = None) -> None:
        """Delays are counted in ticks, which are milliseconds unless `max_delay` is too long for 16 bits."""
        network, self.adversary, self.n = problem.network, problem.adversary, problem.n
        self.signed = problem.signed
        links = [[link or _NO_LINK for link in row] for row in network.links]
        longest = _MOST_HOPS * max(link.delay for row in links for link in row)
        self.tick: int = min(max_delay or longest, longest) // lib.NEVER + 1
        self.limit: int | None = max(min(max_delay, longest) // self.tick, 1) if max_delay else None
        self.prices = [[link.price for link in row] for row in links]
        self.ticks = [[min(-(-link.delay // self.tick), lib.NEVER) for link in row] for row in links]
        self.sites = list(network.sites.values())
        self.linked = [network.neighbours(rank) | 1 << rank for rank in range(self.n)]
        self.near = [
            next(site for site in self.sites if site >> rank & 1) & self.linked[rank]
            for rank in range(self.n)
        ]

    @cached_property
    def covering(self) -> Model:
        """The threshold model with as many liars, and as many faults, as any placement."""
        liars = max(map(int.bit_count, self.adversary.liar_sets))
        return Model(self.n, liars, max(map(int.bit_count, self.adversary.faulty_sets)) - liars)

    @cached_property
    def fellows(self) -> list[int]:
        """For each node, itself and those that share a unit of failure with it."""
        units = {unit for model in self.adversary.models for term in model.terms for unit in term.units}
        return [reduce(or_, (unit for unit in units if unit >> j & 1), 1 << j) for j in range(self.n)]

    @cached_property
    def forgers(self) -> list[int]:
        """The largest sets of liars that can make a second value. To sign one, they need the origin."""
        return [liars for liars in self.adversary.liar_sets if liars & ORIGIN or not self.signed] or [0]

    @cached_property
    def placements(self) -> list[Placement]:
        return _needed(self.adversary)

    @cached_property
    def sure_of_itself(self) -> bool:
        """Whether the origin may deliver at once, since that counts only if it is correct."""
        return not any(one.uniform and one.crashers & ORIGIN for one in self.placements)

    @cached_property
    def origin_relays(self) -> bool:
        """Whether a wiring's origin may send a second signal, on hearing that others have the value.

        Against liars that says more than its broadcast only if it can crash while another node lies.
        """
        may_crash = any(one.liars and one.crashers & ORIGIN for one in self.placements)
        return not any(self.adversary.liar_sets) or (self.sure_of_itself and may_crash)

    @property
    def relays_final(self) -> bool:
        """Whether a wiring's FINAL signals are written as relays. Their locks decide nothing, yet each may
        double a proof's time. Where proofs are quick they stay, since they tell that kind from UNIQUE.
        """
        return bool(self.covering.liars) and len(self.adversary.placements) > _MANY_PLACEMENTS

    @cached_property
    def silences(self) -> list[tuple[int, Pairs]]:
        """The faulty nodes and the cut of the placements that spare the origin, in no order."""
        found = sorted({(one.faulty, one.cut) for one in self.placements if not one.faulty & ORIGIN})
        Random(0).shuffle(found)
        return found

    @cached_property
    def silent_sets(self) -> list[int]:
        return list(dict.fromkeys(faulty for faulty, _ in self.silences))

    def native_silences(self, ffi: Any) -> dict[str, Any]:
        """The fields of native/silences.h. They own its arrays, so they must live as long as it does."""
        return {
            "count": len(self.silences),
            "nodes": ffi.new("uint16_t[]", [faulty for faulty, _ in self.silences]),
            "cuts": ffi.new("uint16_t[]", [row for _, cut in self.silences for row in rows(cut)]),
        }

    @cached_property
    def enough_writers(self) -> bytes:
        """Bit `node << n | writers` says whether Theorem N3 allows these to be all that write to the node."""
        known = obstacles(self.adversary, self.signed)
        table = sum(known.enough_writers(1 << node) << (node << self.n) for node in range(1, self.n))
        return table.to_bytes((self.n << self.n) // 8 + 1, "little")

    def within_links(self, net: Net) -> Net:
        """A signal that has no link to come by is taken never to come."""

        def linked_to(node: int) -> dict[int, int]:
            return {slot: slot for slot in (0, *net.gates) if self.linked[node] >> slot // WIDTH & 1}

        heard = [linked_to(node) for node in range(self.n)]
        gates = {slot: renumbered(gate, heard[slot // WIDTH].get) for slot, gate in net.gates.items()}
        return Net(net.size, gates)


def _needed(adversary: Adversary) -> list[Placement]:
    """Without those whose every violation is one of a placement with a fault more, or a wider cut.

    A violation speaks of two nodes, of which one is the origin if that is correct. So there must be three
    nodes that could each be made worse, or two besides a correct origin. With a faulty origin, a placement
    in which only one node's delivery counts has no violation at all.
    """
    uniform_at = {(liars, crashers, cut): uniform for liars, crashers, uniform, cut in adversary.placements}

    def is_needed(liars: int, crashers: int, uniform: bool, cut: Pairs) -> bool:
        spare = 0 if (liars | crashers) & ORIGIN else 1
        if not spare and (liars if uniform else liars | crashers).bit_count() >= adversary.n - 1:
            return False
        for node in (1 << rank for rank in ranks((1 << adversary.n) - 1 & ~liars & ~spare)):
            worse = {(liars | node, crashers & ~node), (liars, crashers | node)} - {(liars, crashers)}
            spare += any(uniform_at.get((*larger, cut & ~touching(node)), -1) >= uniform for larger in worse)
            if spare == 3:
                return False
        return True

    cuts: dict[tuple[int, int, bool], list[Pairs]] = defaultdict(list)
    for (liars, crashers, cut), uniform in uniform_at.items():
        cuts[liars, crashers, uniform].append(cut)
    widest = (Placement(*nodes, cut) for nodes, some in cuts.items() for cut in _largest(some))
    return [placement for placement in widest if is_needed(*placement)]


def _largest(cuts: list[Pairs]) -> list[Pairs]:
    """Those that lie within no other."""
    holding: dict[tuple[int, int], int] = defaultdict(int)
    for index, cut in enumerate(cuts):
        for pair in listed(cut):
            holding[pair] |= 1 << index
    every = (1 << len(cuts)) - 1
    return [
        cut for cut in cuts if reduce(and_, map(holding.__getitem__, listed(cut)), every).bit_count() == 1
    ]
