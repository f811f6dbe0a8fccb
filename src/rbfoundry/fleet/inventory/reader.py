"""Reads an inventory into groups, each with a size, fault models, and a budget or a network.

Every row, cell and note of the file is parsed, known to be harmless, or asked about, and `Claims` checks
that none is passed over. A value that the file does not settle is None. Nothing is guessed.
"""

import gc
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from functools import cache, cached_property, partial
from os.path import isfile, realpath
from pathlib import Path
from typing import TypeVar

from rbfoundry import api
from rbfoundry.catalog.requests.origins import refusal_of
from rbfoundry.controller.group import Member
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import MAX_NODES, Model
from rbfoundry.core.network_file import keeping_networks
from rbfoundry.core.problem import Problem
from rbfoundry.explain.words import counted
from rbfoundry.fleet.inventory import cells, rows
from rbfoundry.fleet.inventory.addresses import read_roster
from rbfoundry.fleet.inventory.claims import Claims
from rbfoundry.fleet.inventory.columns import check_columns
from rbfoundry.fleet.inventory.groups import (
    BETWEEN_NAMES,
    CONFIRMED,
    check_confirmed,
    check_groups,
    check_names,
)
from rbfoundry.fleet.inventory.headers import Headers
from rbfoundry.fleet.inventory.joins import check_joins, retire_groups
from rbfoundry.fleet.inventory.looks import check_looks
from rbfoundry.fleet.inventory.members import count_members, missing, size_of
from rbfoundry.fleet.inventory.networks.files import read_problem, read_text, sites_in
from rbfoundry.fleet.inventory.networks.link_tables import Link
from rbfoundry.fleet.inventory.networks.links import Drawn, Links, is_a_table
from rbfoundry.fleet.inventory.node_options import Options, read_options
from rbfoundry.fleet.inventory.outside import Outside
from rbfoundry.fleet.inventory.questions import Interview, Key, Question, key_name
from rbfoundry.fleet.inventory.reading import OUT, Entry, Reading, ReadOptions, Table
from rbfoundry.fleet.inventory.requirements import Asked, Values
from rbfoundry.fleet.inventory.shapes import DOCUMENT, is_footer, is_label, is_name, unknown_words
from rbfoundry.fleet.inventory.statuses import read_statuses
from rbfoundry.fleet.inventory.titles import ROLES
from rbfoundry.fleet.sheets.grid import Sheet, fold, quoted
from rbfoundry.fleet.sheets.opening import Contents, read_sheets
from rbfoundry.language.plan_bounds import floors
from rbfoundry.language.tariff import Limits
from rbfoundry.language.theorems import impossible_together
from rbfoundry.system.pools import Background

__all__ = ["Group", "Inventory", "ReadOptions", "read_inventory"]

T = TypeVar("T")
Line = dict[str, str | int | None]

_QUESTIONS_NAMED = 3
_UNCONFIRMED = "nobody has confirmed that these groups are all in service, and none a pool of retired units"


@dataclass(frozen=True)
class Group:
    """One group as read. With several `faults`, one protocol must survive each of them."""

    name: str
    place: str
    n: int | None
    faults: tuple[str, ...]
    budget: int | None
    problem: str | None
    max_steps: int | None = None
    roster: tuple[Member, ...] = ()
    provisional: bool = False  # All its values were read, and its only problem is an open question.
    network_file: str | None = None  # as the inventory names it, or its sheet of links
    network: Problem | None = None
    max_delay: int | None = None
    signed: bool = False  # It has liars, and its protocol may rely on the origin's signature.
    links: tuple[Link, ...] = ()  # from a table of links, with their rents and those that could be bought
    options: Options = ()  # read only for a rollout

    @property
    def fault(self) -> str | None:
        return " or ".join(self.faults) or None

    @cached_property
    def impossible(self) -> str | None:
        """Why a theorem rules out every protocol for the group as it was read, if one does."""
        if (self.problem and not self.provisional) or self.n is None:
            return None
        if self.network:
            origins = replace(self.network, signed=self.signed).origins()
            if refusal := refusal_of(origins, Limits(max_delay=self.max_delay)):
                return refusal.reason
            if self.budget is None:
                return None
            fewest, origin = max((floors(problem).messages, problem.ranks[0]) for problem in origins)
            if self.budget >= fewest:
                return None
            why = f"a broadcast from {origin} takes {fewest} or more messages (theorem N3)"
            return f"a budget of {self.budget} is too small, since {why}"
        models = [Model.parse(self.n, fault) for fault in self.faults]
        return impossible_together(models, self.budget or 0, self.max_steps, self.signed)

    def to_json(self) -> dict[str, object]:
        names = ("name", "n", "fault", "budget", "problem", "faults", "max_steps", "place", "provisional")
        on_network = {"network": self.network_file, "max_delay": self.max_delay}
        return {name: getattr(self, name) for name in names} | on_network | {"signed": self.signed}


