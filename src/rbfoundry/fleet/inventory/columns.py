"""Deals with each column of a table: it is read, or each of its cells is harmless, or it is asked about."""

import re
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from itertools import pairwise

from rbfoundry.fleet.inventory import shapes
from rbfoundry.fleet.inventory.headers import VALUES, numbers_the_rows
from rbfoundry.fleet.inventory.merged import ask_about_blank, may_be_merged, spanning
from rbfoundry.fleet.inventory.networks.files import site_key
from rbfoundry.fleet.inventory.reading import OUT, Entry, Reading, Table, examples
from rbfoundry.fleet.inventory.shapes import NO_NAME, NOT_IN_SERVICE, PLACEHOLDER, unknown_words, unnumbered
from rbfoundry.fleet.inventory.titles import IDENTIFIERS, PLACES, ROLES, names_a_place_or_thing, title_words
from rbfoundry.fleet.sheets.grid import Look, fold, quoted

_IGNORE = "whatever it holds, now or in a later file, changes no group"
_CHOICES = {"values": "ask about each such text by itself, now and in later files", "ignore": _IGNORE}
_CODES = {
    "harmless": "none does, and each text that a later file adds is asked about",
    "values": "ask about each",
}
_GRADES = {  # by the last word of the title
    "condition": "(very )?(good|poor)|fair|excellent|average",
    "criticality": "(very )?(high|low)|medium|critical|[1-5a-d]",
    "priority": "(very )?(high|low)|medium|critical|[1-5]",
    "status": "active|expired",  # of a warranty
}
_PERSON = re.compile(r"[\w.@\\'-]+(,? [A-Z][\w.'-]*)?")
_SERIAL = re.compile(r"(?=(.*0){6})([A-Z]{0,3}0)+[A-Z]{0,2}")
_IDENTIFIER = re.compile(r"([A-Za-z]+ )?[\w.:-]+")
_HOST = re.compile(r"[\w-]+(\.[a-z][\w-]*)+(:0+)?")


def check_columns(table: Table, reading: Reading) -> None:
    roles = {column: role for role, columns in table.roles.items() for column in columns}
    for column, values in enumerate(table.columns):
        reading.claims.column(table, column, values)
        role = roles.get(column)
        if role in (None, "address", "port") and any(values):
            sort = {"address": "ip", "port": "describing"}[role] if role else table.sorts.get(column)
            check_unread(table, column, sort or "unknown", reading)
        if role and (role not in ("address", "port") or reading.options.rosters):
            check_read(table, column, role, reading)


def check_read(table: Table, column: int, role: str, reading: Reading) -> None:
    sheet, title = table.sheet, table.title(column)
    rows = sheet.formulas.get(column, ())
    for entry in (one for one in table.entries if one.row.number in rows) if rows else ():
        text = f"The column {quoted(title)} has formulas, and their saved results may be out of date."
        choices = {"trust": "the workbook is always calculated before it is saved"}
        reading.ask(("formulas", title), entry.place(column), text, choices, [entry.group])
    is_struck = sheet.looks.get(table.header.number, {}).get(column, Look()).line
    if (is_struck or column in sheet.hidden_columns) and role in {*VALUES, "circuits"} - table.chosen:
        text = f"The column {quoted(title)} is {is_struck or 'hidden'}."
        choices = {role: "it is read all the same", "ignore": _IGNORE}
        reading.ask(("column", title), sheet.place(table.header.number, column), text, choices)


