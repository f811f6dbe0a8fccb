"""Tells whether the sign in a figure such as 416.625 marks a fraction or thousands, from its column."""

import re

from rbfoundry.fleet.inventory.reading import Table
from rbfoundry.fleet.sheets.grid import fold

DOUBTFUL = re.compile(r"(?<![\d.,])(?<!\d[' \u2019])[1-9]\d{0,2}[.,]\d{3}(?![\d.,]|e[+-])")
"""One sign before exactly three digits."""
OTHER_SIGN = {".": ",", ",": "."}

_FIGURE = re.compile(r"\d[\d.,' \u2019]*\d|\d")


def decimal_sign(table: Table, column: int, is_delay: bool = False) -> str | None:
    """The sign that marks fractions in a column of rents or delays, if its cells show just one."""
    cells = table.columns[column] if column < len(table.columns) else ()
    figures = [found[0] for cell in cells if (found := _FIGURE.search(fold(cell)))]
    doubtful = [one for one in figures if DOUBTFUL.fullmatch(one)]
    # A workbook's numbers are given with a point, however its user writes them.
    numbers = set() if table.sheet.separator else {one for one in cells if re.fullmatch(r"\d+\.\d+", one)}
    shown = {_shown_by(one) for one in {*figures} - {*doubtful} - numbers} - {""}
    if is_delay:
        # As `ping` prints them. With thousands, one would be past the limit, or all would take over a second.
        are_all = len({*doubtful}) > 1 and {*figures} <= {*doubtful, *numbers}
        shown |= {one[-4] for one in doubtful if not one.endswith("0") and (are_all or len(one) > 5)}
    elif not shown and any(map(str.isdigit, figures)):  # A format that writes 400 ends no fraction with a 0.
        shown |= {OTHER_SIGN[one[-4]] for one in doubtful if one.endswith("0")}
    return shown.pop() if len(shown) == 1 else None


def _shown_by(figure: str) -> str:
    if not (signs := re.findall("[.,]", figure)):
        return ""
    return OTHER_SIGN[signs[-1]] if signs.count(signs[-1]) > 1 else signs[-1]
