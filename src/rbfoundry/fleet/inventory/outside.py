"""Deals with all that stands outside the tables: titles, totals, other rows, other sheets, and notes."""

import re
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import cache, cached_property, partial
from itertools import starmap
from typing import NamedTuple

from rbfoundry.fleet.inventory import cells
from rbfoundry.fleet.inventory.headers import VALUES
from rbfoundry.fleet.inventory.kinds import failure_kind
from rbfoundry.fleet.inventory.questions import Key
from rbfoundry.fleet.inventory.reading import Entry, Reading, Table
from rbfoundry.fleet.inventory.rows import ROW_CHOICES, TALLY, Loose
from rbfoundry.fleet.inventory.shapes import (
    IN_SERVICE,
    NOT_IN_SERVICE,
    PLACEHOLDER,
    is_footer,
    is_label,
    named_in,
)
from rbfoundry.fleet.inventory.titles import LINK_TITLES, REQUIREMENTS, sort_of
from rbfoundry.fleet.sheets.grid import UNCALCULATED, Note, Sheet, fold, quoted

_IGNORE = {"ignore": "it changes no group"}
_PICK_LISTS = re.compile(r"(pick ?|drop ?down |validation )?lists?|look ?ups?|validation|drop ?downs?")
_BANDING = re.compile(r"MOD\(ROW\(\),[23]\)(=[01]|<>0)?|IS(EVEN|ODD)\(ROW\(\)\)|(\$[A-Z]+)\d+<>\3\d+")
_NUMBER = re.compile(r"(?<![\w./:-])\d{1,18}(?:,\d{3}){0,5}(?![\w./:-])")
_TALLY_WORDS = re.compile(
    r"(?i)showing 1 to|\b(grand|sub-? ?totals?|totals?|count|sum|number of|rows?|records?"
    r"|labels|entries|items|affected|selected)\b"
)


