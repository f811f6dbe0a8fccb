"""Footers whose demand for liars misses a group that they speak of, and clear workbooks that are refused.

Usage: footer_subjects.py [--control] [PREFIX ...]. Exits 1 if a case shows. RBF names the program.
"""

import sys

from blind_inventories import C3, HEAD, book, plain
from reader_regressions import CASES, LIARS, footed, main, must_ask, must_read, pick

NAMES = ["Alder", "Birch", "Cedar", "Dover"]
REST, ALL, EXCEPT = NAMES[1:], f"All groups {LIARS}", f"All groups except Alder {LIARS}"

# By name: the groups, the footer, its control, and the groups that must get a problem.
FOOTERS = {
    "rest_but_not": (NAMES, f"{ALL}, but not Alder", EXCEPT, REST),
    "rest_exempt": (NAMES, f"{ALL}, but Alder is exempt", EXCEPT, REST),
    "rest_all_other": (NAMES, f"Alder must survive 3 crashes; all other groups {LIARS}", EXCEPT, REST),
    "rest_everything_but": (NAMES, f"Everything but Alder {LIARS}", EXCEPT, REST),
    "rest_as_must": (NAMES, f"Alder {LIARS}, as must the others", ALL, NAMES),
    "short_no": ("1234", "Group no. 3 is Byzantine", "Group 3 is Byzantine", "3"),
    "short_hash": ("1234", "Group #3 is Byzantine", "Group 3 is Byzantine", "3"),
    "short_letter": ("ABCD", "B is Byzantine", "Group B is Byzantine", "B"),
    "short_also": ("1234", f"Group 1 {LIARS} (also 3 and 4)", f"Groups 1, 3 and 4 {LIARS}", "134"),
    "short_count": ("1234", "For all groups 2 liars must be tolerated", ALL, "1234"),
    "old_excluding": (NAMES, f"All groups excluding Alder {LIARS}", EXCEPT, REST),
    "old_especially": (NAMES, f"{ALL}, especially Alder", ALL, NAMES),
    "old_and_the_others": (NAMES, f"Alder and the other groups {LIARS}", ALL, NAMES),
    "old_other_sites": (NAMES, f"Alder links to other substations and {LIARS}", f"Alder {LIARS}", ["Alder"]),
}

CASES.clear()
for name, (groups, footer, control, meant) in FOOTERS.items():
    must_ask(name, footed(groups, f"Note: {pick(footer, control)}"), meant)

FLEET = [[f"Sub {k // 12:03}", f"RTU-{k:04}", C3, 200] for k in range(4200)]
RECORD = [[row[1], "Commissioned 2021"] for row in FLEET[: pick(None, 500)]]
CASES["refused_commissioning"] = (
    book(Inventory=[HEAD, *FLEET], Commissioning=RECORD),
    (),
    lambda read: not read or not all(read.values()),
)
PLAN = [["Group", "Max controllers"], ["Alder", pick(16, 7)]]
must_read("refused_capacity", book(Inventory=[HEAD, *plain()], Plan=PLAN))

if __name__ == "__main__":
    sys.exit(main())
