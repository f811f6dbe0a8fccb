"""Makes a group's network from its controllers' sites and a table of links.

The result is the text of a network file, so everything that checks or uses such a file serves here too.
"""

import json
import re
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import replace
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

from rbfoundry.core.errors import InputError
from rbfoundry.core.network import MAX_NETWORK_NODES
from rbfoundry.core.network_file import NAME, require_unambiguous
from rbfoundry.explain.site_titles import title_comment
from rbfoundry.fleet.inventory import cells
from rbfoundry.fleet.inventory.addresses import file_name
from rbfoundry.fleet.inventory.cells import Unsettled
from rbfoundry.fleet.inventory.columns import check_read
from rbfoundry.fleet.inventory.members import names_in
from rbfoundry.fleet.inventory.networks import link_tables
from rbfoundry.fleet.inventory.networks.circuits import Listed, conflicts, have_own_ids, merged
from rbfoundry.fleet.inventory.networks.decimals import is_pinged
from rbfoundry.fleet.inventory.networks.files import site_key
from rbfoundry.fleet.inventory.networks.link_tables import (
    AboutLinks,
    Link,
    find_table,
    read_link,
    read_state,
    read_via,
)
from rbfoundry.fleet.inventory.questions import Key
from rbfoundry.fleet.inventory.reading import OUT, Doubt, Entry, Reading, ReadOptions, Table
from rbfoundry.fleet.inventory.requirements import Asked, Values
from rbfoundry.fleet.inventory.shapes import NO_NAME, PLACEHOLDER
from rbfoundry.fleet.inventory.titles import LINK_TITLES, sort_of, title_words
from rbfoundry.fleet.sheets.grid import Sheet, fold, quoted
from rbfoundry.fleet.sheets.opening import Contents, read_sheets

_PLAIN_SHEET = re.compile(r"((wan|network|comms?) )?(links|circuits|connections)( list)?|network|sheet\d+")
_SHEET = {"read": "its links are read", "ignore": "whatever the sheet holds, now or later, changes no group"}
_LEFT_OUT = {"ignore": "--sheet is meant to leave it out, and no group needs its links"}
_UNUSED = {"ignore": "no group uses such a link"}
_LAN = {"lan": {"price": 1, "delay": 1}}
_WORKBOOK = ""  # the source of a group that names no file


class Drawn(NamedTuple):
    """A group's network. `links` has those that could be bought too, with the sites named as in `text`."""

    source: str
    text: str
    links: Listed


