"""Deals with each column of a table: it is read, or each of its cells is harmless, or it is asked about."""

import re
from collections import Counter
from collections.abc import Callable, Collection, Sequence
from datetime import date
from functools import cache

from rbfoundry.fleet import cells
from rbfoundry.fleet.grid import Look, fold, quoted, word_set
from rbfoundry.fleet.headers import VALUES, numbers_the_rows
from rbfoundry.fleet.labels import (
    EQUIPMENT,
    IN_SERVICE,
    NO_NAME,
    NOT_IN_SERVICE,
    PLACEHOLDER,
    is_equipment,
    is_name,
    named_in,
    stem,
    unnumbered,
    words,
)
from rbfoundry.fleet.reading import OUT, Entry, Reading, Table
from rbfoundry.fleet.titles import DESCRIBING, ROLES, sort_of, title_words

_CHOICES = {
    "ignore": "the column changes no group",
    "values": "ask about each different value in it",
    **dict.fromkeys(ROLES, "the column holds that"),
}
_ONE_OF_SEVERAL = re.compile(r"\b(ied|rtu|plc|relay|member)\b|^(controller|ctrl)$")
_NAMES = ("describing", "site", "place", "name", "host", "serial", "id", "ip", "address", "port")
_PLAIN_WORD = re.compile(r"(?<![^\s(])[a-z]{3,}(?![^\s),;])")
_TOKEN = re.compile(
    r"(?<![^\W_])[^\W\d_]{3,}(?![^\W_])|[=+]|^n-(?=\d$)|(?<=\d) ?[,;/&] ?(?=\S*\d\S*\d|[a-z]+\d)"
)
_PEOPLE = r"\b(by|to|engineer|technician|contact|person|author|email|inspector|manager|supervisor)$"
_EVERYDAY = (EQUIPMENT | DESCRIBING) | word_set("""
    good fair poor very excellent average high medium low critical fibre fiber radio copper cellular ethernet
    indoor outdoor kiosk house hut yard road street lane jan feb mar apr may jun jul aug sep oct nov dec
""")
_USUAL = 3  # rows that must have a word
_SHOWN = 3


def check_columns(table: Table, groups: set[str], reading: Reading) -> None:
    roles = {column: role for role, columns in table.roles.items() for column in columns}
    _read_statuses(table, groups, reading)
    for column, values in enumerate(table.columns):
        reading.claims.column(table, column, values)
        role, title = roles.get(column), table.title(column)
        if role is None or role in ("address", "port"):
            _check_unread(
                table, column, values, "ip" if role else table.sorts.get(column, "unknown"), reading
            )
            if not (role and reading.options.rosters):
                continue
        rows = table.sheet.formulas.get(column, ())
        for entry in (one for one in table.entries if one.row.number in rows) if rows else ():
            text = f"The column {quoted(title)} has formulas, and their saved results may be out of date."
            choices = {"trust": "the workbook is calculated before it is saved"}
            reading.ask(("formulas", title), entry.place(column), text, choices, [entry.group])
        is_struck = table.sheet.looks.get(table.header.number, {}).get(column, Look()).line
        if (
            (is_struck or column in table.sheet.hidden_columns)
            and role in VALUES
            and role not in table.chosen
        ):
            text = f"The column {quoted(title)} is {is_struck or 'hidden'}."
            choices = {role: "it is read all the same", "ignore": _CHOICES["ignore"]}
            reading.ask(("column", title), table.sheet.place(table.header.number, column), text, choices)


