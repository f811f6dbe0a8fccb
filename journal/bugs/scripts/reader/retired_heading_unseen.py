"""Rows below a heading that says more than "Retired" are counted."""

from reader_rig import HEADER, SEVEN, SKIP, judge, pick, rows

HEADINGS = [
    "Retired controllers (for reference only)",
    "Spares (not in service)",
    "Decommissioned - do not count",
    "*** REMOVED FROM SERVICE ***",
    "Retired in 2025/26",
    "Spare RTUs held at depot",
    "Planned additions",
    "Awaiting installation",
]
FILE = f"{HEADER}\n{rows()}{rows('Dover')}\n{{}}\nAshford,Ash-8,3 crashes,60\n"
OPTIONS = *SKIP, "--meaning", "heading=retired"
judge((heading, FILE.format(pick(heading, "Retired")), SEVEN, *OPTIONS) for heading in HEADINGS)