class Links:
    """The tables of links that an inventory has or names. Call `assign`, then `draw`, then `finish`."""

    def __init__(self, reading: Reading, contents: Contents) -> None:
        self._contents = contents
        self._whole, self._asking = reading, AboutLinks(reading.interview)
        self._reading = Reading(ReadOptions(answers=reading.options.answers), self._asking, reading.claims)
        self._tables: dict[str, list[Table]] = defaultdict(list)  # by source
        # by the source and the key of one end, and then by the key of the other
        self._at: dict[tuple[str, str], dict[str, list[Entry]]] = defaultdict(dict)
        self._site_columns: dict[tuple[str, Table], int | None] = {}
        self._groups_at: dict[tuple[str, str], dict[str, str]] = defaultdict(dict)  # names by key
        self.rows: dict[str, list[Entry]] = defaultdict(list)  # those that each group uses
        self.drawn: dict[str, Drawn] = {}  # by group

    def take(self, sheets: list[Sheet]) -> list[Sheet]:
        """Reads a workbook's sheets of links, and returns its other sheets."""
        others, chosen = [], set(map(fold, self._whole.options.sheets))
        for sheet in sheets:
            if not (found := sheet.name and find_table(sheet, self._asking)):
                others.append(sheet)
                continue
            answer = "read"
            is_plain = _PLAIN_SHEET.fullmatch(fold(sheet.name)) and not (sheet.is_hidden or self._tables)
            if chosen and fold(sheet.name) not in chosen:
                text = "The sheet has links, which are not read unless --sheet names it too."
                answer = self._whole.ask(("sheet", sheet.name), sheet.place(0), text, _LEFT_OUT) or ""
            elif not chosen and (not is_plain or self._whole.interview.known("sheet", sheet.name)):
                text = "The sheet has links, but is hidden, is not the first, or has an unusual name."
                answer = self._whole.ask(("sheet", sheet.name), sheet.place(0), text, _SHEET) or ""
            if answer == "read":
                link_tables.fill(*found, self._reading)
                self._add(_WORKBOOK, found[0])
            else:
                self._whole.claims.sheet(sheet, "ignored row" if answer else "row in question")
        return others

    @property
    def tables(self) -> list[Table]:
        return [table for some in self._tables.values() for table in some]

    def _add(self, source: str, table: Table) -> None:
        link_tables.require_one_currency(table)
        for role in ("group", "from", "to"):
            if table.roles.get(role, [])[1:]:
                where = table.sheet.place(table.header.number, table.roles[role][1])
                raise InputError(f'{where}: a second column gives the links\' "{role}"; remove or rename one')
        self._tables[source].append(table)
        for entry in (one for one in table.entries if one.fate != OUT):  # An answer may have skipped some.
            ends = sorted(_ends(entry))
            for end, other in zip(ends, reversed(ends), strict=True):
                self._at[source, end].setdefault(other, []).append(entry)

    def _open(self, path: Path, source: str) -> None:
        sheets = read_sheets(path, lambda one: bool(find_table(one, self._asking)), self._contents)
        found = find_table(sheets[0], self._asking) if sheets and sheets[0].separator else None
        if not found:
            raise InputError(f"{path}: expected a CSV file with columns such as {LINK_TITLES}")
        sheets[0].name = source
        self._whole.claims.sheets.append(sheets[0])
        link_tables.fill(*found, self._reading)
        self._add(source, found[0])

    def assign(self, groups: Mapping[str, list[Entry]], folder: Path) -> None:
        """Opens the files of links, and tells the rest of the reader which names are sites.

        `draw` stops at a site that no link names, so nothing else need ask about it.
        """
        for group, entries in groups.items():
            named = [one["network"] for one in entries if not PLACEHOLDER.fullmatch(fold(one["network"]))]
            files = [cells.network_file(one) for one in named if cells.reads(cells.network_file, one)]
            for source in filter(is_a_table, dict.fromkeys(files)) if named else [_WORKBOOK]:
                if source and source not in self._tables:
                    self._open(folder / source, source)
                if source in self._tables and not self._asking.known("group", entries[0].name):
                    self._whole.sites[group] = self._sites(source, entries)

    def _column(self, source: str, table: Table) -> int | None:
        """Of the columns that may name sites, the one whose cells the links name."""

        def fit(column: int) -> tuple[bool, bool, int]:
            named = sum((source, site_key(one)) in self._at for one in {e.row.cell(column) for e in rows})
            return named > 0, "station" in title_words(table.title(column)), named

        if (source, table) not in self._site_columns:
            rows = table.entries
            titled = [one for one in table.sorts if sort_of(table.header.cell(one)) == "site"]
            fitting = titled + [one for one in table.locations if fit(one)[0]]
            answers = {one: self._whole.interview.known("column", table.title(one)) or "" for one in fitting}
            column = max((one for one in fitting if answers[one].lower() != "ignore"), key=fit, default=None)
            self._site_columns[source, table] = column
            if column is not None:
                table.site_column = column
                check_read(table, column, "site", self._whole)
        return self._site_columns[source, table]

    def _site(self, source: str, entry: Entry) -> str:
        column = self._column(source, entry.table)
        return "" if column is None else entry.row.cell(column)

    def _sites(self, source: str, entries: list[Entry]) -> frozenset[str]:
        return frozenset(site_key(self._site(source, entry)) for entry in entries) - {""}

    def draw(self, entries: list[Entry], file: str | None) -> Drawn | None:
        """`entries` are a group's rows in service. Raises Unsettled or Asked."""
        if (source := file or _WORKBOOK) not in self._tables:
            return None
        first, listed = entries[0], [entry for entry in entries if entry.fate == "controller"]
        name = source or " and ".join(table.sheet.place(0) for table in self._tables[source])
        written = self._sites(source, listed)
        for site in written:
            self._groups_at[source, site][first.group] = first.name
        self._asking.touching = [first.group]
        rows = self._rows_within(source, first.group, written)
        if not rows and (len(written) != 1 or len(listed) > MAX_NETWORK_NODES):
            text = f"No link in {name} joins two sites of {quoted(first.name)}. A column such as "
            text += "Substation must give each controller's site, as the links name it."
            choices = {"none": "the group has no network, and each controller has a link to every other"}
            if not self._reading.ask(("group", first.name), first.place(), text, choices):
                raise Asked
            return None
        self.rows[first.group], self._whole.sites[first.group] = rows, written
        homes = self._homes(source, listed)
        links = self._read(source, first.group, rows)
        _require_one_spelling(homes, links)
        linked = {site_key(end) for link in links.values() for end in link.ends}
        for site, entry in {site: entry for entry, site in reversed(homes.items())}.items():
            if len(written) > 1 and site_key(site) not in linked:
                raise Unsettled(f"{entry.place()}: no link in {name} joins {quoted(site)} to the group")
        self.drawn[first.group] = _drawn(name, homes, links, self._reading)
        return self.drawn[first.group]

    def _homes(self, source: str, listed: list[Entry]) -> dict[Entry, str]:
        """Each controller's site."""
        homes: dict[Entry, str] = {}
        for above, entry in pairwise([listed[0], *listed]):
            site, column = self._site(source, entry), self._column(source, entry.table)
            if not site and above in homes and column is not None:
                title = entry.table.title(column)
                text = f"The column {quoted(title)} is blank, or merged with a cell above."
                choices = {"above": "a blank repeats the site above it"}
                if not self._whole.ask(("blank", title), entry.place(column), text, choices, [entry.group]):
                    raise Asked
                site = homes[above]
            if NO_NAME.fullmatch(fold(site)) and not (fold(site) == "na" and (source, "na") in self._at):
                raise Unsettled(f"{entry.place(column)}: {quoted(entry['controller'])} has no site")
            homes[entry] = site
        return homes

    def _rows_within(self, source: str, group: str, sites: frozenset[str]) -> list[Entry]:
        """A hub may have a link to every group, so only the pairs of these sites are looked up."""
        rows, tables = list[Entry](), self._tables[source]
        for site in sorted(sites):
            near = self._at.get((source, site), {})
            within = (other for other in min(near, sites, key=len) if other in near and other in sites)
            its = (entry for other in within if other >= site for entry in near[other])
            rows += sorted(its, key=lambda entry: (tables.index(entry.table), entry.row.number))
        return [entry for entry in rows if self._serves(entry, group)]

    def _serves(self, entry: Entry, group: str) -> bool:
        if "group" not in entry.table.roles:
            return True
        name = entry["group"] or Values([entry], self._reading).agreed("group", str) or ""
        return fold(self._whole.interview.right_name(name)) == group

    def _read(self, source: str, group: str, rows: list[Entry]) -> dict[Entry, Link]:
        """Adds to `rows` the spans that their routes take outside the group."""
        links, problems = {}, list[Asked | Unsettled]()
        for entry in rows:
            try:
                via = () if link_tables.is_retired(entry) else read_via(entry, self._reading)
                for hop in pairwise(map(site_key, (entry["from"], *via, entry["to"]))) if via else ():
                    found = self._rows_within(source, group, frozenset(hop))
                    rows += [one for one in found if one not in rows and _ends(one) == set(hop)]
                if read_state(entry, self._reading) != OUT:
                    links[entry] = read_link(entry, self._reading)
            except (Asked, Unsettled) as problem:  # The other rows are the group's all the same.
                problems.append(problem)
        if problems:
            raise min(problems, key=lambda one: isinstance(one, Asked))
        for old in (one for one in rows if one.fate == OUT):
            for entry in (one for one, link in links.items() if link.exists and _ends(one) == _ends(old)):
                way = tuple(map(site_key, (old["from"], *read_via(old, self._reading), old["to"])))
                if _way(links[entry]) in (way, way[::-1]) and not have_own_ids(old, entry):
                    raise Unsettled(
                        f"{entry.place()} has a link that exists, but {old.place()} says that it is "
                        "retired: remove the row that is out of date"
                    )
        return links

    def finish(self) -> list[str]:
        """Asks about the rows that no group uses, and about sites that groups share. Returns notes."""
        users = Counter(entry for rows in self.rows.values() for entry in rows)
        for group, rows in self.rows.items():
            self._asking.touching = [group]
            for entry in (one for one in rows if users[one] > 1):
                text = f"Several groups have the sites {quoted(entry['from'])} and {quoted(entry['to'])}. "
                text += "If those are different places, give the links a column Group."
                choices = {"same": "a site's name means one place, and its links serve every group there"}
                self._reading.ask(("sites", "shared"), entry.place(), text, choices)
        self._asking.touching, doubts = None, []
        for source, entry in ((s, e) for s, some in self._tables.items() for t in some for e in t.entries):
            if entry not in users and link_tables.is_retired(entry):
                entry.fate = OUT
            elif entry not in users:
                doubts += self._unused(source, entry)
            self._whole.claims.row(entry.table.sheet, entry.row, entry.fate, with_cells=False)
        summary = "Some links join no two sites of one group"
        self._reading.confirm(
            ("names", "unused"), summary, "a link between two groups serves neither", doubts
        )
        summary = "Some groups' rows give the link between the same two sites other figures"
        differing = conflicts({group: one.links for group, one in self.drawn.items()})
        self._reading.confirm(("names", "differ"), summary, "each group's rows are its own links", differing)
        return [
            f"sites come from the column {quoted(title)}, and delays are rounded up. Within a site, a "
            "message has price 1 and takes 1 ms, unless a link joins the site to itself"
            for title in {t.title(c): None for (_, t), c in self._site_columns.items() if c is not None}
        ]

    def on_decimals(self) -> list[str]:
        """A note for each column of delays whose cells alone do not show how to read it."""
        titles = {
            table.title(column): None
            for table in self.tables
            for column in table.roles.get("delay", ())
            if is_pinged(table, column) and not self._asking.known("decimals", table.title(column))
        }
        return [
            f"under {quoted(title)}, 1.205 is read as a fraction, since commas separate the cells. If every "
            f'link takes over a second, put links.decimals.{json.dumps(title)} = "comma" in the mapping file'
            for title in titles
        ]

    def _unused(self, source: str, entry: Entry) -> list[Doubt]:
        entry.fate, ends = "unused link", (entry["from"], entry["to"])
        known = [self._groups_at.get((source, site_key(end)), {}) for end in ends]
        groups, named = list(known[0] | known[1]), entry["group"]
        said = f"The link from {quoted(ends[0])} to {quoted(ends[1])}"
        key = unused_key(entry)
        if all(known) and known[0].keys().isdisjoint(known[1]):
            one, other = (quoted(min(its.values())) for its in known)
            text = f"{said} joins the groups {one} and {other}, so neither uses it."
            return [Doubt(key, entry.place(), text, _UNUSED, groups)]
        text = f"{said} is for the group {quoted(named)}, which does not have both of those sites."
        if not all(known):
            text = f"{said} ends at {quoted(ends[bool(known[0])])}, which is not the site of a controller "
            text += "that these links serve, and is on no route."
        self._reading.ask(key, entry.place(), text, _UNUSED, groups or None)
        return []


