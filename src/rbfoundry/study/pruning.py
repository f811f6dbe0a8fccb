"""What the theorems say of a design and of changes to it, before any search. It only computes."""

from collections.abc import Collection, Sequence
from decimal import Decimal
from functools import partial
from itertools import combinations

from msgspec.structs import replace
from pysat.examples.rc2 import RC2Stratified
from pysat.formula import WCNF

from rbfoundry.core.errors import InputError
from rbfoundry.core.network import MAX_NETWORK_NODES
from rbfoundry.core.network_file import parse_network
from rbfoundry.core.problem import Problem
from rbfoundry.fleet.inventory.networks.link_tables import Link
from rbfoundry.language.milder import NO_FAULTS, Faults, covers, strongest
from rbfoundry.language.plan_bounds import obstacle_to, obstacle_within
from rbfoundry.language.refusal import cause_for
from rbfoundry.study.designs import Add, Buy, Design, changed
from rbfoundry.study.what_ifs import assumed, buying, for_sale

MOST_ADDED = 4
"""Controllers at one site."""
MOST_ROUNDS, MOST_FAULTS = 200, 60
"""Of the search for the cheapest purchase, and the sets of faults that are tested."""
_UNQUOTED = 10**18  # cents: it outweighs any sum of rents

Purchase = tuple[Buy | Add, ...]


def ruled_out(design: Design) -> dict[str, str]:
    """The origins that can have no plan, each with the reason. Raises InputError."""
    causes = {one.ranks[0]: cause_for(one, design.max_delay) for one in design.origins()}
    return {origin: cause for origin, cause in causes.items() if cause}


def cause(design: Design, origin: str) -> str:
    return cause_for(design.question.problem().from_origin(origin), design.max_delay) or ""


def is_possible(design: Design) -> bool:
    """Whether no theorem rules out any origin. Raises InputError."""
    origins, limit = _unlike(design), design.max_delay
    if any(obstacle_to(one.adversary, one.network, one.signed) for one in origins):
        return False
    return limit is None or not any(obstacle_within(one, limit) for one in origins)


def _unlike(design: Design) -> list[Problem]:
    """Where only sites are named, one origin stands for all of its site."""
    sites, network = design.sites, parse_network(design.network)
    is_by_site = len(network.domains) == 2 and not any(
        end in network.nodes for entry in design.entries for end in entry["between"]
    )
    firsts = {nodes[0] for nodes in sites.values()}
    return [one for one in design.origins() if not is_by_site or one.ranks[0] in firsts]


def links_to_buy(design: Design) -> list[Buy]:
    """Those on offer, and for any other two sites a fibre of their own, or one more if fibres can be cut."""
    links = for_sale(design)
    present = {frozenset(entry["between"]): entry for entry in design.entries if "price" in entry}
    for ends in combinations(design.sites, 2):
        entry = present.get(frozenset(ends))
        is_span = entry is not None and not entry.get("via")
        is_offered = any(set(link.ends) == set(ends) and not link.via for link in links)
        if not is_offered and (not is_span or "cut:" in "".join(design.faults)):
            circuits = entry.get("circuits", 1) + 1 if entry and is_span else 1
            links.append(assumed(design, Link(ends, circuits=circuits)))
    return sorted((buying(design, link) for link in links), key=partial(_weight, design))


def controllers_to_add(design: Design) -> list[Add]:
    room = min(MOST_ADDED, MAX_NETWORK_NODES - sum(map(len, design.sites.values())))
    return [Add(site) for site in design.sites for _ in range(room)]


def cheapest(design: Design, goods: Sequence[Buy | Add], failed: Collection[Purchase]) -> Purchase | None:
    """The cheapest of these purchases that no theorem rules out, and that lies within none that has `failed`.

    A purchase that is ruled out is grown until nothing more can be added. Any answer has something that this
    lacks, and a MaxSAT solver finds the cheapest purchase that meets all such demands so far.
    """
    items, formula = dict(enumerate(goods, 1)), WCNF()
    mixed = {at for at, one in items.items() if isinstance(one, Buy) and _may_harm(design, one.link)}
    for at, item in items.items():
        formula.append([-at], weight=_weight(design, item))
    for (at, one), (later, other) in combinations(items.items(), 2):
        if one == other:  # A site's second new controller comes after its first.
            formula.append([at, -later])
        elif isinstance(one, Buy) and isinstance(other, Buy) and set(one.link.ends) == set(other.link.ends):
            formula.append([-at, -later])
            mixed |= {at, later}

    def purchase(chosen: Collection[int]) -> Purchase:
        return tuple(items[at] for at in sorted(chosen))

    def passes(chosen: Collection[int]) -> bool | None:
        """None if the network is not valid, as with too many nodes."""
        try:
            return is_possible(changed(design, purchase(chosen)))
        except InputError:
            return None

    def beyond(chosen: Collection[int]) -> list[int]:
        return [-at if at in chosen else at for at in items if at in mixed or at not in chosen]

    for tried in failed:
        formula.append(beyond({at for at, one in items.items() if goods[:at].count(one) <= tried.count(one)}))
    for _ in range(MOST_ROUNDS):
        if not all(formula.hard):
            return None
        # Unless the large weights go first, the solver gets lost in the small differences between rents.
        with RC2Stratified(formula, exhaust=True, minz=True) as solver:
            if (model := solver.compute()) is None:
                return None
        chosen = {at for at in model if at > 0}
        if verdict := passes(chosen):
            return purchase(chosen)
        for at in sorted(items.keys() - chosen - mixed) if verdict is False else ():
            is_next = items.get(at - 1) != items[at] or at - 1 in chosen
            chosen |= {at} if is_next and passes({*chosen, at}) is False else set()
        formula.append(beyond(chosen) if verdict is False else [-at if at in chosen else at for at in items])
    return None


def _may_harm(design: Design, link: Link) -> bool:
    """Whether the theorems may like it less than a link that it replaces. They do not look at prices."""
    return any(
        bool(link.via)
        or link.circuits < old.get("circuits", 1)
        or (design.max_delay is not None and (link.delay or 0) > old["delay"])
        for old in design.entries
        if "price" in old and set(old["between"]) == set(link.ends)
    )


def _weight(design: Design, item: Buy | Add) -> int:
    """A link costs its rent, less that of the one that it replaces."""
    if isinstance(item, Add) or item.link.rent is None:
        return _UNQUOTED
    saved = sum(one.rent or 0 for one in design.links if one.exists and set(one.ends) == set(item.link.ends))
    return 100 * round(100 * max(item.link.rent - saved, Decimal())) + 1


def strongest_faults(design: Design, failed: Collection[Faults]) -> list[Faults]:
    """Those within the design's that no theorem rules out, and cover none that has `failed`."""
    network = parse_network(design.network)

    def passes(faults: Faults) -> bool:
        is_new = not any(covers(network, faults, other) for other in failed)
        return is_new and is_possible(replace(design, faults=faults))

    found = [one for one in strongest(network, design.faults, passes, MOST_FAULTS) if one != NO_FAULTS]
    return [
        one for at, one in enumerate(found) if not any(covers(network, it, one) for it in found[at + 1 :])
    ]