def apply_theorems(groups: Sequence[Group]) -> None:
    """Work out `impossible` for all at once, on several cores, since a network takes a tenth of a second."""
    slow = [group for group in groups if group.network and "impossible" not in vars(group)]
    with Background(4 * len(slow)) as background:
        results = [background.start(partial(getattr, group, "impossible")) for group in slow]
        for group, result in zip(slow, results, strict=True):
            vars(group)["impossible"] = result()


@dataclass(frozen=True)
class Excerpt:
    """What may be passed on. It quotes no cell that gives no value, since that may be a password."""

    groups: list[Group]
    rows: dict[str, list[str]]  # by the group's name
    notes: list[str]


@dataclass(frozen=True)
class Inventory:
    groups: list[Group]
    columns: dict[str, str]
    sheets: list[str]
    notes: list[str]
    questions: list[Question] = field(default_factory=list)
    balance: dict[str, int] = field(default_factory=dict)  # the number of rows of each fate
    understood: Callable[[], Iterator[Line]] = lambda: iter(())  # a line for each row of the file
    excerpt: Callable[[], Excerpt] = lambda: Excerpt([], {}, [])
    is_confirmed: bool = False  # Someone has said which groups are in service.
    entries: Mapping[str, list[Entry]] = field(default_factory=dict)  # each group's rows, by its folded name
    drawn: Mapping[str, Drawn] = field(default_factory=dict)  # the same for its links
    remembered: Mapping[Key, str] = field(default_factory=dict)  # what the mapping file should gain
    link_rows: Mapping[str, list[Entry]] = field(default_factory=dict)  # even where they cannot be read
    unread: tuple[str, ...] = ()  # the names of the sheets that give it no group and no link
    on_decimals: Sequence[str] = ()  # those of the notes that every reader of its delays must see

    def touched_by(self, question: Question) -> list[str]:
        return [one.name for one in self.groups if question.touches_all or fold(one.name) in question.groups]

    def named_files(self, folder: Path) -> list[Path]:
        """The network files and files of links that its rows name, if it is in `folder`."""
        named = {entry["network"] for rows in self.entries.values() for entry in rows} - {""}
        return [
            folder / cells.network_file(one) for one in sorted(named) if cells.reads(cells.network_file, one)
        ]

    def awaiting_confirmation(self, new: list[Group]) -> "Inventory":
        """The same, with these groups provisional. Any of them could be a pool of retired units."""
        if self.is_confirmed or not new:
            return self
        text = "No new group is signed for until the groups in service are confirmed."
        names = BETWEEN_NAMES.join(group.name for group in self.groups)
        choices = {"NAMES": f'those in service, with " | " between them. The file has {names}'}
        question = Question(
            CONFIRMED, new[0].place, text, choices, groups={fold(g.name): g.place for g in new}
        )
        groups = [
            _with_questions((group, group.provisional or not group.problem), fold(group.name), [question])
            if fold(group.name) in question.groups
            else group
            for group in self.groups
        ]
        return replace(self, groups=groups, questions=[*self.questions, question])


def unfinished_mark(path: Path) -> Path:
    """It exists while several of an inventory's files are being replaced, and says how to put them back."""
    resolved = Path(realpath(path))
    return resolved.parent / f"{resolved.name}.unfinished"


@contextmanager
def _without_collection() -> Iterator[None]:
    """A large file makes a million objects that live on, and the collector would keep visiting them."""
    was_on = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_on:
            gc.enable()