def _check_unread(table: Table, column: int, values: Sequence[str], sort: str, reading: Reading) -> None:
    title, distinct = table.title(column), dict.fromkeys(filter(None, values))
    is_harmless = _rule(table, column, sort, values) if distinct else bool
    odd = [value for value in distinct if not is_harmless(value) and not PLACEHOLDER.fullmatch(fold(value))]
    odd = [value for value in odd if fold(value) not in reading.meanings]
    meant = [value for value in distinct if fold(value) in reading.meanings] if reading.meanings else []
    if odd:
        shown = ", ".join(map(quoted, odd[:_SHOWN])) + (
            f" and {len(odd) - _SHOWN:,} more" * (len(odd) > _SHOWN)
        )
        text = f"The column {quoted(title)} is not understood. It holds {shown}."
        is_one_of_many = (
            list(map(stem, table.header.cells)).count(stem(title)) > 2
        )  # "Member 1", "Member 2"...
        key, choices = (stem(title), {"ignore": _CHOICES["ignore"]}) if is_one_of_many else (title, _CHOICES)
        if (
            reading.ask(("column", key), table.entries[values.index(odd[0])].place(column), text, choices)
            != "values"
        ):
            odd = []
    for value in (*odd, *meant):
        entries = (entry for entry, own in zip(table.entries, values, strict=True) if own == value)
        text = f"The column {quoted(title)} holds {quoted(value)}."
        reading.count_or_skip(("value", title, value), entries, column, text, value, touched=None)


def _rule(table: Table, column: int, sort: str, values: Sequence[str]) -> Callable[[str], bool]:
    """Which cells are harmless in a column of this sort."""
    name = title_words(table.header.cell(column))
    entry_of = dict(zip(values, table.entries, strict=True))

    def own(value: str) -> set[str]:
        """The words of the title, and of the names in the value's row."""
        entry = entry_of[value]
        named = (entry.row.cell(i) for i, its in table.sorts.items() if its in _NAMES and sort not in _NAMES)
        return set(words(" ".join((name, entry.name, *named))))

    if sort in ("device", "controller"):
        is_second = _ONE_OF_SEVERAL.search(name) or name == title_words(table.title(table.naming))
        if "controller" in table.chosen:
            sort = "id"
        elif not is_second:
            return lambda value: (
                is_name(value, own(value)) and bool(re.search(r"\d", value) or is_equipment(value))
            )
    if sort in ("group", "other group"):  # a second name for each group, or one for all
        pairs = {
            (entry.group, fold(value)) for entry, value in zip(table.entries, values, strict=True) if value
        }
        names, aliases = {one for one, _ in pairs}, {one for _, one in pairs}
        is_alias = len(pairs) == len(names) and len(aliases) in (1, len(names))
        is_alias &= all(one == alias or alias not in names for one, alias in pairs)
        sort = "id" if is_alias or "group" in table.chosen else "unknown"
    if sort in _NAMES:
        fits = _outliers(values, is_of_people=bool(re.search(_PEOPLE, name)))
        is_sure = cache(lambda shape: fits(shape, ()) and is_name(shape))
        return lambda value: (
            is_sure(unnumbered(value)) or (fits(value, its := own(value)) and is_name(value, its))
        )
    if sort in ("type", "description"):
        common = set.intersection(*(set(words(value)) for value in set(values)))  # They set no row apart.
        is_prose = sort == "description" and len(common) > _SHOWN
        return lambda value: (
            is_name(" ".join(common).title())
            and is_equipment(value, own(value) | (set() if is_prose else common))
        )
    is_settled = sort == "settled" or (sort == "numbering" and numbers_the_rows(list(filter(None, values))))
    return lambda value: is_settled or (sort == "quantity" and value == "1")


def _outliers(values: Sequence[str], is_of_people: bool) -> Callable[[str, Collection[str]], bool]:
    """A test of whether a cell is like the others. One with a rare word or sign may be a remark or a list."""
    shapes = Counter(map(unnumbered, filter(None, values)))
    uses: Counter[str] = Counter()
    for shape, count in shapes.items():
        uses.update(dict.fromkeys(_TOKEN.findall(shape.lower()), count))

    def rare(value: str) -> set[str]:
        return {token for token in _TOKEN.findall(value.lower()) if uses[token] < _USUAL} - _EVERYDAY

    def is_most(test: Callable[[str], object]) -> bool:
        return 5 * sum(count for shape, count in shapes.items() if test(shape)) > 4 * shapes.total()

    is_coded = is_most(lambda shape: shape[0].isdigit())
    is_capitalised = is_most(lambda shape: not _PLAIN_WORD.search(shape))
    is_repetitive = not is_of_people and is_most(lambda shape: not rare(shape))

    def fits(value: str, own: Collection[str]) -> bool:
        if NO_NAME.fullmatch(fold(value)) or value == "DHCP":
            return True
        odd = rare(value) if is_repetitive else set()
        odd |= set(_PLAIN_WORD.findall(value)) - _EVERYDAY if is_capitalised else set()
        return odd <= set(own) and not (is_coded and not re.search(r"\d", value))

    return fits


