"""Reads the columns that say whether a row is in service. Only known words and sure dates are read."""

import re
from datetime import date
from functools import cache
from itertools import pairwise

from rbfoundry.fleet.inventory import cells
from rbfoundry.fleet.inventory.columns import check_unread
from rbfoundry.fleet.inventory.merged import ask_about_blank, may_be_merged, spanning
from rbfoundry.fleet.inventory.reading import OUT, Entry, Reading, Table
from rbfoundry.fleet.inventory.shapes import IN_SERVICE, NOT_IN_SERVICE, PLACEHOLDER, named_in
from rbfoundry.fleet.inventory.titles import sort_of
from rbfoundry.fleet.sheets.grid import fold, quoted


def read_statuses(table: Table, groups: set[str], reading: Reading) -> None:
    columns = [one for one in table.roles.get("status", ()) if any(e.row.cell(one) for e in table.entries)]

    @cache
    def status_of(cell: str, column: int, is_of_group: bool) -> str:
        text, title = fold(cell), table.header.cell(column)
        own = _status(text, sort := sort_of(title))
        is_tick = own != "unknown" and text in (*cells.TICKS, *cells.CROSSES)
        if text not in reading.meanings:
            # A group's row may count its retired controllers, or say that it has a spare.
            may_count = is_of_group and is_tick and (text == "1" or "spare" in fold(title))
            return "unknown" if own == "out" and may_count else own
        meant = _status(reading.meanings[text], sort)
        holders = sum(is_status for _, is_status in reading.holders[text])
        may_be_anothers = holders > 1 or (is_tick and len(table.roles["status"]) > 1)
        if not may_be_anothers:
            return meant
        return own if meant == own or (meant, own) == ("in", "silent") else "unknown"

    for column in list(columns):
        values = set(table.columns[column]) - {""}
        is_dated = sort_of(table.header.cell(column)) == "until"
        is_known = any(
            status_of(one, column, False) != "unknown"
            or fold(one) in reading.meanings
            or (is_dated and re.fullmatch(cells.DATE, fold(one)))
            for one in values
        )
        answer = (reading.interview.known("column", table.title(column)) or "").lower()
        if len(values) > 1 and not is_known and answer != "status" and "status" not in table.chosen:
            check_unread(table, column, "unknown", reading)
            columns.remove(column)
    ends = {
        one: sum(bool(above) and not below for above, below in pairwise(table.columns[one]))
        for one in columns
    }
    for index, entry in enumerate(table.entries if columns else ()):
        said = {one: status_of(entry.row.cell(one), one, entry.fate == "group row") for one in columns}
        for column in columns if index else ():
            cell = said[column] == "silent" and spanning(entry, table.entries[index - 1], column)
            if cell and status_of(cell, column, False) in ("out", "unknown"):
                said[column] = "spanned"
                if not may_be_merged(entry, column, ends[column], reading):
                    said[column] = "silent"
        entry.is_active = "in" in said.values()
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
    skips_planned = fold(reading.interview.known("future", title) or "") == "skip"
    if status == "out" and "in" not in said:
        text = f"The column {quoted(title)} marks rows as not in service, as with {quoted(cell)}."
        text += " The answer holds for every status that is known to mean that."
        reading.count_or_skip(("inactive", title), [entry], column, text, "", is_out=True)
    elif status == "blank" and not (said & {"in", "out"} or is_heading):
        text = f"The column {quoted(title)} is blank in some rows, which may not be in service."
        reading.count_or_skip(("blank", title), [entry], column, text, "blank")
    elif status == "spanned" and not said & {"in", "out"}:
        ask_about_blank(entry, column, reading)
    elif status == "unsure" and "out" not in said and skips_planned:
        # That answer is about planned controllers, and this one may have been in service for years.
        text = f"The column {quoted(title)} holds {quoted(cell)}, which may be past, unset or still to come."
        reading.count_or_skip(("value", title, cell), [entry], column, text, "")
    elif status in ("ahead", "unsure") and "out" not in said:
        text = f"The column {quoted(title)} has dates that may be still to come, such as {quoted(cell)}."
        reading.count_or_skip(("future", title), [entry], column, text, "")
    elif status in ("out", "unknown"):
        why = "another column contradicts" if status == "out" else "is not known as a status"
        text = f"The column {quoted(title)} holds {quoted(cell)}, which {why}."
        reading.count_or_skip(
            ("value", title, cell), [entry], column, text, "", touched=named_in(cell, groups)
        )


def _status(text: str, sort: str) -> str:
    """One of in, out, silent (nothing against it), blank, ahead, unsure and unknown."""
    is_end = sort == "until"
    if PLACEHOLDER.fullmatch(text):
        return "silent" if is_end else "blank"
    if NOT_IN_SERVICE.fullmatch(text) or IN_SERVICE.fullmatch(text):
        return "in" if IN_SERVICE.fullmatch(text) else "out"
    if sort not in ("since", "until"):  # Only the title can say which way a date or a tick points.
        return "unknown"
    if text in (*cells.TICKS, *cells.CROSSES):
        return "out" if (text in cells.TICKS) == is_end else "silent" if is_end else "in"
    if re.fullmatch(cells.DATE, text):
        when = cells.when(text, date.today(), is_end)
        if not is_end:
            return "silent" if when == "past" else when or "unsure"
        if when:
            return "out" if when == "past" else "silent"
    return "unknown"
