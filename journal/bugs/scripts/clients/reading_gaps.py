"""Four more files that `fleet` reads to a wrong size or a weaker model, with no problem."""

from clients_rig import judge

HEADER, SKIP = "Group,Controller,Failure kind,Budget", ("--inactive", "skip")


def rows(title, *cells):
    return f"{HEADER},{title}\n" + "".join(f"North,C{i},2 liars,200,{cell}\n" for i, cell in enumerate(cells))


def kinds(status):
    first = f"North,C0,2 liars,200,{status}\nNorth,C1,3 crashes,200,Active\n"
    return f"{HEADER},Status\n{first}" + "".join(f"North,C{index},,,Active\n" for index in range(2, 11))


def serials(joint):
    return f"{HEADER}\n" + "".join(f'North,"RTU{i}{joint}SN100{i}",1 liar,200\n' for i in range(5))


MIXED = "Group,Controllers,Failure kind,Must survive,Budget\nNorth,10,{},2 liars plus 1 crash,200\n".format
judge(
    [
        (
            "a kind that stands only on a retired row",
            kinds("Retired"),
            kinds("Active"),
            {"North": {"fault": "byzantine:2 or crash:3"}},
            *(*SKIP, "--both", "separately"),
        ),
        (
            "remarks about a controller's parts",
            rows("Remarks", *[""] * 7, "Port 3 disabled", "Battery 2 removed"),
            rows("Remarks", *[""] * 7, "Telnet disabled", "Old battery removed"),
            {"North": {"n": 9}},
            *SKIP,
        ),
        ("a name and its serial in each cell", serials(", "), serials(" "), {"North": {"n": 5}}),
        ("a mixture in an unread column", MIXED("3 crashes or 2 liars"), MIXED("2 liars"), {"North": None}),
    ]
)