def unused_key(entry: Entry) -> Key:
    """That of the question about a link which no group uses."""
    return "link", f"{entry['from']} to {entry['to']}" + f" in {entry['group']}" * bool(entry["group"])


def is_a_table(file: str) -> bool:
    return not fold(file).endswith(".toml")


def _ends(entry: Entry) -> set[str]:
    return {site_key(entry["from"]), site_key(entry["to"])}


def _way(link: Link) -> tuple[str, ...]:
    return tuple(map(site_key, (link.ends[0], *link.via, link.ends[1])))


def _require_one_spelling(homes: Mapping[Entry, str], links: Mapping[Entry, Link]) -> None:
    """Neither guess is safe: one site would get the other's links, and two would not fail together."""
    first: dict[str, tuple[Entry, str]] = {}
    on_links = ((entry, site) for entry, link in links.items() for site in (*link.ends, *link.via))
    for entry, site in (*homes.items(), *on_links):
        earlier, spelling = first.setdefault(site_key(site), (entry, site))
        if fold(spelling) != fold(site):
            raise Unsettled(
                f"{quoted(spelling)} in {earlier.place()} and {quoted(site)} in {entry.place()} may be "
                "one site or two: spell them alike, or make them differ in a letter or a digit"
            )


def _as_name(text: str) -> str:
    return text if NAME.fullmatch(text) else file_name(text)