class Outside:
    def __init__(self, tables: list[Table], reading: Reading) -> None:
        self._tables, self._reading = tables, reading
        self._entries = [entry for table in tables for entry in table.entries]
        self._groups: dict[str, list[Entry]] = defaultdict(list)
        for entry in self._entries:
            self._groups[entry.group].append(entry)
        self._controllers = {entry["controller"] for entry in self._entries} - {""}
        self._scopes = {None: self._entries} | {table: table.entries for table in tables}
        self._figures = cache(lambda scope, column: _figures(self._scopes[scope], column))

    @cached_property
    def _row_comments(self) -> set[str]:
        rows = {(entry.table.sheet, entry.row.number) for entry in self._entries}
        notes = ((table.sheet, note) for table in self._tables for note in table.sheet.notes)
        return {note.text for sheet, note in notes if note.what == "comment" and (sheet, note.row) in rows}

    def is_label(self, text: str) -> bool:
        return bool(re.fullmatch(r"[-=+_*| ]*", text)) or is_label(text, self._groups)

    def rows(self, rows: list[Loose]) -> None:
        last_total = (rows[0].table if rows else None, 0)
        pages = [int(n) for one in rows for n in re.findall(r"(?i)\bpage (\d{1,6})", one.row.text)]
        last_pages = [
            int(n) for one in rows for n in re.findall(r"(?i)\bpage \d+ of (\d{1,6})", one.row.text)
        ]
        has_all_pages = len(set(pages)) == max(pages + last_pages, default=0)
        titles = {one.row.text for one in rows if not one.table}
        paragraphs: list[list[Loose]] = []
        for one in rows:
            sheet, row, table, position = one
            is_whole = has_all_pages or "page" not in row.text.lower()
            if self._adds_up(one, last_total[1] if last_total[0] is table else 0):
                fate, last_total = "total", (table, position)
                if table:
                    table.breaks.append(row.number)
            elif table and _is_heading(one):
                fate = "title or footer"
                table.breaks.append(row.number)
            elif is_whole and self.is_label(row.text) and (row.text in titles or _is_footer(one)):
                fate = "title or footer"
            else:
                if table and _is_between_groups(one):  # It may be a heading, even if it is ignored.
                    table.breaks.append(row.number)
                last = paragraphs[-1][-1] if paragraphs else None
                is_next = last and (last.sheet, last.row.number + 1) == (sheet, row.number)
                if not (last and is_next and _is_text(last) and _is_text(one)):
                    paragraphs.append([])
                paragraphs[-1].append(one)
                continue
            self._reading.claims.row(sheet, row, fate)
        for paragraph in paragraphs:
            (sheet, row, table, _), said = paragraph[0], " / ".join(one.row.text for one in paragraph)
            what = "is a total that does not add up" if TALLY.search(said) else "is not known to be harmless"
            text = f"The {'text' if paragraph[1:] else 'row'} {quoted(said)} {what}."
            choices = ROW_CHOICES if table and not paragraph[1:] else _IGNORE
            answer = self._reading.ask(("row", said), sheet.place(row.number), text, choices)
            for one in paragraph:
                self._reading.claims.row(sheet, one.row, "ignored row" if answer else "row in question")

    def sheet(self, sheet: Sheet, is_left_out: bool, why: str | None) -> None:
        """For a sheet that is not read. `why` is given if it has a table."""
        is_harmless = self._is_a_choice if _PICK_LISTS.fullmatch(fold(sheet.name)) else None
        is_for_links = "link" in fold(sheet.name)  # Sites such as North and East would pass for labels.
        odd = (row for row in sheet.rows if why or is_for_links or not self.is_label(row.text))
        row = next(
            (row for row in odd if why or not (is_harmless and all(map(is_harmless, row.cells)))), None
        )
        fate = "ignored row" if row else "title or footer"
        if (row or sheet.damage) and not is_left_out:
            text = (
                why or sheet.damage or f"The sheet has no table, and says {quoted(row.text if row else '')}."
            )
            text += f" A table of links has the columns {LINK_TITLES}." * is_for_links
            choices = {"ignore": "whatever the sheet holds, now or in a later file, changes no group"} | (
                {"read": "its table is read too"} if why else {}
            )
            if not self._reading.ask(
                ("sheet", sheet.name), sheet.place(row.number if row else 0), text, choices
            ):
                fate = "row in question"
        for row in sheet.rows:
            self._reading.claims.row(sheet, row, fate)
        self.notes(sheet, is_settled=is_left_out or bool(why) or fate != "title or footer")

    def _is_a_choice(self, cell: str) -> bool:
        """Whether a cell of a sheet of pick lists is a title, or a word that a table's cell may hold."""
        is_status = IN_SERVICE.fullmatch(fold(cell)) or NOT_IN_SERVICE.fullmatch(fold(cell))
        is_value = cells.reads(failure_kind, cell) or cells.reads(cells.yes_or_no, cell) or is_status
        is_word = (
            is_value
            or (cell.isdigit() and len(cell) < 4)
            or sort_of(cell.removesuffix("s")) != "unknown"
            or self.is_label(cell)
        )
        return bool(is_word) and fold(cell) not in self._groups and cell not in self._controllers

    def notes(self, sheet: Sheet, is_settled: bool = False) -> None:
        tables = [table for table in self._tables if table.sheet is sheet]
        entries = (
            {entry.row.number: entry for table in tables for entry in table.entries} if sheet.notes else {}
        )
        for index, note in enumerate(sheet.notes):
            self._reading.claims.note(sheet, index)
            if is_settled or self._is_harmless(note, tables):
                continue
            key: Key = note.what.split()[0], note.text
            text = f"The {note.what} {quoted(note.text)} is not known to be harmless."
            if note.what == "comment" and note.row in entries:
                if (self._reading.interview.known(*key) or "").lower() == "ignore":  # said of one outside
                    self._reading.interview.reopen(*key)
                self._reading.count_or_skip(key, [entries[note.row]], None, text, note.text, touched=None)
            else:
                if note.what == "comment":
                    key = self._key_outside(note.text)
                self._reading.ask(key, sheet.place(note.row), text, _IGNORE)

    def _key_outside(self, comment: str) -> Key:
        """A comment outside the table has other answers than the same on a row, so it may need a key too."""
        answer = (self._reading.interview.known("comment", comment) or "ignore").lower()
        return "text" if answer != "ignore" or comment in self._row_comments else "comment", comment

    def _is_harmless(self, note: Note, tables: list[Table]) -> bool:
        if note.what == "picture or shape":  # a logo
            return bool(tables) and note.row <= tables[0].header.number
        if note.what == "range name":
            return self.is_label(re.sub("_|(?<=[a-z])(?=[A-Z])", " ", note.text))
        if note.what.startswith("rule"):
            return "strikes" not in note.what and all(_repeats_cells(note, table) for table in tables)
        return note.what not in ("part", "form control", "comment", "merged cell") and self.is_label(
            note.text
        )

    def _adds_up(self, one: Loose, since: int) -> bool:
        """Whether the row is a total, and each of its numbers counts or sums the rows that it covers."""
        numbers: list[tuple[int | None, int]] = []
        required: dict[int, str] = {}
        rest, table = [], one.table
        asked = {one for role in REQUIREMENTS for one in table.roles.get(role, ())} if table else set()
        named = named_in(one.row.text, self._groups) | ({fold(one.row.cells[0])} & self._groups.keys())
        for column, cell in enumerate(one.row.cells):
            is_described = (
                table and table.sorts.get(column) == "describing" and not re.search("[a-z]", fold(cell))
            )
            if cell == UNCALCULATED or PLACEHOLDER.fullmatch(fold(cell)) or is_described:
                continue
            if column in asked and not TALLY.search(cell):
                required[column] = cell
                continue
            if (
                table
                and not TALLY.search(cell)
                and cells.reads(cells.whole_number, cell)
                and fold(cell) not in named
            ):
                numbers.append((column, cells.whole_number(cell)))
                continue
            for name in named:
                cell = re.sub(rf"(?i)\b{re.escape(name)}\b", " ", cell)
            numbers += [(None, int(found.replace(",", ""))) for found in _NUMBER.findall(cell)]
            rest.append(_TALLY_WORDS.sub(" ", _NUMBER.sub(" ", cell)))
        # Nobody adds up failures or steps, so without a label such a row is a requirement.
        is_summable = required.keys() <= set(table.roles.get("budget", ()) if table else ())
        is_bare = (numbers or required) and is_summable and not rest and one.position > since + 1
        said = " | ".join(rest)
        for cell in table.entries[one.position - 1].row.cells if table and one.position else ():
            said = said.replace(cell, " ") if len(cell) > 2 else said  # the region that a subtotal is for
        # Any other name may be that of a group, such as "Total Refinery".
        if not (is_bare or TALLY.search(one.row.text)) or not is_label(said):
            return False

        def covers(entries: list[Entry], figures: Callable[[int | None], _Figures]) -> bool:
            def is_drawn(column: int, cell: str) -> bool:
                """Whether a requirement is the sum of the rows above, or repeats one of theirs."""
                is_sum = (
                    cells.reads(cells.whole_number, cell) and cells.whole_number(cell) in figures(column).sums
                )
                # Between the rows, it could be a requirement of just the group above.
                is_theirs = entries is own or (table is not None and one.position in (0, len(table.entries)))
                return is_theirs and (is_sum or (not is_bare and cell in figures(column).cells))

            return all(
                number in figures(None).sums | figures(column).sums - {0} for column, number in numbers
            ) and all(starmap(is_drawn, required.items()))

        own = [entry for name in named for entry in self._groups[name]]
        own = own or (table.entries[since : one.position] if table else [])
        return bool((named or table) and covers(own, cache(partial(_figures, own)))) or any(
            covers(self._scopes[scope], partial(self._figures, scope)) for scope in (table, None) if not named
        )


