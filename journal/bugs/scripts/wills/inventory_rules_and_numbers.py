"""A row of dashes parts no two groups of one name, and some split budgets still pass."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "clients"))
from clients_rig import judge


def listed(between):
    def rows(group, numbers):
        return "".join(f"{group},c{number},1 crash,200\n" for number in numbers)

    blocks = rows("Moor", range(7)), between, rows("Moor", range(10, 15)), rows("Weir", range(20, 27))
    return "Group,Controller,Failure kind,Budget\n" + "".join(blocks)


def sized(*ends):
    rows = (f"{name},5,1 crash,{end}\n" for name, end in zip(("Ashby", "Moor", "Weir"), ends, strict=True))
    return "Group,Controllers,Failure kind,Budget,Max steps\n" + "".join(rows)


BUDGET, PLAIN = {"Moor": {"budget": 1200}}, sized("900,", "1,200", "90,")
judge(
    [
        ("a row of dashes", listed("---,---,---,---\n"), listed(",,,\n"), {"Moor": {"n": 7}}),
        ("another row has steps", sized("900,", "1,200", "90,4"), PLAIN, BUDGET),
        ("two split budgets", sized("1,500", "1,200", "90,"), PLAIN, BUDGET),
        ("a sign before it", sized("<=900,", "<=1,200", "<=90,"), PLAIN, BUDGET),
    ]
)
