"""Tells whether the sign in a figure such as 416.625 marks a fraction or thousands, from its column."""

import re
from collections.abc import Iterable

DOUBTFUL = re.compile(r"(?<![\d.,])(?<!\d[' \u2019])[1-9]\d{0,2}[.,]\d{3}(?![\d.,])")
"""One sign before exactly three digits."""
OTHER_SIGN = {".": ",", ",": "."}

_FIGURE = re.compile(r"\d[\d.,' \u2019]*\d|\d")


def decimal_sign(cells: Iterable[str], is_delay: bool) -> str | None:
    """The sign that marks fractions in a column of rents or delays, if its cells show just one."""
    figures = [found[0] for cell in cells if (found := _FIGURE.search(cell))]
    doubtful = [one for one in figures if DOUBTFUL.fullmatch(one)]
    shown = {_shown_by(one) for one in figures if not DOUBTFUL.fullmatch(one)} - {""}
    if is_delay and doubtful == figures:  # As `ping` prints them. No network's links all take over a second.
        shown |= {one[-4] for one in doubtful}
    elif is_delay:  # With thousands, it would be past the limit.
        shown |= {one[-4] for one in doubtful if len(one) > 5}
    elif not shown and any(map(str.isdigit, figures)):  # A format that writes 400 ends no fraction with a 0.
        shown |= {OTHER_SIGN[one[-4]] for one in doubtful if one.endswith("0")}
    return shown.pop() if len(shown) == 1 else None


def _shown_by(figure: str) -> str:
    if not (signs := re.findall("[.,]", figure)):
        return ""
    return OTHER_SIGN[signs[-1]] if signs.count(signs[-1]) > 1 else signs[-1]