def check_unread(table: Table, column: int, sort: str, reading: Reading) -> None:
    """One question for a column that gives no value, unless all of its cells are harmless."""
    title, values = table.title(column), table.columns[column]
    is_place = sort in PLACES or (sort == "describing" and column in table.locations)
    may_divide = is_place or sort == "owner"
    odd = _odd_cells(table, column, sort)
    odd = _without_sites(odd, table, column, reading) if is_place else odd
    meant = {value for value in odd if _is_meant(table, fold(value), reading)}
    odd = [value for value in odd if value not in meant]
    choices = _CHOICES | dict.fromkeys(ROLES if sort in ("unknown", "group") else (), "the column gives that")
    choices |= {"region": "each place has its own groups"} if may_divide else {}
    answer, key = None, ("column", title)
    if odd:
        what = "is not known. It holds" if sort == "unknown" else "has text that is not known to be harmless:"
        text = f"The column {quoted(title)} {what} {examples(odd)}."
        answer = reading.ask(key, table.entries[values.index(odd[0])].place(column), text, choices)
    spread = _spread(table, column, sort) if may_divide and "region" not in table.chosen else []
    for entry in (one for one in spread if one.group not in reading.sites):
        text = f"The group {quoted(entry.name)} has more than one {quoted(title)}, so it may be two groups."
        answer = reading.ask(key, entry.place(column), text, choices, [entry.group])
        odd.append(entry.row.cell(column))
    asked = meant.union(odd if answer == "values" else ())
    if answer == "values" or not odd:
        asked |= _unconfirmed_codes(table, column, sort, reading)
    if reading.meanings:  # One that would leave rows out, but may be another column's, is asked about.
        asked |= {one for one in set(values) if NOT_IN_SERVICE.fullmatch(reading.meanings.get(fold(one), ""))}
    if reading.options.answers:  # An answer holds even where its text would no longer be asked about.
        asked |= {
            one
            for one in set(values)
            if (reading.interview.known("value", title, one) or "").lower() == "skip"
        }
    skipping: set[str] = set()
    for entry, value in zip(table.entries, values, strict=True) if asked else ():
        if value in asked:
            text = f"The column {quoted(title)} holds {quoted(value)}."
            words = value if value in meant else ""
            was_out = entry.fate == OUT
            reading.count_or_skip(("value", title, value), [entry], column, text, words, touched=None)
            skipping |= {value} if entry.fate == OUT and not was_out else set()
    if skipping:
        _ask_about_blanks(table, column, skipping, reading)


def _ask_about_blanks(table: Table, column: int, skipping: set[str], reading: Reading) -> None:
    """A text that leaves its row out may have been merged over the blanks below it."""
    values = table.columns[column]
    ends = sum(above in skipping and not below for above, below in pairwise(values))
    for before, entry in pairwise(table.entries):
        is_below = entry.fate != OUT and spanning(entry, before, column) in skipping
        if is_below and may_be_merged(entry, column, ends, reading):
            ask_about_blank(entry, column, reading)


def _unconfirmed_codes(table: Table, column: int, sort: str, reading: Reading) -> set[str]:
    """Has a column confirmed once whose cells set some of a group's rows apart. Returns those to ask about.

    No shape tells a rack for retired units from the others, or a switch's model from a relay's.
    """
    title = table.title(column)
    is_ignored = (reading.interview.known("column", title) or "").lower() == "ignore"
    if is_ignored or not names_a_place_or_thing(title, sort):
        return set()
    # A size or a network file says which rows count, so those groups need no confirming.
    settled = {entry.group for entry in table.entries if entry["size"]} | reading.on_networks
    cells: dict[str, dict[str, Entry]] = defaultdict(dict)
    for entry, value in zip(table.entries, table.columns[column], strict=True):
        is_ditto = not value and entry.group in cells  # as under a merged cell
        if entry.fate == "controller" and entry.group not in settled and not is_ditto:
            cells[entry.group].setdefault(fold(value), entry)
    answer, is_asked = (reading.interview.known("codes", title) or "").lower(), False
    for group, rows in cells.items():
        if len(rows) > 1 and not set(map(site_key, rows)) <= reading.sites.get(group, set()):
            first, *_ = rows.values()
            held = examples([entry.row.cell(column) for entry in rows.values()])
            text = (
                f"The column {quoted(title)} is not read, and differs within {quoted(first.name)}: {held}. "
                "One of its texts may mark a row that is retired, or is no controller."
            )
            reading.ask(("codes", title), first.place(column), text, _CODES, [group])
            is_asked = True
    if answer == "values":
        return set(filter(None, table.columns[column]))
    held_now = {entry.row.cell(column) for rows in cells.values() for entry in rows.values()} - {""}
    return _new_codes(title, held_now, reading) if answer or is_asked else set()


