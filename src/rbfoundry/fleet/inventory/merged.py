"""Asks whether a cell that leaves its row out was merged over the blanks below, as a CSV file cannot say."""

from rbfoundry.fleet.inventory.reading import OUT, Entry, Reading
from rbfoundry.fleet.sheets.grid import quoted


def spanning(entry: Entry, before: Entry, column: int) -> str:
    """The cell that has ended the row `before`, if it may have been merged over this one too."""
    if entry.row.cell(column) or before.fate != OUT or not (above := entry.table.may_span(entry, column)):
        return ""
    is_heading = above.fate == OUT and "controller" in entry.table.roles and not above["controller"]
    return "" if is_heading else above.row.cell(column)  # The rows under a heading have their own question.


def may_be_merged(entry: Entry, column: int, ends: int, reading: Reading) -> bool:
    """Whether to ask about this group. If several `ends` stand above blanks, one question goes first."""
    title = entry.table.title(column)
    if reading.interview.known("blank", title, entry.name) or (
        ends < 2 and not reading.interview.known("spans", title)
    ):
        return True
    text = f"The column {quoted(title)} has blanks below ends, which may have been merged over them."
    choices = {"none": "no cell of it is merged, so a blank means no end", "values": "ask about each group"}
    return reading.ask(("spans", title), entry.place(column), text, choices) == "values"


def ask_about_blank(entry: Entry, column: int, reading: Reading) -> None:
    title = entry.table.title(column)
    text = f"The column {quoted(title)} is blank for {quoted(entry.name)}, below an end that may have "
    text += "been merged over it."
    reading.count_or_skip(("blank", title, entry.name), [entry], column, text, "")
