"""Reads a group's network file, and holds it against what the inventory says of the group."""

import re
from collections.abc import Sequence
from pathlib import Path

from rbfoundry import api
from rbfoundry.core.errors import InputError
from rbfoundry.core.network import Network
from rbfoundry.core.network_file import parse_network, read_network
from rbfoundry.core.problem import Problem
from rbfoundry.fleet.addresses import file_name
from rbfoundry.fleet.grid import fold, quoted
from rbfoundry.fleet.members import names_in
from rbfoundry.fleet.reading import Entry, Reading, examples


def read_problem(
    path: Path, faults: Sequence[str], n: int, entries: list[Entry], reading: Reading
) -> Problem:
    """`entries` are the group's rows that are in service. Raises InputError."""
    if not _is_file(path):
        raise InputError(f"there is no network file {path}")
    network = parse_network(text := read_network(path))
    listed = [entry for entry in entries if entry.fate == "controller"]
    _check_nodes(path, network, n, listed)
    _check_sites(path, network, listed, reading)
    # An inventory is read in any letter case, but a network file is not.
    domains = {name.lower(): name for name in network.domains}
    if len(domains) < len(network.domains):
        raise InputError(f"{path} has domains whose names differ only in letter case: rename one")
    faults = [re.sub(r"(?<=@)[^,]+", lambda name: domains.get(name[0], name[0]), one) for one in faults]
    return api.Question(faults=tuple(faults), network=text).askable_problem()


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
    first: dict[tuple[str, str], Entry] = {}
    for entry in (one for one in listed if file_name(one["controller"]) in site):
        for column in (
            one for one, sort in entry.table.sorts.items() if sort == "site" and entry.row.cell(one)
        ):
            title = entry.table.title(column)
            other = first.setdefault((title, fold(entry.row.cell(column))), entry)
            if site[file_name(other["controller"])] != site[file_name(entry["controller"])]:
                text = (
                    f"{quoted(other['controller'])} and {quoted(entry['controller'])} have the same "
                    f"{quoted(title)}, but {path.name} puts them in different sites."
                )
                choices = {"network": "the network files say which controllers fail together"}
                reading.ask(("sites", title), entry.place(column), text, choices, [entry.group])
