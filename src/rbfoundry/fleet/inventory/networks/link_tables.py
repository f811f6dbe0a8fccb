"""Finds a table of links, and reads its rows. Knows nothing of which group a link serves."""

import math
import re
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from decimal import Decimal
from functools import partial
from itertools import pairwise
from typing import Any, TypeVar

from rbfoundry.core.errors import InputError
from rbfoundry.core.network_file import MAX_CIRCUITS, MAX_FIGURE
from rbfoundry.fleet.inventory import cells
from rbfoundry.fleet.inventory.cells import Unreadable, Unsettled
from rbfoundry.fleet.inventory.columns import check_read, check_unread
from rbfoundry.fleet.inventory.headers import HEADER_SEARCH_ROWS, joined
from rbfoundry.fleet.inventory.looks import check_looks
from rbfoundry.fleet.inventory.networks.decimals import DOUBTFUL, OTHER_SIGN, likely_sign, shown_sign
from rbfoundry.fleet.inventory.networks.files import site_key
from rbfoundry.fleet.inventory.outside import Outside
from rbfoundry.fleet.inventory.questions import Interview, Key
from rbfoundry.fleet.inventory.reading import OUT, Entry, Reading, Table
from rbfoundry.fleet.inventory.requirements import Asked, Values
from rbfoundry.fleet.inventory.rows import ROW_CHOICES, TALLY, Loose, check_widths
from rbfoundry.fleet.inventory.shapes import IN_SERVICE, NO_NAME, NOT_IN_SERVICE, PLACEHOLDER, named_in
from rbfoundry.fleet.inventory.titles import LINK_TITLES, sort_of, title_words
from rbfoundry.fleet.sheets.grid import Row, Sheet, fold, quoted

T = TypeVar("T")

_END = "(end|side|site|substation|station)"
_CURRENCY = "[$€£]|eur|gbp|usd"
_EXISTS = r"(is )?(exists?|existing|built|installed|in service|active)( \?)?"
_UNITS = {"delay": ("ms", "ms|msec|milliseconds"), "rent": ("monthly", "monthly|month|mo|pcm")}
_TITLES = {
    "from": rf"(from|source)( {_END})?|{_END} ?[a1]|a {_END}",
    "to": rf"(to|destination|target)( {_END})?|{_END} ?[bz2]|[bz] {_END}",
    "price": rf"((message|msg) (price|cost)|price|cost per (message|msg))( ({_CURRENCY}|per (message|msg)))*",
    "delay": rf"(one way )?(delay|latency)( (in )?({_UNITS['delay'][1]}))*",
    "rent": rf"(monthly (rent(al)?|cost|price|fee)|rent(al)?)( ({_CURRENCY}|per month|per mo|monthly|pcm))*",
    "via": r"(routed? )?(via|through)( sites?| substations?)?",
    "circuits": "(number of |no of )?circuits",
    "status": rf"(link )?(status|state)|{_EXISTS}|(exists or )?(could|can) be bought( \?)?",
}
_AMOUNT = re.compile(r"(\d{1,12}|[1-9]\d{0,2}([,.' \u2019])\d{3}(?:\2\d{3}){0,2})(?:(?!\2)[.,](\d{1,20}))?")
_SIGNS = {"point": "a point marks a fraction, as in 1,200.5", "comma": "a comma does, as in 1.200,5"}
_SIGN_NAMED = {"point": ".", "comma": ","}
_PLAIN_SORTS = ("numbering", "id", "owner", "person", "grade")
_STATES = {
    "link": rf"{IN_SERVICE.pattern}|exists?|existing|built|owned|leased|rented",
    "link to buy": "(could|can) (be bought|buy)|to buy|candidate|option(al)?|planned|proposed|offer(ed)?"
    "|quoted|on order",
    OUT: NOT_IN_SERVICE.pattern,
}


@dataclass(frozen=True)
class Link:
    """A row of the table. One that does not exist could be bought, and may lack its figures."""

    ends: tuple[str, str]
    via: tuple[str, ...] = ()
    price: int | None = None
    delay: int | None = None
    circuits: int = 1
    rent: Decimal | None = None  # for a month
    exists: bool = False

    @property
    def way(self) -> tuple[str, ...]:
        """Its sites in order, from the end that comes first by name."""
        return min(sites := (self.ends[0], *self.via, self.ends[1]), sites[::-1])

    @property
    def pair(self) -> frozenset[str]:
        return frozenset(self.ends)

    @property
    def hops(self) -> list[frozenset[str]]:
        """The pairs of sites whose spans carry it, if it is a route."""
        return list(map(frozenset, pairwise(self.way))) if self.via else []

    @property
    def entry(self) -> dict[str, Any]:
        """As one of a network file's `links`."""
        fields: dict[str, Any] = {"between": self.ends, "price": self.price, "delay": self.delay}
        optional = {"via": self.via, "circuits": self.circuits > 1 and self.circuits}
        return fields | {key: value for key, value in optional.items() if value}


