"""A code in the column after the budget raises a question for each row, and a large file is refused.

The control puts the same column before the budget.
"""

from reader_rig import CONTROL, main, read

CASES = (  # the title, its cells, the budget and the number of groups
    ("MAC address", "001a.2b3c.{:04x}", 40, 250),
    ("Asset tag", "012-{:04}", 40, 2),
    ("Voltage", "110/20 kV", 9, 2),
)


def is_in_doubt(fleet, title, cell, budget, count):
    rows = [("Group,Controller,Failure kind", "Budget", title)]
    rows += [(f"Ring {at // 5},RTU-{at},1 crash", budget, cell.format(at)) for at in range(5 * count)]
    lines = (f"{row},{code},{most}\n" if CONTROL else f"{row},{most},{code}\n" for row, most, code in rows)
    groups = read(fleet, "".join(lines)) or {}
    clear = sum(not group["problem"] for group in groups.values())
    fleet.say(f"{title}: {clear} of {count} groups are clear")
    return clear < count


main(lambda fleet: sum(is_in_doubt(fleet, *case) for case in CASES))
