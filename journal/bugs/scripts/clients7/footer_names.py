"""Remarks that name a group, and no longer give it a problem.

Usage: footer_names.py [--control] [PREFIX ...]. Exits 1 if a case shows. RBF names the program.
"""

import sys

from blind_inventories import C3, HEAD, book, plain, text
from reader_regressions import CASES, LIARS, TITLES, footed, main, must_ask, pick

SUBS, NAMES = ["SUB-01", "SUB-02", "SUB-03"], ["Alder", "Birch", "Cedar"]
EXCEPT = f"All groups except Alder {LIARS}"

# By name: the groups, the footer, its control, and the groups that must get a problem.
FOOTERS = {
    "eaten_byzantine": (SUBS, "SUB-02 Byzantine from May", "SUB-02 is Byzantine from May", ["SUB-02"]),
    "eaten_liars": (SUBS, "SUB-02 liars raised to 2", "SUB-02: liars raised to 2", ["SUB-02"]),
    "uncited": ("ABC", "Treat B as Byzantine", "Treat group B as Byzantine", "B"),
    "wider_any": (NAMES, f"Any group but Alder {LIARS}", EXCEPT, NAMES[1:]),
    "wider_other": (NAMES, f"Alder is crash only; other rings {LIARS}", EXCEPT, NAMES[1:]),
}

CASES.clear()
for name, (groups, footer, control, meant) in FOOTERS.items():
    must_ask(name, footed(groups, f"Note: {pick(footer, control)}"), meant)

for name, groups, notes in [
    ("eaten_on_a_sheet", SUBS, ["SUB-02", pick("Byzantine from May", "is Byzantine from May")]),
    ("uncited_on_a_sheet", "123", [pick("2", "Group 2"), "Treat as Byzantine"]),
]:
    must_ask(name, book(Groups=[TITLES, *[[one, 7, C3, 200] for one in groups]], Notes=[notes]), [groups[1]])

MOVED = f"Note: RTU-009 {pick('installed at', 'added to')} Alder in May"  # Its row is in Birch.
must_ask("installed_elsewhere", text([HEAD, *plain(), [], [MOVED]]), ["Alder"])

if __name__ == "__main__":
    sys.exit(main())