class AboutLinks(Interview):
    """Keeps these questions apart, so that no answer about a controllers' column holds for the links' too."""

    def __init__(self, whole: Interview) -> None:
        super().__init__({})
        self._whole = whole
        self.touching: list[str] | None = None  # the groups that the next questions touch, or all

    def known(self, *key: str) -> str | None:
        return self._whole.known("links", *key)

    def reopen(self, *key: str) -> None:
        self._whole.reopen("links", *key)

    def ask(
        self, key: Key, place: str, text: str, choices: Mapping[str, str], groups: Iterable[str] | None = None
    ) -> str | None:
        if key[0] == "column" and "values" in choices:
            choices = {one: choices[one] for one in ("values", "ignore")}
            choices |= dict.fromkeys(("group", *_TITLES), "the column gives that")
        is_own = key[0] in (
            "link",
            "names",
            "differ",
        )  # Only these know their groups. Elsewhere a row has none yet.
        return self._whole.ask(("links", *key), place, text, choices, groups if is_own else self.touching)


def find_table(sheet: Sheet, interview: Interview) -> tuple[Table, list[Row]] | None:
    """The table without its entries, and the rows of its header."""
    for index, row in enumerate(sheet.rows[:HEADER_SEARCH_ROWS]):
        header = [row, *(one for one in sheet.rows[index + 1 : index + 2] if _has_units(one))]
        if table := _table(sheet, joined(*header) if header[1:] else row, interview):
            return table, header
    return None


def _has_units(row: Row) -> bool:
    units = rf"[(\[]?({_CURRENCY}|m?s|[uμ]s|msec|per \w+|({_CURRENCY}) ?/ ?\w+)?[)\]]?"
    return all(re.fullmatch(units, fold(cell)) for cell in row.cells)


def _table(sheet: Sheet, header: Row, interview: Interview) -> Table | None:
    table = Table(sheet, header, {}, {}, set())
    for column, title in enumerate(header.cells):
        words, answer = title_words(title), (interview.known("column", table.title(column)) or "").lower()
        role = next((one for one, titles in _TITLES.items() if re.fullmatch(titles, words)), sort_of(title))
        if answer in ("group", *_TITLES):
            table.chosen.add(role := answer)
        elif answer == "ignore" or not re.fullmatch(_TITLES.get(role, ".*"), words):
            role = "unknown"
        if role in ("group", *_TITLES):
            table.roles.setdefault(role, []).append(column)
        else:
            is_id = re.fullmatch("link|(link|circuit) (id|no|number|ref)", words)
            table.sorts[column] = "id" if is_id else role if role in _PLAIN_SORTS else "unknown"
    has_ends = {"from", "to"} <= table.roles.keys() and table.roles.keys() & {"price", "delay", "rent", "via"}
    return table if has_ends and "controller" not in map(sort_of, header.cells) else None


def fill(table: Table, header: list[Row], reading: Reading) -> None:
    """Gives the table its entries, and deals with all else that its sheet holds."""
    sheet, loose = table.sheet, []
    if sheet.damage:
        raise InputError(f"{sheet.place(0)}: {sheet.damage}")
    for row in sheet.rows:
        entry = Entry(table, row, "", "*", "link")
        is_below, ends = row.number > header[-1].number, (entry["from"], entry["to"])
        if any(row.cells == one.cells for one in header):
            reading.claims.row(sheet, row, "header")
        elif is_below and _table(sheet, row, reading.interview):
            raise InputError(f"{sheet.place(row.number)}: give a second table of links a sheet of its own")
        elif is_below and (all(ends) or _is_read(row, reading)):
            table.entries.append(entry)
        elif is_below and (entry["price"] or entry["delay"]) and not TALLY.search(row.text) and any(ends):
            text = f"The link {quoted(row.text)} has only one end. Write both in every row."
            answer = reading.ask(("row", row.text), entry.place(), text, {"ignore": "it is no link"})
            reading.claims.row(sheet, row, "ignored row" if answer else "row in question")
        else:
            loose.append(Loose(sheet, row, table if is_below else None, len(table.entries)))
    outside = Outside([table], reading)
    outside.rows(loose)
    outside.notes(sheet)
    if sheet.separator:
        check_widths(table, reading)
    roles = {column: role for role, columns in table.roles.items() for column in columns}
    for column, values in enumerate(table.columns):
        reading.claims.column(table, column, values)
        if column in roles:
            check_read(table, column, roles[column], reading)
        elif any(values):
            check_unread(table, column, table.sorts.get(column, "unknown"), reading)
    check_looks(table, reading)
    for column in (one for one, sort in table.sorts.items() if sort == "id"):
        _check_ids(table, column, reading)


