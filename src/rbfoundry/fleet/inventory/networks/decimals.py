"""Tells whether the sign in a figure such as 416.625 marks a fraction or thousands, from its column."""

import re

from rbfoundry.fleet.inventory.reading import Table
from rbfoundry.fleet.sheets.grid import fold

DOUBTFUL = re.compile(r"(?<![\d.,])(?<!\d[' \u2019])[1-9]\d{0,2}[.,]\d{3}(?![\d.,]|e[+-])")
"""One sign before exactly three digits."""
OTHER_SIGN = {".": ",", ",": "."}

_FIGURE = re.compile(r"\d[\d.,' \u2019]*\d|\d")


def shown_sign(table: Table, column: int) -> str | None:
    """The sign that marks fractions in a column of rents or delays, if its cells show just one."""
    shown = _signs_in(table, _figures(table, column))
    return shown.pop() if len(shown) == 1 else None


def likely_sign(table: Table, column: int, is_delay: bool) -> str | None:
    """The one that the cells show, or else the only one with which the figures' sizes make sense."""
    return _told_by_cells(table, column, is_delay) or ("." if is_delay and is_pinged(table, column) else None)


def is_pinged(table: Table, column: int) -> bool:
    """Whether only the commas between a file's cells show that delays such as 1.205 have a fraction.

    Where a point marks thousands, spreadsheet programs mostly put semicolons between the cells.
    """
    figures = _figures(table, column)
    is_alike = all(DOUBTFUL.fullmatch(figure) and "." in figure for figure in figures)
    is_measured = len(figures) > 1 and not all(figure.endswith("0") for figure in figures)
    return (
        table.sheet.separator == "," and is_alike and is_measured and not _told_by_cells(table, column, True)
    )


def _told_by_cells(table: Table, column: int, is_delay: bool) -> str | None:
    figures = _figures(table, column)
    doubtful, signs = set(filter(DOUBTFUL.fullmatch, figures)), _signs_in(table, figures)
    if is_delay:
        # With thousands, it would be past the limit.
        signs |= {one[-4] for one in doubtful if len(one) > len("1.234") and not one.endswith("0")}
    elif not signs and all(len(figure) == len("1.200") for figure in doubtful):
        # Beside 400, nobody writes a rent of 1.2 as 1.200. But 416.250 may well be 416.25.
        has_hundreds = any(re.fullmatch(r"[1-9]\d\d", figure) for figure in figures)
        signs = {OTHER_SIGN[figure[-4]] for figure in doubtful if has_hundreds and figure.endswith("0")}
    return signs.pop() if len(signs) == 1 else None


def _figures(table: Table, column: int) -> set[str]:
    cells = table.columns[column] if column < len(table.columns) else ()
    return {found[0] for cell in cells if (found := _FIGURE.search(fold(cell)))}


def _signs_in(table: Table, figures: set[str]) -> set[str]:
    # A workbook's numbers are given with a point, in any format and however its user writes them.
    typed = (figure for figure in figures if table.sheet.separator or not re.fullmatch(r"\d+\.\d+", figure))
    return {_shown_by(figure) for figure in typed if not DOUBTFUL.fullmatch(figure)} - {""}


def _shown_by(figure: str) -> str:
    if not (signs := re.findall("[.,]", figure)):
        return ""
    return OTHER_SIGN[signs[-1]] if signs.count(signs[-1]) > 1 else signs[-1]
