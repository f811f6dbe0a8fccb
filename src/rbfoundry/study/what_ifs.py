"""Reads what-if questions, such as "buy Elton to Fenwick; survive 2 lie". Each variant's name is one."""

import re
from collections.abc import Callable, Sequence
from dataclasses import replace
from itertools import islice, product

from rbfoundry import api
from rbfoundry.core.errors import InputError
from rbfoundry.core.network_file import MAX_CIRCUITS, MAX_FIGURE, parse_network
from rbfoundry.fleet.inventory.cells import Unreadable
from rbfoundry.fleet.inventory.kinds import MAY_MEAN_A_SITE, failure_kind, fault_models
from rbfoundry.fleet.inventory.networks.files import site_key
from rbfoundry.fleet.inventory.networks.link_tables import Link, read_delay, read_rent
from rbfoundry.fleet.inventory.networks.links import site_name
from rbfoundry.study.designs import AS_IT_IS, Add, Change, Design, Require, Variant, lines_after, variant_of
from rbfoundry.study.relinking import Buy, Drop, spans_in

USUAL = ("buy each link", "drop each link")
MOST_VARIANTS, LONGEST = 200, 1000
"""Of one group, and the characters of one question."""
_EXAMPLES = (
    '"buy A to B", "buy A to B at price 10, 5 ms, rent 400", "drop A to B", "add a controller at A", '
    '"survive 2 lie", "within 30 ms", "buy each link", "drop each link" or "add a controller at each site"'
)


def variants_of(design: Design, what_ifs: Sequence[str]) -> tuple[list[Variant], set[str]]:
    """The design as it is and its variants, and the questions that apply to it. Raises InputError."""
    design.origins()
    asked = {text: changes for text in what_ifs if (changes := read_what_if(design, text))}
    distinct = dict.fromkeys([(), *(changes for each in asked.values() for changes in each)])
    if len(distinct) > MOST_VARIANTS:
        raise InputError(f"{design.name} would have over {MOST_VARIANTS} variants: ask for fewer at a time")
    return [variant_of(design, changes) for changes in distinct], set(asked)


def read_what_if(design: Design, text: str) -> list[tuple[Change, ...]]:
    """The changes of each variant that it asks for: none if the group lacks a site or link in it."""
    if len(text) > LONGEST:
        raise InputError(f"a what-if question has at most {LONGEST:,} characters")
    parts = [" ".join(part.split()) for part in text.split(";") if part.strip().lower() not in ("", AS_IT_IS)]
    return list(islice(product(*(_choices(design, part) for part in parts)), MOST_VARIANTS + 1))


def for_sale(design: Design) -> list[Link]:
    """The offers between the group's sites or under its routes, with any figures that they lack assumed."""
    own, links = design.sites.keys(), [line.now for line in lines_after(design, ()) if line.now]
    hops = {hop for link in links if link.pair <= own for hop in link.hops}
    offers = (link for link in links if not link.exists and (link.pair <= own or link.pair in hops))
    return [assumed(design, link) for link in offers]


def assumed(design: Design, link: Link) -> Link:
    """A figure that nobody has quoted is that of the link to be replaced, or else the group's worst.

    A route's is no better than those of its spans together.
    """
    if link.price and link.delay:
        return link
    lines = lines_after(design, ())
    present = [line.now for line in lines if line.written and line.now and line.now.price]
    like = [one for one in present if one.pair == link.pair] or present
    spans = [span for hop in link.hops if (span := spans_in(line.now for line in lines).get(hop))]
    price = max(1, sum(span.price or 0 for span in spans), *(one.price or 0 for one in like))
    delay = max(1, sum(span.delay or 0 for span in spans), *(one.delay or 0 for one in like))
    return replace(link, price=link.price or price, delay=link.delay or delay)


def buying(design: Design, link: Link) -> Buy:
    """Its words give the figures, unless the sheet has this offer with its figures and no other like it."""
    words = f"buy {' to '.join(link.ends)}" + f" via {', '.join(link.via)}" * bool(link.via)
    if [one for one in design.links if not one.exists and one.way == link.way] != [link]:
        words += f" at price {link.price}, {link.delay} ms" + f", {link.circuits} circuits" * (
            link.circuits > 1
        )
        words += f", rent {link.rent:f}" if link.rent is not None else ""
    return Buy(link, words)


def _choices(design: Design, text: str) -> Sequence[Change]:
    for form, read in _FORMS.items():
        if said := re.fullmatch(form, text, re.IGNORECASE | re.ASCII):
            try:
                return read(design, *said.groups())
            except Unreadable as error:
                raise InputError(f"{text[:120]!r} has a part that {error}") from None
    raise InputError(f"{text[:120]!r} is no what-if question: expected such as {_EXAMPLES}")


