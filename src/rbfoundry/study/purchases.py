"""Finds the cheapest links or controllers with which no theorem rules a design out. It only computes.

A MaxSAT solver proposes the cheapest purchase that is left. If the theorems rule it out, it is made better
for as long as they still do: a pair of sites gets a link that is as good as all its offers together, or a
site gets another controller. Every answer must then differ from it somewhere else.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from decimal import Decimal
from functools import cache, partial
from itertools import combinations, count
from typing import NamedTuple

from msgspec.structs import replace
from pysat.examples.rc2 import RC2Stratified
from pysat.formula import WCNF

from rbfoundry.core.errors import InputError
from rbfoundry.core.network import MAX_NETWORK_NODES
from rbfoundry.core.network_file import MAX_CIRCUITS, parse_network
from rbfoundry.fleet.inventory.networks.link_tables import Link
from rbfoundry.fleet.inventory.networks.links import is_own
from rbfoundry.language.milder import NO_FAULTS
from rbfoundry.study.designs import Add, Design, changed, lines_after, rent_of
from rbfoundry.study.pruning import is_possible
from rbfoundry.study.relinking import Buy, spans_in
from rbfoundry.study.what_ifs import assumed, buying, for_sale

MOST_ADDED = 4
"""Controllers at one site."""
MOST_ROUNDS = 200
"""The purchases that the solver proposes, and the parts of each that are tested."""
_PER_RENT, _UNQUOTED = 10**7, 10**24  # weights, beside 1 for each item

Purchase = tuple[Buy | Add, ...]
_Pair = frozenset[str]


class Cheapest(NamedTuple):
    """Unless it `is_sure`, the search gave up, and there may be a cheaper purchase."""

    purchase: Purchase | None
    is_sure: bool


def links_to_buy(design: Design) -> list[Buy]:
    """Those on offer, and for any other two sites a fibre of their own, or one more if fibres can be cut.

    The cheapest come first.
    """
    links, spans = for_sale(design), spans_in(line.now for line in lines_after(design, ()))
    for ends in combinations(design.sites, 2):
        span = spans.get(frozenset(ends))
        more = Link(ends, circuits=span.circuits + 1 if span else 1)
        is_offered = any(link.way == more.way and link.circuits >= more.circuits for link in links)
        if not is_offered and (not span or "cut:" in "".join(design.faults)):
            links.append(assumed(design, more))
    links.sort(key=lambda link: _UNQUOTED if link.rent is None else link.rent)
    return list(dict.fromkeys(buying(design, link) for link in links))


def controllers_to_add(design: Design) -> list[Add]:
    room = min(MOST_ADDED, MAX_NETWORK_NODES - sum(map(len, design.sites.values())))
    return [Add(site) for site in design.sites for _ in range(room)]


def cheapest(design: Design, goods: Sequence[Buy | Add], failed: Collection[Purchase]) -> Cheapest:
    """Of the purchases that pass and have nothing to spare, one with the fewest items that have no quote,
    and then the lowest rent. A purchase passes if it has not `failed` and no theorem rules it out.
    """
    return _Search(design, goods, failed).run()


class _Search:
    """Each item has a variable, and so has keeping what now joins a pair of sites."""

    def __init__(self, design: Design, goods: Sequence[Buy | Add], failed: Collection[Purchase]) -> None:
        self._design, self._items, self._formula = design, dict(enumerate(goods, 1)), WCNF()
        self._sites, self._is_sure, self._fresh = design.sites, True, count(len(goods) + 1)
        self._verdict = cache(partial(_judge, design))
        self._without_faults = cache(partial(_judge, replace(design, faults=NO_FAULTS)))
        self._present = defaultdict[_Pair, list[Link]](list)
        for link in (line.now for line in lines_after(design, ())):
            if link and link.exists and link.price:
                self._present[link.pair].append(link)
        self._options = defaultdict[_Pair, dict[int, list[Link]]](dict)
        for at, item in self._items.items():
            if isinstance(item, Buy):
                self._options[item.link.pair][at] = [item.link]
            elif self._items.get(at - 1) == item:  # A site's second new controller comes after its first.
                self._formula.append([at - 1, -at])
        self._offered = list(self._options)
        for pair in dict.fromkeys((*self._options, *self._present)):
            self._options[pair][next(self._fresh)] = self._present[pair]
        self._require_networks()
        self._weigh()
        self._failed = {
            frozenset(at for at, item in self._items.items() if goods[:at].count(item) <= tried.count(item))
            for tried in failed
        }
        for tried in self._failed:
            self._formula.append(self._other_than(tried))

    def _require_networks(self) -> None:
        """Each pair of sites gets one of its options, and each route its spans."""
        for options in self._options.values():
            self._formula.append(list(options))
            self._formula.extend([-one, -other] for one, other in combinations(options, 2))
            for at, links in options.items():
                for hop in (hop for link in links if is_own(self._sites, link) for hop in link.hops):
                    if (spans := self._spans(hop)) or at in self._items:
                        self._formula.append([-at, *spans])

    def _spans(self, pair: _Pair) -> dict[int, list[Link]]:
        options = self._options.get(pair, {})
        return {
            at: spans for at, links in options.items() if (spans := [one for one in links if not one.via])
        }

    def _weigh(self) -> None:
        """A span outside the group costs its rent only while it carries one of the group's routes."""
        weights = {
            at: 1 + _UNQUOTED * (isinstance(item, Add) or item.link.rent is None)
            for at, item in self._items.items()
        }
        routes = defaultdict[_Pair, list[int]](list)
        for at, links in (option for options in self._options.values() for option in options.items()):
            for hop in (hop for link in links if is_own(self._sites, link) for hop in link.hops):
                routes[hop].append(at)
        for pair, options in self._options.items():
            rents = {at: round(_PER_RENT * _rent(links)) for at, links in options.items()}
            is_always_used = all(is_own(self._sites, link) for links in options.values() for link in links)
            for at, rent in rents.items():
                if is_always_used:
                    weights[at] = weights.get(at, 0) + rent - min(rents.values())
                else:
                    weights[is_used := next(self._fresh)] = rent
                    self._formula.extend([-at, -route, is_used] for route in routes[pair])
        for at, weight in weights.items():
            if weight:
                self._formula.append([-at], weight=weight)

    def run(self) -> Cheapest:
        found: list[Purchase] = []
        for _ in range(MOST_ROUNDS):
            if (model := self._solve()) is None:
                return Cheapest(None, True)
            chosen = frozenset(model & self._items.keys())
            if (verdict := self._verdict(self._purchase(chosen))) is None:
                self._formula.append(self._other_than(chosen))
            elif not verdict:
                self._formula.append(self._beyond(model))
            elif (least := self._without_spares(chosen)) == chosen:
                return Cheapest(self._purchase(chosen), self._is_sure)
            else:
                found.append(self._purchase(least))
                self._formula.extend([*(-at for at in least), -more] for more in self._items.keys() - least)
        return Cheapest(min(found, key=self._cost, default=None), False)

    def _solve(self) -> set[int] | None:
        if not all(self._formula.hard):
            return None
        # Unless the large weights go first, the solver gets lost in the small differences between rents.
        with RC2Stratified(self._formula, exhaust=True, minz=True) as solver:
            model = solver.compute()
        return None if model is None else {at for at in model if at > 0}

    def _purchase(self, chosen: Collection[int]) -> Purchase:
        return tuple(self._items[at] for at in sorted(chosen))

    def _cost(self, purchase: Purchase) -> tuple[int, Decimal]:
        unquoted = sum(isinstance(item, Add) or item.link.rent is None for item in purchase)
        return unquoted, rent_of(changed(self._design, purchase))

    def _other_than(self, chosen: Collection[int]) -> list[int]:
        return [-at if at in chosen else at for at in self._items]

    def _beyond(self, model: set[int]) -> list[int]:
        """The ways in which an answer may differ from a purchase that is ruled out."""
        grown = list(self._purchase(model & self._items.keys()))
        ways, is_harmless = [], self._are_controllers_harmless()
        # If the links alone are too few or too slow, no number of controllers makes up for that.
        needs_links = is_harmless and self._without_faults(tuple(grown)) is False
        verdict = self._without_faults if needs_links else self._verdict
        for pair in self._offered:
            others = [item for item in grown if not (isinstance(item, Buy) and item.link.pair == pair)]
            # A site's link to itself has no circuits, and may be worse than none.
            if len(pair) == 2 and verdict(better := (*others, self._ideal(pair))) is False:
                grown = list(better)
            else:
                ways += [-at for at in self._options[pair] if at in model]
        if needs_links:
            return ways
        added = set(model)
        for at, item in ((at, item) for at, item in self._items.items() if isinstance(item, Add)):
            is_next = at not in added and (self._items.get(at - 1) != item or at - 1 in added)
            if is_harmless and is_next and self._verdict((*grown, item)) is False:
                grown.append(item)
                added.add(at)
            elif at not in added or not is_harmless:
                ways.append(-at if at in added else at)
        return ways

    def _are_controllers_harmless(self) -> bool:
        """Whether a new one has its neighbours' links, and reaches them as quickly as any link could."""
        nodes = parse_network(self._design.network)
        if any(end in nodes.nodes for entry in self._design.entries for end in entry["between"]):
            return False
        return self._design.max_delay is None or all(
            len(its) > 1 or self._design.lan["delay"] == 1 for its in self._sites.values()
        )

    def _ideal(self, pair: _Pair) -> Buy:
        """A span that the theorems like no less than any of the pair's options. They ignore prices."""
        figures = [self._at_best(links) for links in self._options[pair].values() if links]
        circuits, delay = min(MAX_CIRCUITS, max(one for one, _ in figures)), min(one for _, one in figures)
        one, other = sorted(pair)
        return Buy(Link((one, other), (), 1, max(1, delay), circuits), "")

    def _at_best(self, links: Sequence[Link]) -> tuple[int, int]:
        """Their circuits and delay. A route is as weak as its weakest span, and gains what its spans do."""
        circuits, delays = 0, []
        for link in links:
            hops = [
                [self._at_best(its) for its in self._spans(hop).values()] or [(1, 0)] for hop in link.hops
            ]
            now = spans_in(one for hop in link.hops for one in self._present[hop])
            gains = (
                (now[hop].delay or 0) - min(delay for _, delay in best)
                for hop, best in zip(link.hops, hops, strict=True)
                if hop in now
            )
            circuits += min((max(best)[0] for best in hops), default=link.circuits)
            delays.append((link.delay or 0) - sum(gains))
        return circuits, min(delays)

    def _without_spares(self, chosen: frozenset[int]) -> frozenset[int]:
        """A link that only saves rent is spare. Without any other, the solver would have come to it first."""
        for tested, part in enumerate(self._dearer_parts(chosen)):
            if tested == MOST_ROUNDS:
                self._is_sure = False
                break
            if part not in self._failed and self._verdict(self._purchase(part)):
                return self._without_spares(part)
        return chosen

    def _dearer_parts(self, chosen: frozenset[int]) -> Iterator[frozenset[int]]:
        """The largest first."""
        links = {at: item.link for at in sorted(chosen) if isinstance(item := self._items[at], Buy)}
        quoted = {at: link.rent for at, link in links.items() if link.rent is not None}
        savers = set()
        for at, rent in quoted.items():
            old = self._present[links[at].pair]
            hops = {hop for link in old for hop in link.hops}
            outside = [span for hop in hops for its in self._spans(hop).values() for span in its]
            if rent < _rent([*old, *(span for span in outside if not is_own(self._sites, span))]):
                savers.add(at)
        for size in range(len(quoted)):
            for saver in sorted(savers):
                others = [at for at in quoted if at not in savers or at > saver]
                yield from (chosen - {saver, *more} for more in combinations(others, size))


def _judge(design: Design, purchase: Purchase) -> bool | None:
    """None if the network is not valid, as with too many nodes."""
    try:
        return is_possible(changed(design, purchase))
    except InputError:
        return None


def _rent(links: Sequence[Link]) -> Decimal:
    return sum((link.rent for link in links if link.rent), Decimal())