def _read_statuses(table: Table, groups: set[str], reading: Reading) -> None:
    columns = [one for one in table.roles.get("status", ()) if any(e.row.cell(one) for e in table.entries)]
    sorts = {column: sort_of(table.header.cell(column)) for column in columns}
    for column in list(columns):
        values = set(table.columns[column]) - {""}
        is_known = any(_status(value, sorts[column], reading) != "unknown" for value in values)
        answer = (reading.interview.known("column", table.title(column)) or "").lower()
        if len(values) > 1 and not is_known and answer != "status" and "status" not in table.chosen:
            _check_unread(table, column, table.columns[column], "unknown", reading)
            columns.remove(column)
    status_of = cache(lambda cell, sort: _status(cell, sort, reading))
    known = [[status_of(cell, sorts[column]) for cell in table.columns[column]] for column in columns]
    for entry, *statuses in zip(table.entries, *known, strict=True):
        said = dict(zip(columns, statuses, strict=True))
        for column, status in said.items():
            if status not in ("in", "silent"):
                _ask_status(entry, column, status, set(said.values()), groups, reading)
                if entry.is_in_question or entry.fate == OUT:
                    break


def _ask_status(
    entry: Entry, column: int, status: str, said: set[str], groups: set[str], reading: Reading
) -> None:
    title, cell = entry.table.title(column), entry.row.cell(column)
    is_heading = entry.fate == "group row" and "controller" in entry.table.roles
    if status == "out" and "in" not in said:
        text = f"The column {quoted(title)} marks rows as not in service, as with {quoted(cell)}."
        reading.count_or_skip(("inactive", title), [entry], column, text, "", is_out=True)
    elif status == "blank" and not (said & {"in", "out"} or is_heading):
        text = f"The column {quoted(title)} is blank in some rows, which may not be in service."
        reading.count_or_skip(("blank", title), [entry], column, text, "blank")
    elif status == "ahead" and "out" not in said:
        text = f"The column {quoted(title)} has dates that may be still to come, such as {quoted(cell)}."
        reading.count_or_skip(("future", title), [entry], column, text, cell)
    elif status in ("out", "unknown"):
        why = "another column contradicts" if status == "out" else "is not known as a status"
        text = f"The column {quoted(title)} holds {quoted(cell)}, which {why}."
        reading.count_or_skip(
            ("value", title, cell), [entry], column, text, cell, touched=named_in(cell, groups)
        )


def _status(cell: str, sort: str, reading: Reading) -> str:
    """One of in, out, silent (nothing against it), blank, ahead and unknown."""
    text, is_end = fold(reading.meanings.get(fold(cell), cell)), sort == "until"
    if PLACEHOLDER.fullmatch(text):
        return "silent" if is_end else "blank"
    if NOT_IN_SERVICE.fullmatch(text) or IN_SERVICE.fullmatch(text):
        return "in" if IN_SERVICE.fullmatch(text) else "out"
    if sort != "status" and text in (*cells.TICKS, *cells.CROSSES):
        return "out" if (text in cells.TICKS) == is_end else "silent" if is_end else "in"
    if sort != "status" and re.fullmatch(cells.DATE, text):
        when = cells.when(text, date.today())
        return "silent" if when == ("ahead" if is_end else "past") else "out" if is_end and when else "ahead"
    return "unknown"