def _sites(design: Design, *names: str) -> tuple[str, ...]:
    """As the network spells them, or nothing unless it knows all."""
    known = [*(end for link in design.links for end in link.ends), *parse_network(design.network).transits]
    sites = (*known, *design.sites)  # One that has a controller's name ends in ".site".
    spelled = {site_key(site.removesuffix(end)): site for end in (".site", "") for site in sites}
    found = tuple(spelled.get(site_key(site_name(name.strip())), "") for name in names)
    return found if all(found) else ()


def _way(design: Design, ends: str, via: str | None = None) -> tuple[str, ...]:
    """The sites of "A to B", in which a name may have the word "to" as well."""
    halves = ((ends[: to.start()], ends[to.end() :]) for to in re.finditer("(?i) to ", ends))
    ways = (_sites(design, one, *(via.split(",") if via else ()), other) for one, other in halves)
    return next(filter(None, ways), ())


def _buy(
    design: Design, ends: str, via: str | None, price: str, delay: str, circuits: str, rent: str
) -> list[Buy]:
    if not (way := _way(design, ends, via)):
        return []
    link = Link((way[0], way[-1]), way[1:-1])
    offers = [assumed(design, one) for one in design.links if not one.exists and one.way == link.way]
    if price:
        api.require_within("a link's price", int(price), 1, MAX_FIGURE)
        api.require_within("a link's number of circuits", int(circuits or 1), 1, MAX_CIRCUITS)
        if rent and not re.fullmatch(r"[\d.,' ]+", rent):
            raise Unreadable("is not a plain amount, in the currency of the other rents")
        figures = (
            int(price),
            read_delay(delay, "."),
            int(circuits or 1),
            read_rent(rent, ".") if rent else None,
        )
        link = Link(link.ends, link.via, *figures)
        offers = [one for one in offers if replace(one, ends=link.ends, via=link.via) == link]
    if offers:
        return [buying(design, offer) for offer in offers[: 1 if price else None]]
    present = (one for one in design.links if one.exists and one.way == link.way)
    if any(not price or replace(one, ends=link.ends, via=link.via, exists=False) == link for one in present):
        return []  # It would only replace itself, and lose its rent.
    return [buying(design, assumed(design, link))]


def _links(design: Design) -> list[Drop]:
    home = {node: site for site, nodes in design.sites.items() for node in nodes}
    pairs = (sorted(home.get(end, end) for end in one["between"]) for one in design.entries if "price" in one)
    return list(dict.fromkeys(Drop((one, other)) for one, other in pairs if one != other))


def _add(design: Design, name: str | None, site: str, address: str | None) -> list[Add]:
    if address and not re.fullmatch(r"[\w\[][\w.:\]-]*", address, re.ASCII):
        raise Unreadable("is no host or IP address")
    return [Add(one, name or "", address or "") for one in _sites(design, site) if one in design.sites]


def _survive(_design: Design, words: str) -> list[Require]:
    kind = failure_kind(words)
    if not kind.models and (not kind.is_counted or MAY_MEAN_A_SITE.search(words.lower())):
        raise Unreadable('does not say how many controllers or sites fail, as "2 crash" does')
    return [Require("faults", tuple(sorted(kind.models or fault_models(kind, None))))]


_FORMS: dict[str, Callable[..., Sequence[Change]]] = {
    "buy each(?: link)?": lambda design: [buying(design, link) for link in for_sale(design)],
    "drop each(?: link)?": _links,
    "add (?:a )?controller at each(?: site)?": lambda design: list(map(Add, design.sites)),
    r"buy (?:(?:a|the) link from )?([^,]+? to [^,]+?)(?: via (.+?))?"
    r"(?: at price (\d{1,5}), ([\d.]+) ?ms(?:, (\d{1,3}) circuits?)?(?:, rent (.+))?)?": _buy,
    "drop (?:the link from )?(.+? to .+)": lambda design, ends: [
        one for one in _links(design) if set(one.ends) == set(_way(design, ends))
    ],
    r"add (?:a )?controller(?: (\S+))? at (.+?)(?: with address (\S+))?": _add,
    "survive (.+)": _survive,
    r"within (\d{1,9}) ?ms": lambda _, most: [Require("max_delay", int(most))],
    "within any time": lambda _: [Require("max_delay", None)],
    r"allow (\d{1,9}) messages": lambda _, most: [Require("budget", int(most))],
}
