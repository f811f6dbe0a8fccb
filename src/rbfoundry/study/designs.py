"""A group's design, the changes that can be made to it, and the variants that they give. No I/O."""

import re
import tomllib
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from decimal import Decimal
from hashlib import sha256
from itertools import count
from typing import Any

from msgspec import UNSET, Struct, structs

from rbfoundry import api
from rbfoundry.core.errors import InputError
from rbfoundry.core.network_file import parse_network, require_unambiguous
from rbfoundry.core.problem import Problem
from rbfoundry.explain.site_titles import titles_in
from rbfoundry.explain.words import listed
from rbfoundry.fleet.inventory.addresses import file_name
from rbfoundry.fleet.inventory.networks.link_tables import Link
from rbfoundry.fleet.inventory.networks.links import in_use, is_own, network_text, site_name
from rbfoundry.fleet.inventory.reader import Group
from rbfoundry.study.relinking import Buy, Drop, Entry, Line, lines_of, relinked

AS_IT_IS = "as it is"
_SEPARATES = re.compile(r"(?i)[;,]|\b(to|via|at|with|from)\b")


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
    shared: tuple[tuple[tuple[str, str], tuple[str, ...]], ...] = ()
    """The ends of each link that other groups have too, with their names."""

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

    @property
    def lan(self) -> Entry:
        return dict(_file(self)["lan"])

    def origins(self) -> list[Problem]:
        """Raises InputError if it cannot be asked for."""
        return self.question.askable_problem().origins()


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
    proviso: str = ""

    @property
    def name(self) -> str:
        """A site has its sheet's spelling, unless a question would then read differently."""
        titles = {
            site: title
            for site, title in titles_in(self.design.network).items()
            if title.isprintable() and site_name(title) == site and not _SEPARATES.search(title)
        }
        words = "; ".join(change.words for change in self.changes) or AS_IT_IS
        return re.sub(r"[\w.-]+", lambda word: titles.get(word[0], word[0]), words)


def variant_of(design: Design, changes: Sequence[Change]) -> Variant:
    try:
        after = changed(design, changes)
        require_unambiguous(after.network)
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
        sorted((domain, sorted(ranked.routed_units(domain))) for domain in ranked.domains),
        (bool(ranked.doubt_about_spans), sorted(after.faults), after.max_delay, after.signed),
    )
    is_known = any(one.rent is not None for one in (*design.links, *after.links)) and not any(
        isinstance(change, Buy) and change.link.rent is None for change in changes
    )
    rent, shape = rent_of(after) if is_known else None, sha256(repr(facts).encode()).hexdigest()
    provisos = _own_units(design, after), _idle_spans(design, changes), *_carried_routes(after, changes)
    proviso = "; ".join(filter(None, provisos))
    return Variant(tuple(changes), after, rent, shape, ranked.nodes, proviso=proviso)


def changed(design: Design, changes: Sequence[Change]) -> Design:
    """The result may be no valid network, which `variant_of` tells."""
    design = structs.replace(design, **{one.field: one.value for one in changes if isinstance(one, Require)})
    if all(isinstance(change, Require) for change in changes):
        return design
    file, sites, lines = _file(design), design.sites, lines_after(design, changes)
    taken = [*file["sites"], *(node for nodes in sites.values() for node in nodes)]
    domains: dict[str, list[list[str]]] = file.get("domains", {})
    for change in (one for one in changes if isinstance(one, Add)):
        taken.append(name := change.name or next_name(sites[change.site][-1], taken))
        sites[change.site].append(name)
        # Outside every unit it could never fail.
        for units in (its for its in domains.values() if not any(change.site in unit for unit in its)):
            units.append([name])
    links = [line.now for line in lines if line.now]
    used = in_use(sites, links)
    gone = file["sites"].keys() - sites.keys() - {site for link in used for site in link.via}
    for units in domains.values():
        units[:] = filter(None, ([member for member in unit if member not in gone] for unit in units))
    entries = [one.entry_for(one.now) for one in lines if one.now and one.now in used]
    text = network_text(sites, entries, titles_in(design.network), file)
    return structs.replace(
        design, network=text, links=tuple(one for one in links if one.price or not one.exists)
    )


def lines_after(design: Design, changes: Iterable[Change]) -> list[Line]:
    sites = design.sites
    homes = {node: site for site, nodes in sites.items() for node in nodes}
    lines = lines_of(design.entries, homes, design.links)
    # The network says which links join the group's controllers. `links` only gives their rents.
    lines = [
        one for one in lines if one.written or not (one.was and one.was.exists and is_own(sites, one.was))
    ]
    return relinked(lines, (one for one in changes if isinstance(one, Buy | Drop)))


def rent_of(design: Design) -> Decimal:
    """Of the links in its network. A span that carries none of its routes is not among them."""
    rented = (line.now for line in lines_after(design, ()) if line.written)
    return sum((link.rent for link in rented if link and link.rent), Decimal())


def _idle_spans(design: Design, changes: Sequence[Change]) -> str:
    """Their rent is saved only if they are given up as well."""
    lines = lines_after(design, changes)
    used = in_use(design.sites, [line.now for line in lines if line.now])
    idle = [one.now for one in lines if one.written and one.now and one.now.rent and one.now not in used]
    spans = listed([" to ".join(link.ends) for link in idle])
    return f"its rent leaves out {spans}, which no route takes any more" if idle else ""


def _carried_routes(after: Design, changes: Sequence[Change]) -> list[str]:
    """A route that is bought with one of its spans may not have the figures that it is bought with."""
    bought = {change.link.way: change.link for change in changes if isinstance(change, Buy)}
    return [
        f"over its new spans, {' to '.join(link.ends)} has price {link.price} and takes {link.delay} ms"
        for link in after.links
        if link.exists and (asked := bought.get(link.way))
        if (link.price, link.delay) != (asked.price, asked.delay)
    ]


def _own_units(design: Design, after: Design) -> str:
    """What the proof takes for granted about new controllers."""
    if not (domains := _file(after).get("domains")):
        return ""
    old, named = parse_network(design.network).nodes, re.findall(r"@([\w.-]+)", " ".join(after.faults))
    new = [[node] for node in parse_network(after.network).nodes if node not in old]
    own = {
        name: [unit[0] for unit in units if unit in new] for name, units in domains.items() if name in named
    }
    return "; ".join(
        f"it holds only if no other controller has the same {name} as {' or '.join(nodes)}"
        for name, nodes in own.items()
        if nodes
    )


def next_name(sibling: str, taken: Iterable[str]) -> str:
    """The next free name in the sibling's series, as RTU-107 after RTU-103."""
    stem, digits = re.split(r"(\d{0,9})$", sibling, maxsplit=1)[:2]
    known, stem = set(map(file_name, taken)), stem if digits else f"{stem}-"
    names = (f"{stem}{number:0{len(digits)}}" for number in count(int(digits or 1) + 1))
    return next(name for name in names if file_name(name) not in known)


def _file(design: Design) -> dict[str, Any]:
    parse_network(design.network)  # It refuses all that the callers could trip over.
    return tomllib.loads(design.network.removeprefix("\ufeff"))
