"""What buying and dropping do to a group's links. A variant and its sheet's edits both come from here."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from operator import attrgetter
from typing import Any, NamedTuple

from rbfoundry.fleet.inventory.networks.link_tables import Link

Entry = dict[str, Any]
"""One of a network file's `links`."""
_Spans = Mapping[frozenset[str], Link]


@dataclass(frozen=True)
class Buy:
    """The link takes the place of any between the same two sites."""

    link: Link
    words: str


@dataclass(frozen=True)
class Drop:
    """The routes over the link go with it."""

    ends: tuple[str, str]

    @property
    def words(self) -> str:
        return f"drop {' to '.join(self.ends)}"


class Line(NamedTuple):
    """A link as it `was` listed, unless it is new, and as it is `now`, unless it is gone.

    A network file's entry is kept as it was `written`, since it may name single nodes, or be absent.
    """

    was: Link | None
    now: Link | None
    written: Entry | None = None

    def entry_for(self, link: Link) -> Entry:
        figures = {"price": link.price, "delay": link.delay} if link.price else {}
        return self.written | figures if self.written else link.entry


def lines_of(entries: Iterable[Entry], homes: Mapping[str, str], links: Sequence[Link]) -> list[Line]:
    """A network's entries with the rents that `links` gives them, and then the rest of `links`."""
    lines, rest = [], list(links)
    for entry in entries:
        one, other = (homes.get(end, end) for end in entry["between"])
        figures = entry.get("price"), entry.get("delay"), entry.get("circuits", 1)
        rented = [link for link in rest if link.exists and link.pair == {one, other} and "price" in entry]
        rest = [link for link in rest if link not in rented[:1]]
        link = Link(
            (one, other), tuple(entry.get("via", ())), *figures, rented[0].rent if rented else None, True
        )
        lines.append(Line(link, link, entry))
    return [*lines, *(Line(link, link) for link in rest)]


def relinked(lines: Sequence[Line], changes: Iterable[Buy | Drop]) -> list[Line]:
    after = list(lines)
    for change in changes:
        pair = change.link.pair if isinstance(change, Buy) else frozenset(change.ends)
        for at, (_, link, _) in enumerate(after):
            if (
                link
                and link.exists
                and (link.pair == pair or (isinstance(change, Drop) and pair in link.hops))
            ):
                after[at] = after[at]._replace(now=None)
        if isinstance(change, Buy):
            offers = [line for line in after if line.now and _completes(change.link, line.now)]
            offer = min(offers, key=lambda line: line.now != change.link, default=None)
            after = [line for line in after if line is not offer]
            after.append(Line(offer and offer.was, replace(change.link, exists=True)))
    old, new = spans_in(line.was for line in lines), spans_in(line.now for line in after)
    return [line._replace(now=line.now and _carried(line.was, line.now, old, new)) for line in after]


def _completes(link: Link, offer: Link) -> bool:
    """Whether it is the offer, with any figures that the offer lacks."""
    return replace(offer, price=offer.price or link.price, delay=offer.delay or link.delay) == link


def spans_in(links: Iterable[Link | None]) -> dict[frozenset[str], Link]:
    """Where a file has several between two sites, a route may take the quickest."""
    spans = (link for link in links if link and link.exists and link.delay and not link.via)
    return {link.pair: link for link in sorted(spans, key=lambda link: -(link.delay or 0))}


def _carried(listed: Link | None, route: Link, old: _Spans, new: _Spans) -> Link:
    """The route over the new spans."""
    if all(old.get(hop) == new.get(hop) for hop in route.hops):
        return route

    def carried(figure: Callable[[Link], int | None]) -> int | None:
        if not (own := figure(route)):
            return None
        now = {hop: figure(new[hop]) or 0 for hop in route.hops if hop in new}
        if not (listed and figure(listed)):
            return max(own, sum(now.values()))
        # A listed figure is for the spans as they were. One that is below their sum has nothing to gain.
        rise = sum(now[hop] - (figure(old[hop]) or 0) for hop in now if hop in old)
        return max(1, own + rise, min(own, sum(now.values())))

    return replace(route, price=carried(attrgetter("price")), delay=carried(attrgetter("delay")))