def _is_between_groups(one: Loose) -> bool:
    entries, at = one.table.entries if one.table else [], one.position
    return at < len(entries) and not (at and entries[at - 1].group == entries[at].group)


def _is_heading(one: Loose) -> bool:
    """Whether a row between two groups only repeats a name that the next row gives, or names a region."""
    entries, at = one.table.entries if one.table else [], one.position
    if not _is_between_groups(one):
        return False
    rest = re.sub(r"^(group|substation|site|region):? | (group|substation|region)$", "", fold(one.row.text))
    is_region = is_label(rest) and fold(one.row.text).endswith(" region")
    return is_region or rest in (
        entries[at].group,
        *(fold(entries[at].row.cell(i)) for i in entries[at].table.places),
    )


def _is_footer(one: Loose) -> bool:
    """Below a header, a label must be a line or a footer, and not stand where a group's heading would."""
    below, text = one.table.entries[one.position : one.position + 1] if one.table else [], one.row.text
    is_heading = below and not below[0]["group"] and "page" not in text.lower()
    return not re.search(r"\w", text) or (is_footer(text) and not is_heading)


def _is_text(one: Loose) -> bool:
    """Rows of text that follow each other share one question."""
    return not one.table or sum(map(bool, one.row.cells)) < 3


def _repeats_cells(rule: Note, table: Table) -> bool:
    """Whether conditional formatting only colours what is read anyway, and so cannot single out a row."""
    read = {column for role in (*VALUES, "status") for column in table.roles.get(role, ())}
    read |= {column for column, sort in table.sorts.items() if sort == "grade"}
    return bool(_BANDING.fullmatch(rule.text.replace(" ", "")) or (rule.columns and rule.columns <= read))


class _Figures(NamedTuple):
    sums: set[int]
    cells: set[str]


def _figures(entries: Sequence[Entry], column: int | None) -> _Figures:
    """What a total may say of a column. Without one, the sums are the counts of rows and groups."""

    def total(texts: Sequence[str]) -> int:
        return sum(cells.whole_number(text) for text in texts if cells.reads(cells.whole_number, text))

    if column is None:
        listed = sum(entry.fate != "group row" for entry in entries)
        sizes = {entry.group: entry["size"] for entry in entries if entry["size"]}
        groups = len({entry.group for entry in entries})
        return _Figures({listed or len(entries), total(list(sizes.values())) or listed, groups}, set())
    given = [(entry.group, cell) for entry in entries if (cell := entry.row.cell(column))]
    texts = [cell for _, cell in given]
    return _Figures({total(texts), total(list(dict(given).values()))}, set(texts))