def _new_codes(title: str, held: set[str], reading: Reading) -> set[str]:
    """An answer speaks only for the texts that the column held when it was asked about."""

    def listed(text: str) -> str:
        return fold(text.replace("|", "/"))

    if seen := reading.interview.known("seen", title):
        known = {listed(one.strip()) for one in seen.split("|")}
        is_answered = bool(reading.interview.known("codes", title))
        return {one for one in held if listed(one) not in known} if is_answered else set()
    earlier = reading.interview.remembered.get(("seen", title), "").split(" | ")  # from another table
    texts = {*earlier, *(one.replace("|", "/") for one in held)} - {""}
    reading.interview.remembered["seen", title] = " | ".join(sorted(texts))
    return set()


def _without_sites(odd: list[str], table: Table, column: int, reading: Reading) -> list[str]:
    """A name is known in the rows of a group whose network has it as a site."""
    held = {(entry.group, entry.row.cell(column)) for entry in table.entries} if odd else ()
    unknown = {cell for group, cell in held if site_key(cell) not in reading.sites.get(group, ())}
    return [cell for cell in odd if cell in unknown]


def _is_meant(table: Table, remark: str, reading: Reading) -> bool:
    """Whether `--meaning` can only speak of this column. A code may be one that another lacks just now."""
    own = reading.holders.get(remark, set())
    has_rival = "status" in table.roles or any(its - own for its in reading.holders.values())
    return len(own) == 1 and not (has_rival and not re.search(r"[^\W\d]{3}", remark))


def _odd_cells(table: Table, column: int, sort: str) -> list[str]:
    """The different cells that have no shape that is harmless in a column of this sort."""
    values = table.columns[column]
    if sort == "group" and ("group" in table.chosen or _is_alias(table, values)):
        sort = "site"
    if sort in (*IDENTIFIERS, *PLACES, "describing", "owner", "product", "name"):
        return _odd_texts(table, column, sort)
    given = [value for value in dict.fromkeys(values) if not PLACEHOLDER.fullmatch(fold(value))]
    match sort:
        case "settled":
            return []
        case "numbering":
            return [] if given and numbers_the_rows(list(filter(None, values))) else given
        case "quantity":
            return [value for value in given if value != "1"]
        case "grade":
            grades = _GRADES.get(title_words(table.title(column)).split()[-1], "")
            return [value for value in given if not re.fullmatch(grades, fold(value))]
        case "person":  # Each is a name with an initial, or all are names of as many words.
            odd = [one for one in given if not (shapes.PERSON.fullmatch(one) or one in ("admin", "system"))]
            are_alike = odd == given and len({one.count(" ") for one in given}) == 1
            return [
                one
                for one in odd
                if not (are_alike and _PERSON.fullmatch(one)) or NOT_IN_SERVICE.fullmatch(fold(one))
            ]
    return given


def _odd_texts(table: Table, column: int, sort: str) -> list[str]:
    form_of = {value: unnumbered(value) for value in table.columns[column]}
    forms = set(form_of.values())
    blank = {form for form in forms if NO_NAME.fullmatch(fold(form))}
    given = [value for value, form in form_of.items() if form not in blank]
    misshapen = _misshapen(forms - blank, sort, len(given) == 1)
    if sort in ("describing", "product"):
        misshapen |= _rare([form for value in table.columns[column] if (form := form_of[value]) not in blank])
    unexplained = _unexplained(table, column, sort, {form: _own_words(form, sort) for form in forms})
    return [value for value in given if value in unexplained or form_of[value] in misshapen]


def _misshapen(forms: set[str], sort: str, is_constant: bool) -> set[str]:
    """An identifier is one code, with no more parts than the others. A type or a model names a controller."""
    if sort == "product":
        return {one for one in forms if not (shapes.is_device(one) or (is_constant and "0" in one))}
    parts = {
        one: len(re.findall(r"0[.:-]", one)) for one in forms if sort in IDENTIFIERS and not _is_address(one)
    }
    fewest = 0 if sort == "ip" or len(parts) < len(forms) else min(parts.values(), default=0)
    return {one for one, count in parts.items() if count > fewest or not _IDENTIFIER.fullmatch(one)}


