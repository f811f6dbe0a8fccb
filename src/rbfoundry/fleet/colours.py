"""Finds the controllers whose colour sets them apart from the rest of their group."""

from collections import Counter
from collections.abc import Iterator
from itertools import count

from rbfoundry.fleet.columns import Layout
from rbfoundry.fleet.entries import Entry
from rbfoundry.fleet.formats import Colour
from rbfoundry.fleet.workbook import Mark

RULED = "formatted"
"""Stands for whatever colour conditional formatting gives."""

_SAME_INK, _SAME_PAPER = 24, 8  # differences in lightness that the eye passes over


def set_apart(entries: list[Entry]) -> Iterator[tuple[Entry, str]]:
    """With the colour's name. A colour is only a style if all the rows have it, or every other row."""
    marks = [(entry, mark) for entry in entries if not (mark := _mark(entry)).is_struck]
    ruled = [entry for entry, _ in marks if _is_ruled(entry)]
    if len(ruled) < len(marks):
        yield from ((entry, RULED) for entry in ruled)
    inks, papers = [mark.ink for _, mark in marks], [mark.paper for _, mark in marks]
    bands = [[mark.paper for entry, mark in marks if entry.row.number % 2 == odd] for odd in (0, 1)]
    styles = {colour for colour in set(papers) if colour and _is_usual(colour, papers, 1, _SAME_PAPER)}
    for own, other in (bands, bands[::-1]):
        styles.update(one for one in set(own) - set(other) if one and _is_usual(one, own, 1, _SAME_PAPER))
    usual_inks = {colour for colour in set(inks) if colour and _is_usual(colour, inks, -1, _SAME_INK)}
    for entry, mark in marks:
        if mark.paper and mark.paper not in styles:
            yield entry, mark.paper.name
        if mark.ink and mark.ink not in usual_inks:
            yield entry, mark.ink.name


def key_labels(layout: Layout, entries: list[Entry]) -> dict[tuple[int, int], tuple[str, str]]:
    """A legend's labels, by row number and column: the name of a colour that rows have, and its words."""
    sheet, data = layout.sheet, {entry.row.number for entry in entries}
    used = {_mark(entry).paper for entry in entries if entry["controller"]} - {None}
    gap = next(column for column in count(max(layout.valued)) if not layout.header.cell(column))
    labels = {}
    for row in sheet.rows if used else ():
        marks = sheet.marks.get(row.number, {})
        for column, mark in marks.items():
            is_outside = column >= gap if row.number in data else row.number != layout.header.number
            is_sample = all(marks.get(one, Mark()).paper != mark.paper for one in (column - 1, column + 3))
            label = column if row.cell(column) else column + 1
            if mark.paper and mark.paper in used and is_outside and is_sample and row.cell(label):
                labels[row.number, label] = mark.paper.name, row.cell(label)
    return labels


def _is_usual(colour: Colour, colours: list[Colour | None], sign: int, tolerance: int) -> bool:
    """Whether every row has a colour, and this is the lightest (or darkest) of the most common kind."""
    present = [one for one in colours if one]
    if (
        len(present) < len(colours)
        or Counter(one.name for one in present).most_common(1)[0][0] != colour.name
    ):
        return False
    return all(
        sign * (one.lightness - colour.lightness) <= tolerance for one in present if one.name == colour.name
    )


def _mark(entry: Entry) -> Mark:
    marks = entry.layout.sheet.marks.get(entry.row.number, {})
    return marks.get(entry.layout.candidates["controller"][0], Mark())


def _is_ruled(entry: Entry) -> bool:
    row, column = entry.row, entry.layout.candidates["controller"][0]
    return any(
        row.number in rule.rows and column in rule.columns and rule.may_hold(row.cells, column)
        for rule in entry.layout.sheet.rules
    )