@_without_collection()
@keeping_networks()
def read_inventory(
    path: Path, options: ReadOptions | None = None, *, alone: bool = False, contents: Contents | None = None
) -> Inventory:
    """Raises InputError only if the file as a whole cannot be used. If read `alone`, it opens no other."""
    options, contents = options or ReadOptions(), {} if contents is None else contents
    if unknown := set(options.columns) - set(ROLES):
        raise InputError(f'--column: "{min(unknown)}" is not one of {", ".join(ROLES)}')
    if not alone and isfile(mark := unfinished_mark(path)):
        raise InputError(f"{path} may hold half of an accepted variant: do as {mark} says")
    interview = Interview(options.answers)
    headers = Headers(options.columns, interview)
    sheets = read_sheets(path, headers.score, contents)
    reading = Reading(options, interview, Claims(sheets))
    links = Links(reading, contents)
    others = links.take(sheets)
    headers.has_links = bool(links.tables)
    tables = _read_tables(path, others, headers, reading)
    entries: dict[str, list[Entry]] = defaultdict(list)
    sites = cache(lambda cell: sites_in(path.parent / cell.replace("\\", "/")))
    for entry in (entry for table in tables for entry in table.entries):
        entries[entry.group].append(entry)
        if alone and any(map(entry.row.cell, entry.table.roles.get("network", ()))):
            raise InputError(
                f"{entry.place()} names another file: expected one workbook with a sheet of links"
            )
        if entry["network"] and not is_a_table(entry["network"]):
            reading.on_networks.add(entry.group)
            reading.sites[entry.group] = sites(entry["network"])
    links.assign(entries, path.parent)
    for table in tables:
        table.titles_elsewhere = {cell for one in tables if one is not table for cell in one.header.cells}
        read_statuses(table, set(entries), reading)
        check_columns(table, reading)
        check_looks(table, reading)
    _count(tables, entries, reading)
    read = {
        key: _group(its, reading, links, path.parent)
        for key, its in entries.items()
        if any(one.fate != OUT for one in its)
    }
    if not read:
        why = "".join(f"; {one.place}: {one.text}" for one in list(interview.open.values())[:1])
        raise InputError(f"{path} has no groups under its header in row {tables[0].header.number}{why}")
    for entry in (entry for table in tables for entry in table.entries):
        reading.claims.row(entry.table.sheet, entry.row, entry.fate, with_cells=False)
    on_links = (on_decimals := links.on_decimals()) + links.finish()
    questions = list(interview.open.values())
    groups = {key: _with_questions(group, key, questions) for key, group in read.items()}
    left_out = [its[0].name for key, its in entries.items() if key not in read]
    is_confirmed = bool(interview.known(*CONFIRMED))
    return Inventory(
        list(groups.values()),
        {role: one.title(one.roles[role][0]) for role in ROLES for one in tables[::-1] if role in one.roles},
        list({table.sheet.name: None for table in tables + links.tables if not table.sheet.separator}),
        on_links + _notes(tables, left_out, interview.used.items()) + [_UNCONFIRMED] * (not is_confirmed),
        questions,
        reading.claims.balance(),
        lambda: _lines(tables, groups, reading.claims),
        lambda: _excerpt(tables, links, read, left_out, interview),
        is_confirmed,
        entries,
        links.drawn,
        interview.remembered,
        links.rows,
        tuple(one.name for one in others if one.name and all(table.sheet is not one for table in tables)),
        on_decimals,
    )


def _read_tables(path: Path, sheets: list[Sheet], headers: Headers, reading: Reading) -> list[Table]:
    """Finds the tables and their rows, and deals with everything around them."""
    of_links = {fold(sheet.name) for sheet in reading.claims.sheets if sheet not in sheets}
    wanted = {fold(name) for name in reading.options.sheets} - of_links
    if absent := wanted - {fold(sheet.name) for sheet in sheets if sheet.name}:
        names = ", ".join(quoted(sheet.name) for sheet in sheets if sheet.name) or "none, being a CSV file"
        raise InputError(f'{path} has no sheet "{min(absent)}"; it has {names}')
    found = {sheet: rows.split(sheet, headers) for sheet in sheets}
    offered = [sheet for sheet in sheets if found[sheet][0] and (not wanted or fold(sheet.name) in wanted)]
    if damage := next((one.damage for one in offered or sheets if one.damage), None):
        raise InputError(f"{path}: {damage}")
    met = {role for sheet in offered for table, _ in found[sheet][0] for role in table.chosen}
    if len(offered) < max(len(wanted), 1) or reading.options.columns.keys() - met:
        asked = "".join(f', and "{name}" for the {role}' for role, name in reading.options.columns.items())
        raise InputError(
            f"{path}: found no header row with a group column{asked}. Expected names such as Group, "
            "Controller, Size, Failure kind, Count and Budget; point to others with --column group=NAME"
        )
    tables: list[Table] = []
    loose: list[rows.Loose] = []
    doubts: dict[Sheet, str] = {}
    listed: set[str] = set()
    for sheet in sorted(offered, key=lambda one: (one.is_hidden, not is_label(one.name))):
        parts, header_rows, above = found[sheet]
        by_rows = ((table.roles["group"][0], below) for table, below in parts if "controller" in table.roles)
        its = {fold(row.cell(column)) for column, below in by_rows for row in below[:-1]} - {""}
        answer = (reading.interview.known("sheet", sheet.name) or "").lower()
        doubt = _doubt(sheet, its & listed) if tables or sheet.is_hidden else None
        if not wanted and answer != "read" and (doubt or answer):
            doubts[sheet] = doubt or "The sheet has a table."
            continue
        is_plain = _is_plain(sheet) or (
            len(offered) == 1 and is_name(unknown_words(sheet.name) - DOCUMENT - {*"()"})
        )
        if not (wanted or tables or is_plain):
            text = "The sheet's name is not known to be harmless."
            reading.ask(("sheet", sheet.name), sheet.place(0), text, {"read": "its table is read"})
        listed |= its
        loose += [rows.Loose(sheet, row) for row in above]
        for row in header_rows:
            reading.claims.row(sheet, row, "header")
        for table, below in parts:
            if all(table.header.cells.count(table.title(columns[0])) > 1 for columns in table.roles.values()):
                where = sheet.place(table.header.number)
                raise InputError(f"{path}, {where}: tables stand side by side; move one below the other")
            loose += rows.fill(table, below, reading)
            reading.find_meanings(table)
            tables.append(table)
    if not tables:
        raise InputError(f"{path}: every sheet with a table is hidden or ignored; name one with --sheet")
    outside = Outside(tables, reading)
    outside.rows(loose)
    for sheet in sheets:
        if sheet in offered and sheet not in doubts:
            outside.notes(sheet)
        else:
            outside.sheet(sheet, bool(wanted and found[sheet][0]), doubts.get(sheet))
    return tables