def _rare(forms: list[str]) -> set[str]:
    """Where nearly all codes have the same letters, another sets its row apart: "Z9" among "R12"."""
    letters = {form: shapes.code_letters(form) for form in set(forms)}
    counts = Counter(letters[form] for form in forms)
    usual = [its for its, count in counts.items() if 4 * count >= 3 * len(forms)]
    return {form for form, its in letters.items() if usual and its - usual[0]}


def _is_address(form: str) -> bool:
    return bool(_HOST.fullmatch(form) or (shapes.has_fixed_form(form) and not re.search(r"[ ,]", form)))


def _unexplained(table: Table, column: int, sort: str, found: Mapping[str, shapes.Words]) -> set[str]:
    """The cells with a word that is on no list, is not from the row's own names, and is not in all rows."""
    if not any(found.values()):
        return set()
    is_listing = bool(table.entries[-1]["controller"])  # A group's heading need not fill the column.
    pairs = zip(table.entries, table.columns[column], strict=True)
    rows = [(entry, value) for entry, value in pairs if value or entry["controller"] or not is_listing]
    owners = [
        entry.name if sort in PLACES else f"{entry.owner} {unnumbered(entry['controller'])}"
        for entry, _ in rows
    ]
    may_share = sort != "product" and table.title(column) not in table.titles_elsewhere
    has_spaces = any(" " in form for form in found)
    left = shapes.unexplained([found[unnumbered(value)] for _, value in rows], owners, may_share, has_spaces)
    # Where each group has one place, and each place a name of one word, that is as plain as a group's name.
    if sort in PLACES and all(len(its) == 1 and shapes.is_name(its) for its in left):
        places, groups = {(entry.group, value) for entry, value in rows}, {entry.group for entry, _ in rows}
        if len(places) == len(groups) or "region" in table.chosen:
            return set()
    return {value for (_, value), its in zip(rows, left, strict=True) if its}


def _own_words(form: str, sort: str) -> shapes.Words:
    is_code = re.fullmatch("[A-Wa-w]{1,2}" if sort in PLACES else "[A-MO-W]", form)  # "NW", rack "B"
    if is_code or (sort in IDENTIFIERS and _SERIAL.fullmatch(form)):
        return shapes.Words()
    if sort == "owner":
        return shapes.Words() if shapes.PERSON.fullmatch(form) else unknown_words(form) - shapes.OFFICES
    if sort in IDENTIFIERS and _HOST.fullmatch(form):
        return unknown_words(form.partition(".")[0])
    return unknown_words(form) - {","} if sort == "product" else unknown_words(form)


def _is_alias(table: Table, values: Sequence[str]) -> bool:
    """Whether a column gives each group a second name, or all groups the same."""
    pairs = {(entry.group, fold(value)) for entry, value in zip(table.entries, values, strict=True) if value}
    names, aliases = {one for one, _ in pairs}, {one for _, one in pairs}
    is_even = len(pairs) == len(names) and len(aliases) in (1, len(names))
    return is_even and all(one == alias or alias not in names for one, alias in pairs)


def _spread(table: Table, column: int, sort: str) -> list[Entry]:
    """The rows of groups that span places. That is harmless if all are spread thinly, or give their size."""
    places: dict[str, Counter[str]] = defaultdict(Counter)
    place = ""
    for entry, value in zip(table.entries, table.columns[column], strict=True):
        place = fold(value) or place * (entry.group in places or table.is_merged)
        places[entry.group][place] += bool(place and entry["controller"] and not entry["size"])
    second = {group: (+its).most_common(2)[1][1] for group, its in places.items() if len(+its) > 1}
    fewest = 1 if 2 * len(second) <= len(places) > 1 else 3 if sort == "site" else 2
    fewest = fewest if sort in PLACES else 3
    return [
        entry for entry in table.entries if second.get(entry.group, 0) >= fewest and entry.row.cell(column)
    ]
