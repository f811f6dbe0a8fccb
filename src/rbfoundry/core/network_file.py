"""Reads a network file, as docs/networks.md describes it. An error gives the place and the cause."""

import re
import tomllib
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import lru_cache
from pathlib import Path
from typing import Any

from rbfoundry.core.errors import InputError
from rbfoundry.core.link_entries import (
    End,
    Entry,
    Standing,
    dependencies,
    doubt_about_spans,
    require_no_clash,
    require_no_shortcut,
    standings,
)
from rbfoundry.core.network import MAX_NETWORK_NODES, TO_ONESELF, Link, Network
from rbfoundry.core.pairs import Pairs, between, listed

MAX_BYTES = 65_536
MAX_FIGURE = 10_000  # for a price and for a delay
MAX_CIRCUITS = 100

NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}")
# The TOML reader needs memory in the square of a key's parts, which is gigabytes within MAX_BYTES.
_LONG_KEY = re.compile(r"""(?:\.[ \t]*+(?:[\w-]++|"(?:\\.|[^"\\\n])*+"|'[^'\n]*+')[ \t]*+){100}""")
_TOO_LONG = f"longer than the limit of {MAX_BYTES:,} bytes"
_KINDS: dict[type, str] = {dict: "a table", list: "a list"}
_AN_ENTRY = '{ between = ["a", "b"], price = 10, delay = 5 }'
_SOME_NODES = 'a list of one or more nodes, such as ["a1", "a2"]'
_kept = ContextVar[dict[str, tuple[Network, list[Standing]]] | None]("networks", default=None)


def read_network(path: Path | str) -> str:
    """The text of a network file, once `require_unambiguous` has accepted it. An error names the file."""
    try:
        with open(path, "rb") as file:
            data = file.read(MAX_BYTES + 1)
        if len(data) > MAX_BYTES:
            raise InputError(_TOO_LONG)
        require_unambiguous(text := data.decode("utf-8-sig"))
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise InputError(f"{path}: not UTF-8 text; save it as UTF-8") from None
    except InputError as error:
        raise InputError(f"{path}: {error}") from None
    return text


def require_unambiguous(text: str) -> None:
    """The test of a file that a user gives. Raises InputError, also if the file contradicts itself.

    It may list a link twice, or have a route that is quicker than its spans. `parse_network` takes such a
    file and lets the later entry win, since ledgers and rollouts hold files that rely on that.
    """
    require_no_clash(standing := _read(text)[1])
    require_no_shortcut(standing)


def parse_network(text: str) -> Network:
    """Its nodes are in the file's order. Raises InputError."""
    return _read(text)[0]


@contextmanager
def keeping_networks() -> Iterator[None]:
    """For a reader that goes over thousands of files twice. Otherwise only the latest 512 are remembered."""
    token = _kept.set({})
    try:
        yield
    finally:
        _kept.reset(token)


def _read(text: str) -> tuple[Network, list[Standing]]:
    if (kept := _kept.get()) is None:
        return _parsed(text)
    return kept.get(text) or kept.setdefault(text, _parsed(text))


@lru_cache(maxsize=512)
def _parsed(text: str) -> tuple[Network, list[Standing]]:
    file = _toml(text)
    _require_keys(file, "the top of the file", ("lan", "links", "sites", "domains"))
    table = _table(file.get("sites"), "[sites]", 'a table of sites, such as a = ["a1", "a2"]')
    for header in ("sites", "domains"):
        _refuse_strays(file, header)
    nodes, named = _nodes(table)
    lan = _table(file.get("lan"), "lan", "the links within a site, such as lan = { price = 1, delay = 1 }")
    _require_keys(lan, "lan", ("price", "delay"))
    within_sites = _link(lan, "lan")
    values = _list(file.get("links", []), "links", f"a list of {_AN_ENTRY}", 0)
    entries = [_entry(value, f"links, entry {number}", named) for number, value in enumerate(values, 1)]
    sites = {site: named[site].nodes for site in table if named[site].nodes}
    passed = {site for entry in entries for site in entry.via}
    if idle := [site for site in table if site not in sites and site not in passed]:
        raise InputError(f"[sites] {idle[0]} is empty: expected {_SOME_NODES}, unless some `via` names it")
    standing = standings(entries)
    links: list[list[Link | None]] = [[None] * len(nodes) for _ in nodes]
    layers = [(between(site, site), within_sites) for site in sites.values()]
    for pairs, link in [*layers, *((owned, entry.link) for entry, _, owned in standing)]:
        for one, other in listed(pairs):
            links[one][other] = links[other][one] = link
    for rank in range(len(nodes)):
        links[rank][rank] = TO_ONESELF
    domains = {"site": tuple(sites.values()), "node": tuple(named[node].nodes for node in nodes)}
    (spans, transits), doubt = dependencies(standing), doubt_about_spans(standing)
    regions = {}
    for domain, value in _table(file.get("domains", {}), "[domains]", "a table of domains").items():
        if domain in domains:
            raise InputError(f"[domains] {domain}: this domain is built in, so give yours another name")
        units = _units(value, f"[domains] {_name(domain, '[domains]')}", named, transits)
        domains[domain] = tuple(dict.fromkeys(members for members, _ in units if members))
        if routed_units := tuple((members, routed) for members, routed in units if routed):
            regions[domain] = routed_units
    return Network(nodes, sites, tuple(map(tuple, links)), domains, spans, transits, doubt, regions), standing