def _doubt(sheet: Sheet, listed_twice: set[str]) -> str | None:
    """Why a further sheet's table is not joined to the others without a question."""
    if sheet.is_hidden:
        return "The sheet has a table, but is hidden."
    if listed_twice:
        return f"The sheet lists controllers of {quoted(min(listed_twice))}, as another sheet does."
    return None if _is_plain(sheet) else "The sheet has a table, and a name that is not known to be harmless."


def _is_plain(sheet: Sheet) -> bool:
    """Whether a sheet is named with words for a document and no date, or after a cell of most of its rows."""
    name = re.sub(r"^Sheet\d+$", "Sheet", sheet.name)
    is_in_rows = 2 * sum(name in row.cells for row in sheet.rows) > len(sheet.rows)
    return (is_label(name) and not is_footer(name)) or is_in_rows


def _count(tables: list[Table], entries: dict[str, list[Entry]], reading: Reading) -> None:
    check_names(entries, reading)
    check_confirmed(entries, reading)
    retire_groups(entries, reading)
    members = {
        key: some for key, its in entries.items() if (some := [e for e in its if e.fate == "controller"])
    }
    check_joins(tables, entries, reading)
    count_members(tables, reading)
    check_groups(tables, members, reading)


def _group(entries: list[Entry], reading: Reading, links: Links, folder: Path) -> tuple[Group, bool]:
    """The group with its problems, and whether all of its values were read."""
    values, problems, unread = Values(entries, reading), list[str](), list[object]()

    def settled(find: Callable[[], T]) -> T | None:
        try:
            return find()
        except (cells.Unsettled, Asked) as problem:
            problems.extend(filter(None, [str(problem)]))
            unread.append(find)
            return None

    def read_budget() -> int | None:
        if (budget := values.agreed("budget", cells.message_count)) is None and needs_budget:
            raise missing(entries, "budget")
        return budget

    file = settled(lambda: values.agreed("network", cells.network_file))
    live = [entry for entry in entries if entry.fate != OUT]
    drawn = None if unread else settled(lambda: links.draw(live, file))
    if not file or is_a_table(file):
        file = drawn.source if drawn else None
    needs_budget, network = not (file or unread), None
    n = settled(lambda: size_of(live, values.agreed("size", cells.controller_count)))
    faults, budget = settled(values.faults) or (), settled(read_budget)
    steps = settled(lambda: values.agreed("steps", cells.step_limit))
    delay = settled(lambda: values.agreed("delay", cells.delay_limit))
    try:
        if n is not None and not 2 <= n <= MAX_NODES:
            raise InputError(f"a group has 2 to {MAX_NODES} controllers, and this one has {n:,}")
        if file and steps is not None:
            raise InputError("a group on a network has no limit on steps: limit its delay instead")
        if needs_budget and (delay is not None or re.search("@|cut:", "".join(faults))):
            raise InputError(
                "a limit on delay, the loss of a site or a cut link needs a network file or a sheet of links"
            )
        if n and faults and file:
            path = Path(file) if drawn else folder / file
            network = read_problem(path, drawn.text if drawn else read_text(path), faults, n, live, reading)
            faults = network.faults
        elif n and faults and needs_budget:
            api.Question(n, faults, 0).require_askable()
    except InputError as error:
        problems.append(f"{entries[0].place()}: {error}")
    roster = options = None
    if reading.options.rosters and n and not problems:
        size = n
        roster = settled(lambda: read_roster(live, size, lambda: values.agreed("port", cells.whole_number)))
        options = settled(lambda: read_options(live))
    name = Counter(entry.name for entry in entries).most_common(1)[0][0]
    problem = "; ".join(problems) or None
    group = Group(
        name, entries[0].place(), n, faults, budget, problem, steps, roster or (), False, file, network, delay
    )
    has_liars = re.search("byzantine:[1-9]", " ".join(faults)) is not None
    group = replace(
        group, signed=reading.options.signed and has_liars, links=tuple(drawn.links if drawn else ())
    )
    return replace(group, options=options or ()), not (problems or unread)


