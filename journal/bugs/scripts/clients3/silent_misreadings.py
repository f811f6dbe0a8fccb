"""Inventories that are misread with no problem shown. 0.4.0 read or flagged the first two."""

from reader_rig import PLAIN, listing, rig

ASSIGNED = "Substation,Controller,Assigned group,Failure kind,Budget\n" + "".join(
    f"Ashford,C{i:02},{'North' if i <= 7 else 'South'},crash:3,90\n" for i in range(1, 15)
)
SEVEN = {"North": {"n": 7}}
RIGHT = SEVEN if rig.CONTROL else {"North": None}
rig.judge(
    [
        ("Assigned group", ASSIGNED, ASSIGNED.replace("Assigned group", "Group"), SEVEN),
        ("status T", listing("Status", lambda i: "T" if i == 3 else "Active"), PLAIN, RIGHT),
        ("Change REMOVE", listing("Change", lambda i: "REMOVE" * (i == 3)), PLAIN, RIGHT),
        ("a copy", PLAIN + "North,C007 - Copy,crash:3,90,SEL\n", PLAIN, RIGHT),
        ("another unit", PLAIN + "\nBudgets are per controller\n", PLAIN, RIGHT),
    ]
)