def site_name(written: str) -> str:
    """What a network calls the site that a sheet spells so."""
    return _as_name(written.replace(" ", "-"))


def _drawn(source: str, homes: Mapping[Entry, str], read: Mapping[Entry, Link], reading: Reading) -> Drawn:
    """The links are sorted, so that the order and direction of their rows make no difference."""
    nodes = {one: list(map(_as_name, names_in(one["controller"], len(homes) == 1))) for one in homes}
    taken, names = {node for some in nodes.values() for node in some}, dict[str, str]()
    written = *homes.values(), *sorted(one for link in read.values() for one in (*link.ends, *link.via))
    for site in written:
        if site_key(site) not in names:
            name = site_name(site)
            names[site_key(site)] = name = f"{name}.site" if name in taken else name
            taken.add(name)
    titles = {
        names[site_key(one)]: one for one in sorted(written) if not NAME.fullmatch(one.replace(" ", "-"))
    }
    sites = defaultdict[str, list[str]](list)
    for entry, site in homes.items():
        sites[names[site_key(site)]] += nodes[entry]
    named = []
    for entry, link in sorted(read.items(), key=lambda pair: min(_way(pair[1]), _way(pair[1])[::-1])):
        one, *via, other = (names[site] for site in min(_way(link), _way(link)[::-1]))
        named.append((entry, replace(link, ends=(one, other), via=tuple(via))))
    rows = merged(named, reading)
    used = in_use(sites, list(rows))
    try:
        require_unambiguous(text := network_text(sites, [link.entry for link in used], titles))
    except InputError as error:
        places = [rows[link][0].place() for link in used]
        said = re.sub(r"(?:links, )?entry (\d+)", lambda entry: places[int(entry[1]) - 1], str(error))
        raise Unsettled(said.replace("[sites]", next(iter(homes)).place())) from None
    for link, other_link in pairwise(used):
        if link.ends == other_link.ends:
            both = " and ".join(rows[one][0].place() for one in (link, other_link))
            raise Unsettled(f"{both} give one link two rents")
    return Drawn(source, text, rows)


