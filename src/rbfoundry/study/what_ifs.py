"""Reads what-if questions, such as "buy Elton to Fenwick; survive 2 lie". Each variant's name is one."""

import re
from collections.abc import Callable, Sequence
from dataclasses import replace
from itertools import islice, product

from rbfoundry.core.errors import InputError
from rbfoundry.core.network_file import parse_network
from rbfoundry.fleet.inventory.cells import Unreadable
from rbfoundry.fleet.inventory.kinds import MAY_MEAN_A_SITE, failure_kind, fault_models
from rbfoundry.fleet.inventory.networks.files import site_key
from rbfoundry.fleet.inventory.networks.link_tables import Link, read_delay, read_rent
from rbfoundry.fleet.inventory.networks.links import site_name
from rbfoundry.study.designs import AS_IT_IS, Add, Buy, Change, Design, Drop, Require, Variant, variant_of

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
    """The links that could be bought between the group's sites, with any figures that they lack assumed."""
    own = design.sites.keys()
    return [assumed(design, link) for link in design.links if not link.exists and set(link.ends) <= own]


def assumed(design: Design, link: Link) -> Link:
    """A figure that nobody has quoted is that of the link to be replaced, or else the group's worst."""
    present = [entry for entry in design.entries if "price" in entry]
    like = [entry for entry in present if set(entry["between"]) == set(link.ends)] or present
    price, delay = (max((entry[figure] for entry in like), default=1) for figure in ("price", "delay"))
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
    spelled = {site_key(site): site for site in (*known, *design.sites)}
    found = tuple(spelled.get(site_key(site_name(name.strip())), "") for name in names)
    return found if all(found) else ()


def _buy(
    design: Design, one: str, other: str, via: str | None, price: str, delay: str, circuits: str, rent: str
) -> list[Buy]:
    if not (way := _sites(design, one, *(via.split(",") if via else ()), other)):
        return []
    link = Link((way[0], way[-1]), way[1:-1])
    offers = [assumed(design, one) for one in design.links if not one.exists and one.way == link.way]
    if price:
        figures = int(price), read_delay(delay), int(circuits or 1), read_rent(rent) if rent else None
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
    r"buy (?:(?:a|the) link from )?([^,]+?) to ([^,]+?)(?: via (.+?))?"
    r"(?: at price (\d{1,5}), ([\d.]+) ?ms(?:, (\d{1,3}) circuits?)?(?:, rent (.+))?)?": _buy,
    "drop (?:the link from )?(.+?) to (.+)": lambda design, *ends: [
        one for one in _links(design) if set(one.ends) == set(_sites(design, *ends))
    ],
    r"add (?:a )?controller(?: (\S+))? at (.+?)(?: with address (\S+))?": _add,
    "survive (.+)": _survive,
    r"within (\d{1,9}) ?ms": lambda _, most: [Require("max_delay", int(most))],
    "within any time": lambda _: [Require("max_delay", None)],
    r"allow (\d{1,9}) messages": lambda _, most: [Require("budget", int(most))],
}
