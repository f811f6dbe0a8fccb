"""A ditto mark under a total or a remark takes that row's blank, and the requirement is lost."""

from clients_rig import judge

LIARS = "Group,Controllers,Max crashes,Max liars,Budget\nNorth,10,1,2,200\n{}South,10,1,ditto,200\n".format
STEPS = (
    "Group,Controllers,Failure kind,Uniform,Max steps,Budget\n"
    "North,10,2 crashes,yes,3,200\n{}South,10,2 crashes,ditto,ditto,200\n"
).format
judge(
    [
        (
            "under a subtotal",
            LIARS("Subtotal,10,,,200\n"),
            LIARS(""),
            {"South": {"fault": "byzantine:2 or crash:1"}},
            *("--both", "separately"),
        ),
        (
            "under a remark",
            STEPS("Note: see the plan,,,,,\n"),
            STEPS(""),
            {"South": {"fault": "crash:2,uniform", "max_steps": 3}},
        ),
    ]
)
