"""Rows that `fleet` leaves out as "a remark or total" hold a requirement, a unit or a status."""

from clients_rig import CONTROL, judge

KINDS = "Group,Controllers,Max crashes,Max liars,Budget\nNorth,10,3,,200\n{}\nSouth,7,2,,100\n".format
ROWS = "".join(f"{i},North,C{i},2 liars,200\n" for i in range(1, 7))
SECTION = f"Row,Group,Controller,Failure kind,Budget\n{ROWS}\n{{}}7,North,C7{{}},2 liars,200\n".format
TWO_ROWS = "Group,Controllers,{},Failure kind,Budget\n{}North,10,7,2 liars,200\n".format
UNITS = "Group,Controllers,Failure kind,Budget{}\nNorth,10,2 liars,200\n".format
NAMED = "Group,Controllers,Max crashes,Budget\nNorth,7,2,100\n{},7,2,100\nSouth,7,2,100\n".format
judge(
    [
        (
            "a group merged over two rows and saved as CSV, with its liars on the second",
            KINDS(",,,2,"),
            KINDS("North,,,2,"),
            {"North": {"fault": "byzantine:2 or crash:3"}},
            "--both",
            "separately",
        ),
        (
            "a heading above retired rows",
            SECTION("Retired\n", ""),
            SECTION("", " (retired)"),
            {"North": None},
        ),
        (
            "a header of two rows",
            TWO_ROWS("", ",Planned,Installed,,\n"),
            TWO_ROWS("Controllers (installed)", ""),
            {"North": {"n": 7}},
        ),
        ("a row of units", UNITS("\n,,,(msg/s)"), UNITS(" (msg/s)"), {"North": None}),
        (
            "a name with Total",
            NAMED("Total Refinery"),
            NAMED("East"),
            {"East" if CONTROL else "Total Refinery": {"n": 7}},
        ),
    ]
)