def _toml(text: str) -> dict[str, Any]:
    if len(text.encode(errors="replace")) > MAX_BYTES:
        raise InputError(_TOO_LONG)
    return parse_toml(text)


def parse_toml(text: str) -> dict[str, Any]:
    """For any file that a user gives. Raises InputError."""
    if "\0" in text:
        raise InputError("it holds NUL characters, as UTF-16 does; save it as UTF-8")
    if long_key := _LONG_KEY.search(text):
        line = 1 + text.count("\n", 0, long_key.start())
        raise InputError(f"line {line}: a key has over 100 dotted parts")
    try:
        return tomllib.loads(text.removeprefix("\ufeff"))
    except tomllib.TOMLDecodeError as error:
        raise InputError(f"not valid TOML: {str(error)[-200:]}") from None
    except (RecursionError, ValueError):
        raise InputError("not valid TOML: a value is nested too deeply, or has thousands of digits") from None


def _refuse_strays(file: dict[str, Any], table: str) -> None:
    """In TOML, a key that is written below a header belongs to that table."""
    inside = file.get(table)
    for key in ("lan", "links") if isinstance(inside, dict) else ():
        value = file[table].get(key)
        if isinstance(value[0] if isinstance(value, list) and value else value, dict):
            raise InputError(f"[{table}] {key}: move `{key}` to the top of the file, above every [header]")


def _nodes(sites: dict[str, Any]) -> tuple[tuple[str, ...], dict[str, End]]:
    """The nodes in order, and what each node's or site's name stands for."""
    named = {_name(site, "[sites]"): End(site, 0) for site in sites}
    homes: dict[str, str] = {}
    for site, members in sites.items():
        place = f"[sites] {site}"
        for member in _list(members, place, _SOME_NODES, 0):
            if _name(member, place) in named:
                other = f"a node of the site {homes[member]}" if member in homes else "the name of a site"
                raise InputError(
                    f"{place}: {member!r} is already {other}: no two nodes or sites share a name"
                )
            named[member] = End(site, 1 << len(homes))
            named[site] = End(site, named[site].nodes | named[member].nodes)
            homes[member] = site
    if not 2 <= len(homes) <= MAX_NETWORK_NODES:
        raise InputError(f"[sites]: expected 2 to {MAX_NETWORK_NODES} nodes in all, but it has {len(homes)}")
    return tuple(homes), named


def _entry(value: Any, place: str, named: dict[str, End]) -> Entry:
    entry = _table(value, place, _AN_ENTRY)
    _require_keys(entry, place, ("between", "price", "delay", "absent", "via", "circuits"))
    names = _list(entry.get("between"), f"{place}, between", 'two nodes or sites, such as ["a", "b"]')
    if len(names) != 2:
        raise InputError(f"{place}, between: expected two nodes or sites, but it has {len(names)}")
    one, other = (_known(name, f"{place}, between", named) for name in names)
    place += f" (between {names[0]} and {names[1]})"
    if one == other and one.nodes.bit_count() < 2:
        what = "one node" if one.nodes else "site, which has no nodes"
        raise InputError(f"{place}: both ends are the same {what}: a link must join different nodes")
    if "absent" not in entry:
        via = _via(entry.get("via", []), f"{place}, via", (one, other), named)
        circuits = _circuits(entry, place, is_span=not via and one.site != other.site)
        return Entry(
            place, (one, other), _link(entry, place), via, circuits, "via" in entry or "circuits" in entry
        )
    if entry["absent"] is not True:
        raise InputError(f"{place}: absent is {_shown(entry['absent'])}: expected true, or leave it out")
    if "price" in entry or "delay" in entry:
        raise InputError(f"{place}: an absent link has no price or delay, so remove those or `absent`")
    if "via" in entry or "circuits" in entry:
        raise InputError(f"{place}: an absent link has no `via` or `circuits`, so remove those or `absent`")
    return Entry(place, (one, other), None)