def _check_ids(table: Table, column: int, reading: Reading) -> None:
    """A link with no `via` is taken for a fibre of its own, which its id may contradict."""
    sites = {site_key(entry[end]) for entry in table.entries for end in ("from", "to")}
    title, holders = table.title(column), dict[tuple[str, str], set[str]]()
    for entry in table.entries:
        name, ends = entry.row.cell(column), {site_key(entry["from"]), site_key(entry["to"])}
        if written_via(entry) or is_retired(entry) or NO_NAME.fullmatch(fold(name)):
            continue
        is_shared = holders.setdefault((fold(entry["group"]), fold(name)), ends) != ends
        if is_shared or named_in(site_key(name), sites) - named_in(" ".join(ends), sites):
            text = f"{quoted(name)} under {quoted(title)} is another link's too, or names a third site. "
            text += "If the link is a route, give it a `via`."
            choices = {"ignore": "each link with no via is a fibre of its own, whatever its id"}
            reading.ask(("ids", title), entry.place(column), text, choices)


def _is_read(row: Row, reading: Reading) -> bool:
    is_answered = reading.interview.known("row", row.text)
    return bool(is_answered) and reading.ask(("row", row.text), "", "", ROW_CHOICES) == "read"


def read_state(entry: Entry, reading: Reading) -> str:
    """The row's fate. Raises Unsettled or Asked, as `read_link` does."""
    if entry.fate != OUT and (columns := entry.table.roles.get("status")):
        are_ticks_read = all(re.fullmatch(_EXISTS, title_words(entry.table.title(one))) for one in columns)
        if not (state := Values([entry], reading).agreed("status", partial(_state, are_ticks_read))):
            raise Unsettled(f'{entry.place(columns[0])} is blank: write "exists" or "could be bought"')
        entry.fate = state
    return entry.fate


def is_retired(entry: Entry) -> bool:
    state = partial(_state, False)
    return entry.fate == OUT or (cells.reads(state, entry["status"]) and state(entry["status"]) == OUT)


def read_via(entry: Entry, reading: Reading) -> tuple[str, ...]:
    return Values([entry], reading).agreed("via", partial(_via, entry.table.ends)) or ()


def written_via(entry: Entry) -> tuple[str, ...]:
    """Asks nothing, and so gives no sites if the cell cannot be read."""
    via = partial(_via, entry.table.ends)
    return via(entry["via"]) if cells.reads(via, entry["via"]) else ()


def read_link(entry: Entry, reading: Reading) -> Link:
    values, exists = Values([entry], reading), entry.fate != "link to buy"

    def is_given(role: str) -> bool:
        return any(map(entry.row.cell, entry.table.roles.get(role, ())))

    def figure(role: str, read: Callable[[str, str], T]) -> T | None:
        sign = _decimal_sign(entry, role, reading)
        return values.agreed(role, lambda cell: read(cell, sign))

    price = values.agreed("price", _price) if exists or is_given("price") else None
    delay = figure("delay", read_delay) if exists or is_given("delay") else None
    circuits = values.agreed("circuits", _circuits) if is_given("circuits") else None
    rent = figure("rent", read_rent) if is_given("rent") else None
    via = read_via(entry, reading)
    if exists and not (price and delay):
        raise Unsettled(
            f"{entry.place()}: the link has no {'delay' if price else 'price'}; expected {LINK_TITLES}"
        )
    for role in ("delay", "rent"):
        _require_unit(entry, role, reading)
    return Link((entry["from"], entry["to"]), via, price, delay, circuits or 1, rent, exists)


def _decimal_sign(entry: Entry, role: str, reading: Reading) -> str:
    """The sign that marks a fraction, where that decides what the row's figure is. Raises Asked."""
    for column in entry.table.roles.get(role, ()):
        title, cell, signs = entry.table.title(column), entry.row.cell(column), entry.table.decimal_signs
        if not DOUBTFUL.search(fold(cell)) or reading.interview.known("value", title, cell):
            continue
        if column not in signs:
            signs[column] = _sign_without_asking(entry.table, column, role, reading)
        if sign := signs[column]:
            return sign
        text = f"{quoted(cell)} under {quoted(title)} may have a fraction or thousands."
        if shown_sign(entry.table, column):
            text += " Other cells contradict the earlier answer: correct them, or the answer."
        if not (answer := reading.ask(("decimals", title), entry.place(column), text, _SIGNS)):
            raise Asked
        signs[column] = _SIGN_NAMED[answer]
        return _SIGN_NAMED[answer]
    return ""