def _with_questions(read: tuple[Group, bool], key: str, questions: list[Question]) -> Group:
    group, is_whole = read
    own = [one for one in questions if key in one.groups] + [one for one in questions if one.touches_all]
    said = [f"{one.groups.get(key, one.place)}: {one.text}" for one in own[:_QUESTIONS_NAMED]]
    if more := len(own[_QUESTIONS_NAMED:]):
        said.append(f"There {'is' if more == 1 else 'are'} {counted(more, 'more question')}.")
    problem = "; ".join(filter(None, (group.problem, " ".join(said).rstrip(".")))) or None
    return replace(group, problem=problem, provisional=is_whole and bool(own))


def _excerpt(
    tables: list[Table],
    links: Links,
    read: dict[str, tuple[Group, bool]],
    left_out: list[str],
    interview: Interview,
) -> Excerpt:
    questions = [replace(one, text="A question about it is open.") for one in interview.open.values()]
    groups = {key: _with_questions(group, key, questions) for key, group in read.items()}
    rows, public = defaultdict(list), set[str]()
    for table in tables:
        public.update(table.header.cells, [table.sheet.name])
        for entry in table.entries:
            public.update(entry.values, [entry.name])
            if group := groups.get(entry.group):
                rows[group.name].append(f"{entry.place()} ({entry.fate}): {' | '.join(entry.values)}")
    for key, its in links.rows.items():
        rows[groups[key].name] += [f"{one.place()} ({one.fate}): {' | '.join(one.values)}" for one in its]
        public.update(cell for one in its for cell in (*one.values, *one.table.header.cells))
    answers = [
        ((kind, *(text if text in public or kind == "format" else "..." for text in texts)), answer)
        for (kind, *texts), answer in interview.used.items()
    ]
    return Excerpt(list(groups.values()), rows, _notes(tables, left_out, answers))


def _notes(tables: list[Table], left_out: list[str], answers: Iterable[tuple[Key, str]]) -> list[str]:
    unread = {
        table.header.cell(column): None
        for table in tables
        for column in table.sorts
        if table.header.cell(column) and column != table.site_column
    }
    notes = [f"columns that give no value: {', '.join(map(quoted, unread))}"] * bool(unread)
    notes += [f"groups with no row in service: {', '.join(map(quoted, left_out))}"] * bool(left_out)
    return notes + [f"the mapping file says {key_name(key)} = {quoted(answer)}" for key, answer in answers]


def _lines(tables: list[Table], groups: dict[str, Group], claims: Claims) -> Iterator[Line]:
    entries = {(table.sheet, entry.row.number): entry for table in tables for entry in table.entries}
    for sheet, row in ((one, row) for one in claims.sheets for row in one.rows):
        entry = entries.get((sheet, row.number))
        group = groups.get(entry.group) if entry else None
        yield {
            "Sheet": sheet.name,
            "Row": row.number,
            "Read as": claims.fates[sheet, row.number],
            "Group": group.name if group else entry.name if entry else None,
            "Controller": entry["controller"] if entry else None,
            "Counts as": entry.controllers if entry and entry["controller"] else None,
            "Size": group.n if group else None,
            "Fault model": group.fault if group else None,
            "Budget": group.budget if group else None,
            "Most steps": group.max_steps if group else None,
            "Network": group.network_file if group else None,
            "Most delay (ms)": group.max_delay if group else None,
            "Problem": (group.problem or group.impossible) if group else None,
            "Cells": row.text,
        }