def _via(value: Any, place: str, ends: tuple[End, End], named: dict[str, End]) -> tuple[str, ...]:
    passed = {end.site for end in ends}
    for name in _list(value, place, 'a list of the sites on the way, such as ["hub"]', 0):
        if (site := _known(name, place, named).site) != name:
            raise InputError(f"{place}: {name} is a node: expected a site, such as its site {site}")
        if site in passed:
            raise InputError(f"{place}: {site} is on the route twice: list each site between the ends once")
        passed.add(site)
    if value and (empty := [end.site for end in ends if not end.nodes]):
        raise InputError(f"{place}: the route ends at {empty[0]}, which has no nodes, so it links nothing")
    return tuple(value)


def _circuits(entry: dict[str, Any], place: str, *, is_span: bool) -> int:
    if "circuits" in entry and not is_span:
        raise InputError(
            f"{place}: only a span has `circuits`, and that is an entry between different sites with no `via`"
        )
    if type(circuits := entry.get("circuits", 1)) is not int or not 1 <= circuits <= MAX_CIRCUITS:
        raise InputError(
            f"{place}: circuits is {_shown(circuits)}: expected an integer from 1 to {MAX_CIRCUITS}"
        )
    return circuits


def _link(entry: dict[str, Any], place: str) -> Link:
    for key in Link._fields:
        figure = entry.get(key)
        if type(figure) is not int or not 1 <= figure <= MAX_FIGURE:
            advice = ""
            if isinstance(figure, float) and 0 < figure <= MAX_FIGURE:
                advice = f", so round it up and write {-int(-figure // 1)}"
            what = "an integer" if key == "price" else "milliseconds as an integer"
            raise InputError(
                f"{place}: {key} is {_shown(figure)}: expected {what} from 1 to {MAX_FIGURE:,}{advice}"
            )
    return Link(entry["price"], entry["delay"])


def _units(
    value: Any, place: str, named: dict[str, End], transits: dict[str, Pairs]
) -> list[tuple[int, Pairs]]:
    """The nodes of each, and the pairs that are routed through the sites that it names."""
    units = []
    for number, unit in enumerate(_list(value, place, 'a list of units, such as [["a1", "b1"], ["a2"]]'), 1):
        members, routed, here = 0, 0, f"{place}, unit {number}"
        for member in _list(unit, here, 'a list of one or more nodes or sites, such as ["a1", "b1"]'):
            members |= _known(member, here, named).nodes
            routed |= transits.get(member, 0)
        units.append((members, routed))
    return list(dict.fromkeys(units))


def _name(value: Any, place: str) -> str:
    if not isinstance(value, str) or not NAME.fullmatch(value):
        raise InputError(
            f"{place}: {_shown(value)} is not a name: expected 1 to 64 ASCII letters, digits, '_', '-' "
            "or '.' in quotes, starting with a letter or digit"
        )
    return value


def _known(value: Any, place: str, named: dict[str, End]) -> End:
    if _name(value, place) not in named:
        raise InputError(f"{place}: {value!r} is not in [sites]: expected one of {', '.join(named)}")
    return named[value]


def _table(value: Any, place: str, expected: str) -> dict[str, Any]:
    if not isinstance(value, dict):
        raise InputError(f"{place} is {_shown(value)}: expected {expected}")
    return value


def _list(value: Any, place: str, expected: str, least: int = 1) -> list[Any]:
    if not isinstance(value, list) or len(value) < least:
        advice = ". A key with a dot needs quotes round it" if isinstance(value, dict) else ""
        raise InputError(f"{place} is {_shown(value)}: expected {expected}{advice}")
    return value


def _require_keys(table: dict[str, Any], place: str, keys: Collection[str]) -> None:
    for key in table:
        if key not in keys:
            raise InputError(f"{place}: {_shown(key)} is not a key here: expected {', '.join(keys)}")


def _shown(value: Any) -> str:
    if value is None or value == []:
        return "missing" if value is None else "empty"
    if isinstance(value, str):
        return ascii(value[:70])
    if isinstance(value, int) and abs(value) > 10**20:
        return "a number of over 20 digits"
    return _KINDS.get(type(value)) or str(value).lower()
