"""Rows under a second header are read by the first header's columns."""

from clients_rig import judge

FIRST = "Group,Controllers,Max crashes,{}\nNorth,7,2,100\n\n{}\nSouth,7,2,100\n".format
LIARS = {"South": {"fault": "byzantine:2"}}
SWAPPED = "Group,Controllers,Max crashes,Limit,Max steps\nNorth,7,2,100,4\n\n{}\n".format
judge(
    [
        (
            "other usual names",
            FIRST("Budget", "Group,Size,Max liars,Message budget"),
            FIRST("Budget", "Group,Controllers,Max liars,Budget"),
            LIARS,
        ),
        (
            "--column names a title of the first header only",
            FIRST("Allowance", "Group,Controllers,Max liars,Budget"),
            FIRST("Allowance", "Group,Controllers,Max liars,Allowance"),
            LIARS,
            "--column",
            "budget=Allowance",
        ),
        (
            "--column by letter, and the columns change places",
            SWAPPED("Group,Controllers,Max crashes,Max steps,Limit\nSouth,7,2,2,30"),
            SWAPPED("Group,Controllers,Max crashes,Limit,Max steps\nSouth,7,2,30,2"),
            {"South": {"budget": 30, "max_steps": 2}},
            "--column",
            "budget=D",
        ),
    ]
)