def _sign_without_asking(table: Table, column: int, role: str, reading: Reading) -> str | None:
    """Nothing overrules an answer, which is asked for again if the cells contradict it."""
    key, shown = ("decimals", table.title(column)), shown_sign(table, column)
    if not (answer := reading.interview.known(*key)):
        return likely_sign(table, column, role == "delay")
    if shown and _SIGN_NAMED.get(answer.lower()) == OTHER_SIGN[shown]:
        reading.interview.reopen(*key)
    return None


def _require_unit(entry: Entry, role: str, reading: Reading) -> None:
    unit, words = _UNITS[role]
    for column in entry.table.roles.get(role, ()):
        title, cell = entry.table.title(column), fold(entry.row.cell(column))
        if re.search(r"\d", cell) and not re.search(
            rf"(?<![a-z])({words})\b", f"{title_words(title)} {cell}"
        ):
            text = (
                f"The column {quoted(title)} does not say that its figures are {unit}. If not, convert them."
            )
            if not reading.ask(("unit", title), entry.place(column), text, {unit: "all of them are"}):
                raise Asked


def require_one_currency(table: Table) -> None:
    for column in (*table.roles.get("price", ()), *table.roles.get("rent", ())):
        text = fold(" ".join([table.title(column), *(entry.row.cell(column) for entry in table.entries)]))
        signs = {{"eur": "€", "gbp": "£", "usd": "$"}.get(one, one) for one in re.findall(_CURRENCY, text)}
        if len(signs) > 1:
            where = table.sheet.place(table.header.number, column)
            raise InputError(f"{where} has amounts in {' and '.join(sorted(signs))}: convert them to one")


def _state(are_ticks_read: bool, cell: str) -> str:
    if are_ticks_read and fold(cell) in (*cells.TICKS, *cells.CROSSES):
        return "link" if fold(cell) in cells.TICKS else "link to buy"
    if state := next((one for one, words in _STATES.items() if re.fullmatch(words, fold(cell))), None):
        return state
    raise Unreadable('does not say "exists", "could be bought" or "retired"')


def _bare(cell: str, unit: str = "") -> str:
    text = re.sub(rf"^'|^({_CURRENCY}) ?| ?({_CURRENCY})?({unit})?$", "", fold(cell))
    cells.require_result(text)
    return text


def _whole(text: str, most: int) -> int:
    is_plain = re.fullmatch(r"[\d ,.'\u2019e+]+", text) and not re.fullmatch(r"\d[.,]\d{3}", text)
    if is_plain and 1 <= (number := cells.whole_number(text)) <= most:
        return number
    raise Unreadable(f"is not plain digits for a whole number from 1 to {most:,}")


def _price(cell: str) -> int:
    return _whole(_bare(cell), MAX_FIGURE)


def _circuits(cell: str) -> int:
    return _whole(fold(cell).removeprefix("'"), MAX_CIRCUITS)


def _plain(text: str, sign: str) -> str:
    """A figure such as 416.625 in a form that leaves no doubt, given the `sign` that marks a fraction."""
    if not DOUBTFUL.fullmatch(text):
        return text
    if not sign:
        raise Unreadable("may have a fraction or thousands")
    return text.replace(OTHER_SIGN[sign], "") + "0" * (sign in text)


def read_delay(cell: str, sign: str) -> int:
    """It is rounded up to at least 1 ms, which promises no more than the link gives."""
    text = _plain(re.sub(rf"^'|^< ?| ?({_UNITS['delay'][1]})$", "", fold(cell)), sign)
    cells.require_result(text)
    if not re.fullmatch(r"\d{1,5}([.,]\d{1,20})?(e[+-]\d\d?)?", text):
        raise Unreadable("is not plain digits for a number of milliseconds")
    return _whole(str(max(1, math.ceil(Decimal(text.replace(",", "."))))), MAX_FIGURE)


def read_rent(cell: str, sign: str) -> Decimal:
    text = _plain(_bare(cell, " ?(/|per) ?(month|mo)| pcm"), sign)
    if not (amount := _AMOUNT.fullmatch(text)):
        raise Unreadable("is not an amount for a month, such as 1200 or 1,200.50")
    fraction = (amount[3] or "").rstrip("0") if len(amount[3] or "") > 2 else amount[3]
    return Decimal(re.sub(r"\D", "", amount[1])) + Decimal(f"0.{fraction}" if fraction else 0)


def _via(ends: frozenset[str], cell: str) -> tuple[str, ...]:
    """The name of a link's end is a site, even if it is NA or has a comma."""
    cells.require_result(text := fold(cell))
    if text == "direct" or (PLACEHOLDER.fullmatch(text) and not (text == "na" and text in ends)):
        return ()
    parts = re.split(r" ?(?:[;|\n\u2192]|-?>) ?", cell)
    if not all(
        sites := [
            one for part in parts for one in ([part] if fold(part) in ends else re.split(" ?, ?", part))
        ]
    ):
        raise Unreadable("is not a list of sites, such as Hub, Mill Lane")
    return tuple(sites)