def is_own(sites: Mapping[str, Sequence[str]], link: Link) -> bool:
    """Whether it joins two of the group's controllers."""
    return link.pair <= sites.keys() and sum(len(sites[end]) for end in link.pair) > 1


def in_use(sites: Mapping[str, Sequence[str]], links: Sequence[Link]) -> list[Link]:
    """Of those that exist, the group's own and the spans that they take."""
    hops = {hop for one in links if one.exists and is_own(sites, one) for hop in one.hops}
    return [one for one in links if one.exists and (is_own(sites, one) or one.pair in hops)]


def network_text(
    sites: Mapping[str, Sequence[str]],
    links: Sequence[Mapping[str, Any]],
    titles: Mapping[str, str],
    rest: Mapping[str, Any] = _LAN,
) -> str:
    """A network file with these entries and sites' titles, and with the `lan` and any `domains` of `rest`."""

    def inline(table: Mapping[str, Any]) -> str:
        return f"{{ {', '.join(f'{key} = {json.dumps(value)}' for key, value in table.items())} }}"

    passed = {site: () for link in links for site in link.get("via", ()) if site not in sites}
    lines = [f"lan = {inline(rest['lan'])}", "links = [", *(f"  {inline(link)}," for link in links), "]"]
    lines += ["", "[sites]"]
    for site, nodes in {**sites, **passed}.items():
        lines.append(f"{json.dumps(site)} = {json.dumps(nodes)}{title_comment(titles.get(site))}")
    if domains := rest.get("domains"):
        lines += ["", "[domains]", *(f"{json.dumps(name)} = {json.dumps(domains[name])}" for name in domains)]
    return "\n".join([*lines, ""])
