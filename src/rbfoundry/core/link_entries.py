"""What the entries under `links` in a network file add up to. Knows nothing of TOML.

Each pair of nodes belongs to the last entry that names it.
"""

from collections import defaultdict
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

from rbfoundry.core.errors import InputError
from rbfoundry.core.network import Link, Span
from rbfoundry.core.pairs import Pairs, between


class End(NamedTuple):
    """A node, or all the nodes of a site. A site with one node is the same end as that node."""

    site: str
    nodes: int


class Entry(NamedTuple):
    """`place` names it in an error. An absent link is None.

    It `states_its_way` if it has `via`, even an empty one, or `circuits`.
    """

    place: str
    ends: tuple[End, End]
    link: Link | None
    via: tuple[str, ...] = ()
    circuits: int = 1
    states_its_way: bool = False

    @property
    def number(self) -> str:
        """Its place, once `links` has been named."""
        return self.place.removeprefix("links, ")

    @property
    def sites(self) -> tuple[str, ...]:
        """From one end to the other."""
        return self.ends[0].site, *self.via, self.ends[1].site

    @property
    def is_span(self) -> bool:
        return self.link is not None and not self.via and self.ends[0].site != self.ends[1].site

    @property
    def way(self) -> tuple[str, ...]:
        """Its sites, whichever end was written first."""
        return min(self.sites, self.sites[::-1])


class Standing(NamedTuple):
    """An entry with all the pairs that it names, and those that no later entry has taken from it."""

    entry: Entry
    named: Pairs
    owned: Pairs


def standings(entries: Sequence[Entry]) -> list[Standing]:
    """In the file's order."""
    found, taken = [], 0
    for entry in reversed(entries):
        named = between(entry.ends[0].nodes, entry.ends[1].nodes)
        found.append(Standing(entry, named, named & ~taken))
        taken |= named
    return found[::-1]


def dependencies(listed: Sequence[Standing]) -> tuple[tuple[Span, ...], dict[str, Pairs]]:
    """The spans, and the pairs that are routed through each site. Raises InputError if a route lacks a span.

    Where several spans join two sites, the file does not say which one a route takes, so it depends on all.
    """
    spans = _spans(listed)
    joined = {frozenset(entry.sites) for entry, _ in spans}
    carried: dict[frozenset[str], Pairs] = defaultdict(int)
    transits: dict[str, Pairs] = defaultdict(int)
    for route, _, owned in (each for each in listed if each.entry.via and each.owned):
        for site in route.via:
            transits[site] |= owned
        for one, other in pairwise(route.sites):
            if (hop := frozenset((one, other))) not in joined:
                raise InputError(
                    f"{route.place}: the route needs a span between {one} and {other}: "
                    "add an entry between them that has no `via`"
                )
            carried[hop] |= owned
    found = (
        Span(entry.way, entry.circuits, owned | carried[frozenset(entry.sites)]) for entry, owned in spans
    )
    return tuple(found), dict(transits)


def _spans(listed: Sequence[Standing]) -> list[tuple[Entry, Pairs]]:
    """The spans that no later entry has replaced, each with the pairs that it links."""
    last = {frozenset(entry.ends): entry for entry, _, _ in listed}
    return [
        (entry, owned)
        for entry, named, owned in listed
        if entry.is_span
        if owned or (not named and last[frozenset(entry.ends)] is entry)
    ]


def require_no_shortcut(listed: Sequence[Standing]) -> None:
    """Raises InputError if a route is quicker than its spans together.

    Each span's delay was rounded up, so a route may be 1 ms quicker for each span after its first. Where
    several spans join two sites, it may take the quickest.
    """
    delays: dict[frozenset[str], list[int]] = defaultdict(list)
    for span, _ in _spans(listed):
        if span.link:
            delays[frozenset(span.sites)].append(span.link.delay)
    for route, _, owned in listed:
        if not (route.via and route.link and owned):
            continue
        hops = [min(delays[frozenset(hop)]) for hop in pairwise(route.sites)]
        if route.link.delay < (least := sum(hops) - len(route.via)):
            raise InputError(
                f"{route.place}: the route takes {route.link.delay} ms, which is quicker than its spans "
                f"({' + '.join(map(str, hops))} ms): expected a delay of at least {least}, or quicker spans"
            )


def require_no_clash(listed: Sequence[Standing]) -> None:
    """Raises InputError if a later entry would silently replace what an earlier one says of the same link.

    A later entry may remove a link, make it worse where two entries cross, or be an exception: one that names
    only some of the earlier entry's pairs, and leaves it others. An exception to a route must state its way,
    or a mere change of its figures would turn it into a span that outlasts the sites on the route.
    """
    same_ends: dict[frozenset[End], Entry] = {}
    for entry, _, _ in listed:
        earlier = same_ends.get(ends := frozenset(entry.ends), entry)
        if entry.link and _figures(earlier) != _figures(entry):
            raise _clash(earlier, entry)
        same_ends[ends] = entry
    owners = [(index, each) for index, each in enumerate(listed) if each.owned and each.entry.link]
    for index, later in owners:
        for earlier, named, owned in listed[:index]:
            is_exception = owned and not later.named & ~named
            if named & later.owned and not is_exception and _promises_more(later.entry, earlier):
                raise _clash(earlier, later.entry)
            if named & later.owned and earlier.via and not later.entry.states_its_way:
                raise InputError(
                    f"{later.entry.place} takes pairs from the route of {earlier.number}, but does not say "
                    "which way they go: repeat the route's `via`, or write via = [] for a fibre of their own"
                )


def doubt_about_spans(listed: Sequence[Standing]) -> str:
    """Why the spans cannot be counted, if an exception to one may be the same fibre with other figures."""
    spans = [each for each in listed if each.entry.is_span]
    for index, (later, pairs, owned) in enumerate(spans):
        for earlier, named, _ in spans[:index] if owned and not later.states_its_way else ():
            if named & owned and named & ~pairs:
                return (
                    f"{later.place} takes pairs from the span of {earlier.number}. If it is a fibre of its "
                    "own, say so with circuits = 1. If it is the same fibre, keep one entry, with the worse "
                    "figures"
                )
    return ""


def _figures(entry: Entry) -> tuple[Link | None, tuple[str, ...], int]:
    return entry.link, entry.way, entry.circuits


def _promises_more(entry: Entry, than: Entry) -> bool:
    if entry.link is None or than.link is None:
        return entry.link is not None
    is_better = entry.link.price < than.link.price or entry.link.delay < than.link.delay
    return is_better or entry.way != than.way or entry.circuits > than.circuits


def _clash(earlier: Entry, later: Entry) -> InputError:
    return InputError(
        f"{earlier.place} is overridden by {later.number}, which has other figures "
        "for the same link. Links work both ways, so keep one entry, with the figures of the worse "
        "direction, and give it `circuits` if there are several fibres. An exception for some nodes goes "
        "after the wider entry"
    )
