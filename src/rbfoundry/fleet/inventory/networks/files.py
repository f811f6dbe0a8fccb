"""Reads a group's network file, and holds it against what the inventory says of the group."""

import re
from collections.abc import Sequence
from pathlib import Path

from rbfoundry import api
from rbfoundry.core.errors import InputError
from rbfoundry.core.network import Network
from rbfoundry.core.network_file import parse_network, read_network
from rbfoundry.core.problem import Problem
from rbfoundry.fleet.inventory.addresses import file_name
from rbfoundry.fleet.inventory.members import names_in
from rbfoundry.fleet.inventory.reading import Entry, Reading, examples
from rbfoundry.fleet.inventory.shapes import NO_NAME, named_in
from rbfoundry.fleet.inventory.titles import sort_of
from rbfoundry.fleet.sheets.grid import fold, quoted


def read_text(path: Path) -> str:
    if not _is_file(path):
        raise InputError(f"there is no network file {path}")
    return read_network(path)


def read_problem(
    path: Path, text: str, faults: Sequence[str], n: int, entries: list[Entry], reading: Reading
) -> Problem:
    """`entries` are the group's rows that are in service. Raises InputError, which names `path`."""
    network = parse_network(text)
    listed = [entry for entry in entries if entry.fate == "controller"]
    _check_nodes(path, network, n, listed)
    _check_sites(path, network, listed, reading)
    # An inventory is read in any letter case, but a network file is not.
    domains = {name.lower(): name for name in network.domains}
    if len(domains) < len(network.domains):
        raise InputError(f"{path} has domains whose names differ only in letter case: rename one")
    faults = [re.sub(r"(?<=@)[^,]+", lambda name: domains.get(name[0], name[0]), one) for one in faults]
    return api.Question(faults=tuple(faults), network=text).askable_problem()


def sites_in(path: Path) -> frozenset[str]:
    """The keys of a network file's sites. What is wrong with the file is left for `read_text` to say."""
    try:
        return frozenset(map(site_key, parse_network(read_network(path)).sites if _is_file(path) else ()))
    except InputError:
        return frozenset()


def site_key(name: str) -> str:
    """The same for "Mill Lane" and "mill_lane"."""
    return " ".join(re.split(r"[ _.-]+", fold(name)))


def _is_file(path: Path) -> bool:
    try:
        return path.is_file()
    except OSError:
        return False


def _check_nodes(path: Path, network: Network, n: int, listed: list[Entry]) -> None:
    """A node is the controller that would get the same folder in a rollout."""
    nodes = {file_name(node): node for node in network.nodes}
    if len(nodes) < network.n:
        raise InputError(f"{path} has nodes whose names differ only in letter case: rename one")
    names = {
        file_name(name): name for one in listed for name in names_in(one["controller"], len(listed) == 1)
    }
    causes = []
    if lacking := [name for key, name in names.items() if key not in nodes]:
        causes.append(f"lacks {examples(lacking)}")
    if names and (extra := [node for key, node in nodes.items() if key not in names]):
        causes.append(f"has {examples(extra)}, which the group does not")
    if not causes and n != network.n:
        causes.append(f"has {network.n} nodes, but the group has {n} controllers")
    if causes:
        raise InputError(f"{path} {', and '.join(causes)}")


def _check_sites(path: Path, network: Network, listed: list[Entry], reading: Reading) -> None:
    """Controllers of one substation fail together, so a proof that parts them would promise too much."""
    site = {file_name(node): name for name, nodes in network.sites.items() for node in network.names(nodes)}
    names = set(map(site_key, network.sites))
    for table in dict.fromkeys(entry.table for entry in listed):
        for column, sort in table.sorts.items():
            places = {one: _place(one, column) for one in listed if one.table is table}
            named = {name for place in places.values() for name in named_in(place, names) | {place} & names}
            is_titled = "site" in (sort, sort_of(table.header.cell(column)))  # even if it is ignored
            if not is_titled and column not in table.locations and len(named) < 2:
                continue
            title, first = table.title(column), dict[str, str]()
            for entry, place in places.items():
                for name in names_in(entry["controller"], len(listed) == 1) if place else ():
                    other, own = first.setdefault(place, name), site.get(file_name(name), "")
                    if site.get(file_name(other), "") != own:
                        text = f"{quoted(other)} and {quoted(name)} have the same {quoted(title)}, but "
                        text += f"{path.name} puts them in different sites."
                    elif place in names and place != site_key(own):
                        text = f"{path.name} does not put {quoted(name)} in the site under {quoted(title)}."
                    else:
                        continue
                    choices = {"network": "the network files say which controllers fail together"}
                    reading.ask(("sites", title), entry.place(column), text, choices, [entry.group])


def _place(entry: Entry, column: int) -> str:
    """A blank repeats the place above it, as when merged cells are saved as CSV."""
    above = entry if entry.row.cell(column) else entry.table.filled_above(entry, column)
    is_own = above and (above.group == entry.group or entry.table.is_merged)
    cell = above.row.cell(column) if above and is_own else ""
    return "" if NO_NAME.fullmatch(fold(cell)) else site_key(cell)
