"""A group's design, the changes that can be made to it, and the variants that they give. No I/O."""

import re
import tomllib
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from decimal import Decimal
from hashlib import sha256
from itertools import count, pairwise
from typing import Any

from msgspec import UNSET, Struct, structs

from rbfoundry import api
from rbfoundry.core.errors import InputError
from rbfoundry.core.network_file import parse_network
from rbfoundry.core.problem import Problem
from rbfoundry.fleet.inventory.addresses import file_name
from rbfoundry.fleet.inventory.networks.link_tables import Link
from rbfoundry.fleet.inventory.networks.links import network_text
from rbfoundry.fleet.inventory.reader import Group

Entry = dict[str, Any]
"""One of a network file's `links`."""
AS_IT_IS = "as it is"


class Design(Struct, frozen=True, forbid_unknown_fields=True):
    """A group on a `network`, which is a file's text. `links` gives rents, and what could be bought.

    `budget` is in messages. If it is `signed`, plans against liars may rely on the origin's signature.
    """

    name: str
    network: str
    faults: tuple[str, ...]
    max_delay: int | None = None
    budget: int | None = None
    signed: bool = False
    links: tuple[Link, ...] = ()

    @classmethod
    def of(cls, group: Group, signed: bool) -> "Design":
        text = group.network.network_text if group.network else ""
        delay = group.max_delay and min(group.max_delay, api.MAX_PRICE)
        return cls(group.name, text, group.faults, delay, group.budget, signed, group.links)

    @property
    def question(self) -> api.Question:
        return api.Question(
            faults=self.faults,
            network=self.network,
            max_delay=self.max_delay,
            signed=self.signed or UNSET,
            live=False,
        )

    @property
    def sites(self) -> dict[str, list[str]]:
        """Those that have controllers."""
        network = parse_network(self.network)
        return {site: network.names(nodes) for site, nodes in network.sites.items()}

    @property
    def entries(self) -> list[Entry]:
        return list(_file(self).get("links", []))

    def origins(self) -> list[Problem]:
        """Raises InputError if it cannot be asked for."""
        return self.question.askable_problem().origins()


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


@dataclass(frozen=True)
class Add:
    site: str
    name: str = ""
    address: str = ""

    @property
    def words(self) -> str:
        named = f"controller {self.name}" if self.name else "a controller"
        return f"add {named} at {self.site}" + f" with address {self.address}" * bool(self.address)


@dataclass(frozen=True)
class Require:
    """A new value for the design's `faults`, `max_delay` or `budget`."""

    field: str
    value: tuple[str, ...] | int | None

    @property
    def words(self) -> str:
        if isinstance(self.value, tuple):
            return f"survive {' or '.join(self.value)}"
        if self.field == "budget":
            return f"allow {self.value} messages"
        return "within any time" if self.value is None else f"within {self.value} ms"


Change = Buy | Drop | Add | Require


@dataclass(frozen=True)
class Variant:
    """A design after some changes, unless it is `refused`.

    Variants with one `shape` differ only in names and rents, and their `nodes` correspond one to one.
    """

    changes: tuple[Change, ...]
    design: Design
    rent: Decimal | None = None
    shape: str = ""
    nodes: tuple[str, ...] = ()
    refused: str = ""

    @property
    def name(self) -> str:
        return "; ".join(change.words for change in self.changes) or AS_IT_IS


def variant_of(design: Design, changes: Sequence[Change]) -> Variant:
    try:
        after = changed(design, changes)
        network = parse_network(after.network)
    except InputError as error:
        return Variant(tuple(changes), design, refused=str(error))
    # Any order gives a right shape. This one is cheap, and seldom depends on the order of a workbook's rows.
    rows = {node: sorted(filter(None, row)) for node, row in zip(network.nodes, network.links, strict=True)}
    sites = sorted(after.sites.values(), key=lambda nodes: sorted(map(rows.__getitem__, nodes)))
    ranked = network.ranked([node for nodes in sites for node in nodes])
    facts = (
        ranked.links,
        sorted((domain, sorted(units)) for domain, units in ranked.domains.items()),
        sorted((span.circuits, span.pairs) for span in ranked.spans),
        sorted((ranked.sites.get(site, 0), pairs) for site, pairs in ranked.transits.items()),
        (bool(ranked.doubt_about_spans), sorted(after.faults), after.max_delay, after.signed),
    )
    rents = [one.rent for one in after.links if one.exists and one.rent]
    is_known = any(one.rent is not None for one in (*design.links, *after.links)) and not any(
        isinstance(change, Buy) and change.link.rent is None for change in changes
    )
    rent = sum(rents, Decimal()) if is_known else None
    return Variant(tuple(changes), after, rent, sha256(repr(facts).encode()).hexdigest(), ranked.nodes)


def changed(design: Design, changes: Iterable[Change]) -> Design:
    """The result may be no valid network, which `parse_network` tells."""
    file, links = _file(design), list(design.links)
    sites = {site: list(nodes) for site, nodes in file["sites"].items() if nodes}
    home = {node: site for site, nodes in file["sites"].items() for node in nodes}

    def joins(entry: Entry) -> set[str]:
        return {home.get(end, end) for end in entry["between"]}

    def hops(entry: Entry) -> list[set[str]]:
        one, other = (home.get(end, end) for end in entry["between"])
        return [{*hop} for hop in pairwise((one, *entry["via"], other))] if entry.get("via") else []

    def is_own(entry: Entry) -> bool:
        return joins(entry) <= sites.keys() and sum(len(sites[site]) for site in joins(entry)) > 1

    listed = file.get("links", [])
    idle = (one.entry for one in links if one.exists and set(one.ends) not in map(joins, listed))
    entries = [*listed, *(entry for entry in idle if not is_own(entry))]
    is_redrawn = False
    for change in changes:
        is_redrawn |= not isinstance(change, Require)
        match change:
            case Buy(link):
                entries = [*(one for one in entries if joins(one) != set(link.ends)), link.entry]
                links = [one for one in links if not (one.exists and set(one.ends) == set(link.ends))]
                links.append(replace(link, exists=True))
            case Drop(ends):
                entries = [one for one in entries if set(ends) not in (joins(one), *hops(one))]
                links = [one for one in links if not (one.exists and is_dropped(one, ends))]
            case Add(site, name):
                sites[site].append(name or next_name(sites[site][-1], [*home, *file["sites"]]))
                home[sites[site][-1]] = site
            case Require(field, value):
                design = structs.replace(design, **{field: value})
    if not is_redrawn:
        return design
    carrying = [hop for entry in entries if is_own(entry) for hop in hops(entry)]
    entries = [entry for entry in entries if is_own(entry) or joins(entry) in carrying]
    return structs.replace(design, network=network_text(sites, entries, file), links=tuple(links))


def is_dropped(link: Link, ends: tuple[str, str]) -> bool:
    return set(ends) in map(set, (link.ends, *pairwise(link.way)))


def next_name(sibling: str, taken: Iterable[str]) -> str:
    """The next free name in the sibling's series, as RTU-107 after RTU-103."""
    stem, digits = re.split(r"(\d{0,9})$", sibling, maxsplit=1)[:2]
    known, stem = set(map(file_name, taken)), stem if digits else f"{stem}-"
    names = (f"{stem}{number:0{len(digits)}}" for number in count(int(digits or 1) + 1))
    return next(name for name in names if file_name(name) not in known)


def _file(design: Design) -> dict[str, Any]:
    parse_network(design.network)  # It refuses all that the callers could trip over.
    return tomllib.loads(design.network.removeprefix("\ufeff"))
